"""The shared medium: which node receives which frame. Sans-I/O, in integer microseconds."""

import bisect
from collections.abc import Iterable
from dataclasses import dataclass
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cellmesh.channel.airtime import MAX_PAYLOAD_SIZE_BYTES, compute_radio_timing
from cellmesh.channel.draws import (
    KEY_RANGE,
    Floats,
    Keys,
    build_lognormal_table,
    derive_key,
    mix_keys,
    select_quantiles,
)
from cellmesh.channel.propagation import Propagation, convert_from_db
from cellmesh.scenario.limits import MIN_TX_POWER_DBM
from cellmesh.scenario.model import Scenario

MAIN_GROUP = 0
_NEVER_US = np.iinfo(np.int64).max
_LOSS_DRAW_RANGE = 1 << 32  # The low bits of a receiver's hash; the high bits select the fading.
_get_end_us = attrgetter("frame.end_us")


class Receptions(NamedTuple):
    receivers: NDArray[np.int64]  # Node indexes, in increasing order.
    rssi_dbm: NDArray[np.int64]


_NO_RECEPTIONS = Receptions(np.empty(0, np.int64), np.empty(0, np.int64))


@dataclass(slots=True, eq=False)
class Frame:
    sender: int
    start_us: int  # The first symbol: one turnaround after the request.
    end_us: int  # `Medium.abort_transmission` lowers it.
    tx_power_dbm: float
    receptions: Receptions | None = None  # Set once the frame has ended.


@dataclass(slots=True, eq=False)
class _Signal:
    """A frame on the air. Each array is indexed by receiver."""

    frame: Frame
    power_mw: Floats
    hashes: Keys
    peak_total_mw: Floats  # The highest summed power of all frames during this one.
    is_candidate: NDArray[np.bool_]  # Narrows until the frame ends.


class Medium:
    """Calls come in non-decreasing `now_us`. Their order at equal times changes no result.

    A change at time t applies to frames that start at or after t, and not to frames that end at
    or before t. All nodes start out not listening, in the main group.
    """

    def __init__(self, scenario: Scenario) -> None:
        settings = scenario.settings
        self.timing = compute_radio_timing(settings.radio)
        self.propagation = Propagation(scenario)
        self._seed = settings.seed
        self._names = [node.name for node in scenario.nodes]
        self._max_tx_power_dbm = [node.tx_power_dbm for node in scenario.nodes]
        self._sensitivity_mw = convert_from_db(settings.radio.sensitivity_dbm)
        self._capture_ratio = convert_from_db(settings.channel.capture_db)
        self._fading_table = build_lognormal_table(settings.channel.fading_db)
        self._loss_probability = settings.channel.loss_probability
        self._miss_probability = settings.channel.carrier_sense_miss_probability
        node_count = len(scenario.nodes)
        self._now_us = 0
        self._receiving_since_us = np.full(node_count, _NEVER_US)
        self._locked_until_us = np.zeros(node_count, np.int64)
        self._locked_senders = np.full(node_count, -1)
        self._turnaround_end_us = [0] * node_count
        self._groups = np.full(node_count, MAIN_GROUP)
        self._is_partitioned = False
        self._blocked_receivers: dict[int, set[int]] = {}
        self._requested: list[Frame] = []  # Without a signal yet, by (start_us, sender).
        self._on_air: list[_Signal] = []  # By (start_us, sender).
        self._unlocked: list[_Signal] = []  # Those of `_on_air` before their lock time.
        self._last_ended: list[_Signal] = []  # Those that ended at the latest end time.
        self._has_total_risen = False

    def set_listening(self, now_us: int, node: int, is_listening: bool) -> None:
        """Turn the receiver of `node` on or off. A transmission in progress continues."""
        self.advance_to(now_us)
        if not is_listening:
            self._receiving_since_us[node] = _NEVER_US
            self._release_lock(node)
        elif self._receiving_since_us[node] == _NEVER_US:
            self._receiving_since_us[node] = max(now_us, self._turnaround_end_us[node])

    def start_transmission(
        self, now_us: int, sender: int, payload_size_bytes: int, tx_power_dbm: float
    ) -> Frame:
        """Take a transmit request. `sender` is deaf until one turnaround after the frame's end."""
        if not 1 <= payload_size_bytes <= MAX_PAYLOAD_SIZE_BYTES:
            raise ValueError(
                f"payload_size_bytes={payload_size_bytes} is outside 1 to {MAX_PAYLOAD_SIZE_BYTES}"
            )
        if tx_power_dbm < MIN_TX_POWER_DBM:
            raise ValueError(
                f"tx_power_dbm={tx_power_dbm} of sender={sender} is below "
                f"min_tx_power_dbm={MIN_TX_POWER_DBM}"
            )
        if tx_power_dbm > self._max_tx_power_dbm[sender]:
            raise ValueError(
                f"tx_power_dbm={tx_power_dbm} of sender={sender} exceeds "
                f"max_tx_power_dbm={self._max_tx_power_dbm[sender]}"
            )
        if self.is_transmitting(now_us, sender):
            raise ValueError(f"sender={sender} is already transmitting at now_us={now_us}")
        self.advance_to(now_us)
        start_us = now_us + self.timing.turnaround_us
        end_us = start_us + self.timing.airtime_us[payload_size_bytes]
        frame = Frame(sender, start_us, end_us, tx_power_dbm)
        bisect.insort(self._requested, frame, key=attrgetter("start_us", "sender"))
        self._set_transmission_end(sender, end_us)
        self._release_lock(sender)
        return frame

    def is_transmitting(self, now_us: int, node: int) -> bool:
        """Return whether `now_us` lies between a request of `node` and that frame's end."""
        return now_us < self._turnaround_end_us[node] - self.timing.turnaround_us

    def get_lock_ends_us(self, now_us: int) -> NDArray[np.int64]:
        """Return, by node, the end of the frame on which it last locked, for reading only.

        It receives no other frame by then, unless it or the frame's sender switches its radio.
        """
        self.advance_to(now_us)
        return self._locked_until_us

    def end_transmission(self, frame: Frame) -> Receptions:
        """Advance to `frame.end_us`, unless that has passed, and return the frame's receptions."""
        if frame.receptions is None:
            self.advance_to(frame.end_us)
        assert frame.receptions is not None
        return frame.receptions

    def abort_transmission(self, now_us: int, frame: Frame) -> None:
        """Cut off `frame`, as a power loss does, unless it has ended. No node receives it."""
        self._advance_signals(now_us)
        if frame.receptions is not None:
            return
        if frame in self._requested:
            self._requested.remove(frame)
            frame.start_us = now_us
        else:
            signal = next(signal for signal in self._on_air if signal.frame is frame)
            if signal in self._unlocked:
                self._unlocked.remove(signal)
            is_locked = (self._locked_senders == frame.sender) & (self._locked_until_us > now_us)
            self._locked_until_us[is_locked] = now_us
            self._remove_signal(signal, now_us)
        frame.end_us = now_us
        frame.receptions = _NO_RECEPTIONS
        self._set_transmission_end(frame.sender, now_us)

    def sense_carrier(self, now_us: int, node: int) -> bool:
        """Return whether the carrier sense of `node` that ends at `now_us` reports a frame."""
        self._advance_signals(now_us)
        window_start_us = now_us - self.timing.carrier_sense_us
        is_busy = any(
            signal.frame.start_us <= window_start_us
            and signal.frame.end_us >= now_us
            and signal.power_mw[node] >= self._sensitivity_mw
            for signal in (*self._on_air, *self._last_ended)
        )
        return is_busy and (
            derive_key(self._seed, "carrier-sense", self._names[node], now_us)
            >= self._miss_probability * KEY_RANGE
        )

    def is_locked(self, now_us: int, node: int) -> bool:
        """Return whether the receiver of `node` has detected the preamble of a frame on the air."""
        self.advance_to(now_us)
        return bool(self._locked_until_us[node] > now_us)

    def partition_nodes(self, now_us: int, nodes: Iterable[int]) -> None:
        """Move `nodes` into a new group, which neither hears nor disturbs any other."""
        self._assign_group(now_us, list(nodes), int(self._groups.max()) + 1)

    def heal_nodes(self, now_us: int, nodes: Iterable[int] = ()) -> None:
        """Return `nodes` to the main group; all nodes if `nodes` is empty."""
        self._assign_group(now_us, list(nodes) or list(range(len(self._groups))), MAIN_GROUP)

    def set_loss_probability(self, now_us: int, loss_probability: float) -> None:
        self.advance_to(now_us)
        self._loss_probability = loss_probability

    def set_link_blocked(self, now_us: int, sender: int, receiver: int, is_blocked: bool) -> None:
        """Stop or resume all power from `sender` at `receiver`, in that direction only."""
        self._advance_signals(now_us)
        receivers = self._blocked_receivers.setdefault(sender, set())
        if is_blocked:
            receivers.add(receiver)
        else:
            receivers.discard(receiver)

    def _assign_group(self, now_us: int, nodes: list[int], group: int) -> None:
        self._advance_signals(now_us)
        self._groups[nodes] = group
        self._is_partitioned = bool(self._groups.any())

    def _set_transmission_end(self, sender: int, end_us: int) -> None:
        self._turnaround_end_us[sender] = end_us + self.timing.turnaround_us
        if self._receiving_since_us[sender] != _NEVER_US:
            self._receiving_since_us[sender] = self._turnaround_end_us[sender]

    def _release_lock(self, node: int) -> None:
        self._locked_until_us[node] = 0

    def advance_to(self, now_us: int) -> None:
        """Process ends and locks up to `now_us`, in time order."""
        if now_us < self._now_us:
            raise ValueError(f"now_us={now_us} precedes the previous call at {self._now_us}")
        self._now_us = now_us
        while True:
            ending = min(self._on_air, key=_get_end_us, default=None)
            end_us = ending.frame.end_us if ending else _NEVER_US
            lock_us = _NEVER_US
            if self._unlocked or self._requested:
                first_frame = self._unlocked[0].frame if self._unlocked else self._requested[0]
                lock_us = first_frame.start_us + self.timing.lock_us
            if min(end_us, lock_us) > now_us:
                return
            self._start_signals(min(end_us, lock_us))
            if ending and end_us <= lock_us:
                self._end_signal(ending)
            else:
                self._lock_receivers(self._unlocked.pop(0), lock_us)

    def _advance_signals(self, now_us: int) -> None:
        """Call instead of `advance_to` before reading the signals or changing their reach."""
        self.advance_to(now_us)
        self._start_signals(now_us)

    def _start_signals(self, now_us: int) -> None:
        """Start the frames before `now_us`. This is deferred, so that a slot's are one batch."""
        frames = [frame for frame in self._requested if frame.start_us < now_us]
        if not frames:
            return
        del self._requested[: len(frames)]
        senders = [frame.sender for frame in frames]
        frame_keys = [
            [derive_key(self._seed, "frame", self._names[frame.sender], frame.start_us)]
            for frame in frames
        ]
        hashes = mix_keys(self.propagation.node_keys + np.array(frame_keys, np.uint64))
        power_mw = self.propagation.compute_gains(senders, [frame.start_us for frame in frames])
        power_mw *= [[convert_from_db(frame.tx_power_dbm)] for frame in frames]
        power_mw *= select_quantiles(self._fading_table, hashes)
        if self._is_partitioned:
            power_mw *= self._groups == self._groups[senders, None]
        for row, sender in enumerate(senders):
            if blocked_receivers := self._blocked_receivers.get(sender):
                power_mw[row, list(blocked_receivers)] = 0
        is_candidate = power_mw >= self._sensitivity_mw
        for row, frame in enumerate(frames):
            signal = _Signal(frame, power_mw[row], hashes[row], power_mw[row], is_candidate[row])
            self._on_air.append(signal)
            self._unlocked.append(signal)
        self._has_total_risen = True

    def _lock_receivers(self, signal: _Signal, lock_us: int) -> None:
        is_locking = signal.is_candidate
        is_locking &= self._locked_until_us <= lock_us
        is_locking &= self._receiving_since_us <= lock_us
        for later in self._unlocked:  # Before the lock, a stronger frame takes over.
            is_locking &= signal.power_mw >= later.power_mw
        signal.is_candidate = is_locking & (self._locked_until_us <= signal.frame.start_us)
        self._locked_until_us[is_locking] = signal.frame.end_us
        self._locked_senders[is_locking] = signal.frame.sender

    def _end_signal(self, signal: _Signal) -> None:
        frame = signal.frame
        self._remove_signal(signal, frame.end_us)
        receivers = self._find_capturing_receivers(signal)
        is_received = self._receiving_since_us[receivers] <= frame.start_us
        loss_draws = signal.hashes[receivers].astype(np.uint32)
        is_received &= loss_draws >= self._loss_probability * _LOSS_DRAW_RANGE
        receivers = receivers[is_received]
        rssi_dbm = np.rint(10 * np.log10(signal.power_mw[receivers])).astype(np.int64)
        frame.receptions = Receptions(receivers, rssi_dbm)

    def _find_capturing_receivers(self, signal: _Signal) -> NDArray[np.int64]:
        receivers: NDArray[np.int64] = signal.is_candidate.nonzero()[0]
        power_mw = signal.power_mw[receivers]
        interference_mw = signal.peak_total_mw[receivers] - power_mw
        return receivers.compress(power_mw >= self._capture_ratio * interference_mw)

    def _remove_signal(self, signal: _Signal, end_us: int) -> None:
        # The summed power peaks only just before an end that follows a start.
        if self._has_total_risen and len(self._on_air) > 1:
            total_mw = self._on_air[0].power_mw.copy()
            for other in self._on_air[1:]:
                total_mw += other.power_mw
            for other in self._on_air:
                other.peak_total_mw = np.maximum(other.peak_total_mw, total_mw)
        self._has_total_risen = False
        self._on_air.remove(signal)
        if self._last_ended and self._last_ended[0].frame.end_us < end_us:
            self._last_ended.clear()
        self._last_ended.append(signal)
