"""The host of one node in every mode: it feeds the node's inputs and applies its effects.

The host does not read a clock. Each method takes the true time in microseconds, which must not
decrease between calls, and the driver calls `step` whenever `due_us` has come.
"""

import random
from collections import deque
from collections.abc import Callable, Mapping
from enum import Enum, auto
from functools import partial
from typing import Protocol

from cellmesh.analysis.history.recorder import NodeRecorder
from cellmesh.analysis.history.schema import EventType
from cellmesh.node.clock import NodeClock
from cellmesh.node.read_recording import ReadRecorder
from cellmesh.node.recording import record_event
from cellmesh.node.writes import (
    CellWrite,
    DisplayNameWrite,
    EmergencyWrite,
    MessageSend,
    PlaceWrite,
    PositionWrite,
    RosterWrite,
    StatusWrite,
    TelemetryWrite,
    Write,
)
from cellmesh.protocol.calls import pack_requested_call
from cellmesh.protocol.effects import Effects, ShutdownCompleted, Transmission
from cellmesh.protocol.interface import (
    AlertingNode,
    BootContext,
    MeshNode,
    NodeFactory,
    PlacePublishingNode,
)
from cellmesh.protocol.places import pack_place
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.protocol.roster_interface import RosterChange, RosterEntry, RosterNode
from cellmesh.protocol.values import (
    PLACE_KINDS,
    CellCopy,
    CellKind,
    MessageId,
    WriteRefusedError,
    pack_position,
    pack_telemetry,
)
from cellmesh.scenario.limits import MIN_TX_POWER_DBM
from cellmesh.storage.store import InboxEvent, Store, StoreError

NEVER_US = 1 << 62
SIMULATED_SYNC_DURATION_US = 10_000
# The node has stopped before an action that is scheduled 30 s after its shutdown.
SHUTDOWN_TIMEOUT_US = 30_000_000 - 1
MAX_TIMER_COUNT_PER_INSTANT = 1000

_CELL_KINDS = {
    PositionWrite: CellKind.POSITION,
    TelemetryWrite: CellKind.TELEMETRY,
    StatusWrite: CellKind.STATUS,
    DisplayNameWrite: CellKind.IDENTITY,
    EmergencyWrite: CellKind.EMERGENCY,
}


class NodeUnavailableError(Exception):
    """A write did not complete, because the node was stopped, paused or shutting down."""


class ContractViolationError(Exception):
    """A protocol implementation broke the `MeshNode` contract."""


WriteResult = CellCopy | MessageId | RosterEntry | WriteRefusedError | NodeUnavailableError
WriteCallback = Callable[[WriteResult], None]


class HostState(Enum):
    STOPPED = auto()
    RUNNING = auto()
    PAUSED = auto()


class HostDriver(Protocol):
    """What the host asks of the mode that runs it."""

    def transmit(self, time_us: int, transmission: Transmission) -> None: ...

    def sense_carrier(self, time_us: int) -> None:
        """Start carrier sense, and pass its result to `NodeHost.complete_carrier_sense`."""

    def handle_stop(self, time_us: int, error: StoreError | None) -> None:
        """The node stopped by itself: its shutdown completed, or its disk failed with `error`."""


def _ignore_result(result: WriteResult) -> None:
    pass


class NodeHost:
    """One node through any number of boots. An action that does not apply in `state` is ignored.

    A sync commits `sync_duration_us` after it starts, and inputs are queued meanwhile. With a
    duration of 0 it commits at once, for a disk that takes real time. `effects_observer` gets
    each `Effects` after its sync.
    """

    def __init__(
        self,
        provisioning: Provisioning,
        node_factory: NodeFactory,
        options: Mapping[str, str],
        store: Store,
        recorder: NodeRecorder,
        clock: NodeClock,
        driver: HostDriver,
        sync_duration_us: int = SIMULATED_SYNC_DURATION_US,
        effects_observer: Callable[[int, Effects], None] | None = None,
    ) -> None:
        self.provisioning = provisioning
        self.store = store
        self.recorder = recorder
        self.clock = clock
        self.effects_observer = effects_observer
        self.state = HostState.STOPPED
        self.node: MeshNode | None = None  # For reads. It is None while the node is stopped.
        self.due_us = NEVER_US
        self._reads: ReadRecorder | None = None
        self._node_factory = node_factory
        self._options = options
        self._driver = driver
        self._sync_duration_us = sync_duration_us
        self._is_ready = False  # Running and not syncing, so inputs go straight to the node.
        self._syncing_effects: Effects | None = None
        self._sync_end_us = NEVER_US
        self._report_write: Callable[[int], None] | None = None  # Runs after the sync.
        self._queued_inputs: deque[Callable[[int], None]] = deque()
        self._write_callbacks: deque[WriteCallback] = deque()  # Of the unfinished writes.
        self._shutdown_deadline_us = NEVER_US
        self._last_timer_us = -1
        self._timer_count = 0  # At `_last_timer_us`.

    @property
    def is_shutting_down(self) -> bool:
        return self._shutdown_deadline_us != NEVER_US

    @property
    def is_syncing(self) -> bool:
        """Whether the running node's memory has changes that a crash would lose."""
        return self.state is HostState.RUNNING and self._syncing_effects is not None

    def get_lookahead(self) -> tuple[int, int]:
        """Return (wake_us, reaction_delay_us), which bound the next call to the driver.

        Without other inputs, that call is no earlier than `wake_us`, nor than the next frame's
        arrival plus `reaction_delay_us`. A disk failure is exempt.
        """
        node = self.node
        if node is None or self.state is HostState.PAUSED:
            return NEVER_US, NEVER_US
        if self.is_shutting_down:
            return self.due_us, 0
        wake_us = self.due_us
        effects = self._syncing_effects
        if effects and not (effects.transmission or effects.sense_carrier or self._queued_inputs):
            wake_us = max(wake_us, self._get_timer_us(node))
        return wake_us, self.clock.to_min_true_duration_us(node.reaction_delay_us)

    def boot(self, time_us: int, rng: random.Random) -> None:
        if self.state is not HostState.STOPPED:
            return
        self.recorder.record_lifecycle(time_us, EventType.BOOT)
        self.clock.restart(time_us)
        self.state = HostState.RUNNING
        try:
            records = self.store.open()
        except StoreError as error:
            self._fail(time_us, error)
            return
        wall_clock_s = self.clock.read_wall_clock_s(time_us)
        self.recorder.record_wall_clock(time_us, wall_clock_s)
        self.node = self._node_factory(
            BootContext(self.provisioning, records, rng, wall_clock_s, self._options)
        )
        self._reads = ReadRecorder(self.recorder, self.provisioning, self.node)
        if records:
            self._reads.record_loaded_copies(time_us)
        self._is_ready = True
        self._apply_effects(time_us, self.node)

    def crash(self, time_us: int) -> None:
        """Lose the node's memory and its unsynced writes."""
        if self.state is not HostState.STOPPED:
            self._stop(time_us, EventType.CRASH)

    def begin_shutdown(self, time_us: int) -> None:
        if self.state is HostState.STOPPED or self.is_shutting_down:
            return
        self.recorder.record_lifecycle(time_us, EventType.SHUTDOWN)
        self._shutdown_deadline_us = time_us + SHUTDOWN_TIMEOUT_US
        self._submit_input(time_us, self._handle_shutdown)

    def pause(self, time_us: int) -> None:
        if self.state is HostState.RUNNING:
            self.recorder.record_lifecycle(time_us, EventType.PAUSE)
            self.state = HostState.PAUSED
            self._is_ready = False
            self.due_us = NEVER_US

    def resume(self, time_us: int) -> None:
        if self.state is HostState.PAUSED:
            self.recorder.record_lifecycle(time_us, EventType.RESUME)
            self.state = HostState.RUNNING
            self._continue_inputs(time_us)

    def wipe(self, time_us: int) -> None:
        if self.state is HostState.STOPPED:
            self.store.wipe()
            self.recorder.record_lifecycle(time_us, EventType.WIPE)

    def snapshot(self, time_us: int) -> None:
        self.store.snapshot()
        self.recorder.record_lifecycle(time_us, EventType.SNAPSHOT)

    def restore(self, time_us: int) -> None:
        if self.state is HostState.STOPPED:
            self.store.restore()
            self.recorder.record_lifecycle(time_us, EventType.RESTORE)

    def receive_frame(self, time_us: int, frame_id: int, payload: bytes, rssi_dbm: int) -> None:
        if self._is_ready:
            self._handle_frame(time_us, frame_id, payload, rssi_dbm, time_us)
        elif self.state is HostState.RUNNING:
            self._queued_inputs.append(
                partial(self._handle_frame, time_us, frame_id, payload, rssi_dbm)
            )

    def complete_carrier_sense(self, time_us: int, is_busy: bool) -> None:
        if self.state is not HostState.STOPPED:
            self._submit_input(time_us, partial(self._handle_carrier_sense, is_busy))

    def write(self, time_us: int, write: Write, callback: WriteCallback = _ignore_result) -> None:
        """Call `callback` once: with what was stored, after its sync, or with the error."""
        if self.state is HostState.RUNNING and not self.is_shutting_down:
            self._write_callbacks.append(callback)
            self._submit_input(time_us, partial(self._handle_write, write))
            return
        if isinstance(write, MessageSend):
            self.recorder.record_skipped_send(time_us, write.recipient, write.text)
        elif isinstance(write, StatusWrite):
            self.recorder.record_skipped_cell_write(time_us, CellKind.STATUS)
        state = "shutting down" if self.is_shutting_down else self.state.name.lower()
        if isinstance(write, RosterWrite):
            self.recorder.record_refused_roster_write(time_us, write.change.address, state)
        callback(NodeUnavailableError(f"node {self.provisioning.member.name!r} is {state}"))

    def step(self, time_us: int) -> None:
        """Do the one thing that is due. `time_us` is at least `due_us`."""
        node = self.node
        assert node is not None
        if time_us >= self._shutdown_deadline_us:
            self._complete_shutdown(time_us)
        elif self._syncing_effects is not None:
            effects, self._syncing_effects = self._syncing_effects, None
            self._commit_effects(time_us, effects)
            self._continue_inputs(time_us)
        else:
            self._count_timer(time_us)
            node.handle_timer(self.clock.to_monotonic_us(time_us))
            self._apply_effects(time_us, node)

    def _count_timer(self, time_us: int) -> None:
        self._timer_count = self._timer_count + 1 if time_us == self._last_timer_us else 1
        self._last_timer_us = time_us
        if self._timer_count > MAX_TIMER_COUNT_PER_INSTANT:
            raise ContractViolationError(
                f"next_deadline_us is still due after {MAX_TIMER_COUNT_PER_INSTANT} calls of "
                f"handle_timer at time_us={time_us}"
            )

    def _submit_input(self, time_us: int, handle_input: Callable[[int], None]) -> None:
        if self._is_ready:
            handle_input(time_us)
        else:
            self._queued_inputs.append(handle_input)

    def _continue_inputs(self, time_us: int) -> None:
        self._is_ready = self.node is not None and self._syncing_effects is None
        while self._is_ready and self._queued_inputs:
            self._queued_inputs.popleft()(time_us)
        self._update_due_time(time_us)

    def _handle_frame(
        self, arrival_us: int, frame_id: int, payload: bytes, rssi_dbm: int, time_us: int
    ) -> None:
        node = self.node
        assert node is not None
        monotonic_us = self.clock.to_monotonic_us(arrival_us)
        deadline_us, reaction_delay_us = node.next_deadline_us, node.reaction_delay_us
        if node.receive_frame(monotonic_us, payload, rssi_dbm):
            self.recorder.record_acceptance(frame_id)
        effects = node.take_effects()
        if (
            deadline_us > node.next_deadline_us < monotonic_us + reaction_delay_us
            or node.reaction_delay_us < reaction_delay_us
        ):
            raise ContractViolationError(
                f"receive_frame at arrival_us={monotonic_us} changed next_deadline_us from "
                f"{deadline_us} to {node.next_deadline_us} and reaction_delay_us from "
                f"{reaction_delay_us} to {node.reaction_delay_us}"
            )
        if effects is not None:
            if effects.transmission or effects.sense_carrier:
                raise ContractViolationError("receive_frame requested the radio")
            self._start_effects(time_us, effects)
        if node.next_deadline_us != deadline_us or not self._is_ready:
            self._update_due_time(time_us)

    def _handle_carrier_sense(self, is_busy: bool, time_us: int) -> None:
        assert self.node is not None
        self.node.handle_carrier_sense(self.clock.to_monotonic_us(time_us), is_busy)
        self._apply_effects(time_us, self.node)

    def _handle_shutdown(self, time_us: int) -> None:
        assert self.node is not None
        self.node.begin_shutdown(self.clock.to_monotonic_us(time_us))
        self._apply_effects(time_us, self.node)

    def _handle_write(self, write: Write, time_us: int) -> None:
        node = self.node
        assert node is not None
        now_us = self.clock.to_monotonic_us(time_us)
        try:
            if isinstance(write, MessageSend):
                message_id = _send_message(node, now_us, write)
                self.recorder.record_send(time_us, message_id, write.recipient, write.text)
                self.recorder.record_flags(time_us, write.is_urgent, write.needs_confirmation)
                if (write.is_urgent or write.needs_confirmation) and not isinstance(
                    node, AlertingNode
                ):
                    self.recorder.record_ignored_flags(time_us)
                self._report_write = lambda _: self._write_callbacks.popleft()(message_id)
            elif isinstance(write, RosterWrite):
                entry = self._change_roster(node, time_us, write.change)
                self._report_write = lambda _: self._write_callbacks.popleft()(entry)
            else:
                self._report_write = partial(
                    self._report_cell_write, *_write_cell(node, now_us, write)
                )
        except WriteRefusedError as error:
            if isinstance(write, MessageSend):
                self.recorder.record_refused_send(time_us, write.recipient, write.text)
                self.recorder.record_flags(time_us, write.is_urgent, write.needs_confirmation)
            elif isinstance(write, RosterWrite):
                self.recorder.record_refused_roster_write(time_us, write.change.address, str(error))
            else:
                self.recorder.record_refused_cell_write(time_us, _get_cell_kind(write))
            self._write_callbacks.popleft()(error)
        self._start_effects(time_us, node.take_effects() or Effects())
        self._update_due_time(time_us)

    def _change_roster(self, node: MeshNode, time_us: int, change: RosterChange) -> RosterEntry:
        if not isinstance(node, RosterNode):
            raise WriteRefusedError("this protocol has no roster changes")
        entry = node.change_roster(self.clock.to_monotonic_us(time_us), change)
        self.recorder.record_roster_write(
            time_us, change.address, bool(change.revoked), change.channels
        )
        return entry

    def _report_cell_write(self, copy: CellCopy, value: int | str, time_us: int) -> None:
        self.recorder.record_cell_write(time_us, value, copy)
        self._write_callbacks.popleft()(copy)

    def _apply_effects(self, time_us: int, node: MeshNode) -> None:
        effects = node.take_effects()
        if effects is not None:
            self._start_effects(time_us, effects)
        self._update_due_time(time_us)

    def _start_effects(self, time_us: int, effects: Effects) -> None:
        if effects.records or effects.events:
            inbox_events = [event for event in effects.events if isinstance(event, InboxEvent)]
            if effects.records or inbox_events:
                wall_clock_s = self.clock.read_wall_clock_s(time_us)
                self.store.write(effects.records, inbox_events, wall_clock_s)
                if self._sync_duration_us:
                    self._syncing_effects = effects
                    self._sync_end_us = time_us + self._sync_duration_us
                    self._is_ready = False
                else:
                    self._commit_effects(time_us, effects)
                return
        self._report_effects(time_us, effects)

    def _commit_effects(self, time_us: int, effects: Effects) -> None:
        try:
            self.store.sync()
        except StoreError as error:
            self._fail(time_us, error)
            return
        for record in effects.records:
            if record.subject is not None:
                self.recorder.record_sync(time_us, record.key, record.subject, record.value is None)
        self._report_effects(time_us, effects)

    def _report_effects(self, time_us: int, effects: Effects) -> None:
        recorder = self.recorder
        if effects.held_copies:
            recorder.record_held_copies(time_us, effects.held_copies)
        if effects.shown_copies:
            recorder.record_shown_copies(time_us, effects.shown_copies)
        is_shutdown_complete = False
        for event in effects.events:
            record_event(recorder, time_us, event)
            is_shutdown_complete |= type(event) is ShutdownCompleted
        assert self._reads is not None
        self._reads.record_reads(time_us, self.clock.to_monotonic_us(time_us), effects)
        if self._report_write is not None:
            report_write, self._report_write = self._report_write, None
            report_write(time_us)
        if self.effects_observer is not None:
            self.effects_observer(time_us, effects)
            if self.node is None:  # The observer called `crash`.
                return
        if is_shutdown_complete:
            self._complete_shutdown(time_us)
        elif effects.transmission is not None:
            self._validate_transmission(effects.transmission)
            self._driver.transmit(time_us, effects.transmission)
        elif effects.sense_carrier:
            self._driver.sense_carrier(time_us)

    def _validate_transmission(self, transmission: Transmission) -> None:
        size_bytes, tx_power_dbm = len(transmission.payload), transmission.tx_power_dbm
        max_size_bytes = len(self.provisioning.network.radio.airtime_us) - 1
        max_tx_power_dbm = self.provisioning.max_tx_power_dbm
        if not 1 <= size_bytes <= max_size_bytes:
            raise ContractViolationError(f"{size_bytes=} is outside 1 to {max_size_bytes}")
        if tx_power_dbm > max_tx_power_dbm:
            raise ContractViolationError(f"{tx_power_dbm=} exceeds {max_tx_power_dbm=}")
        if tx_power_dbm < MIN_TX_POWER_DBM:
            raise ContractViolationError(
                f"{tx_power_dbm=} is below min_tx_power_dbm={MIN_TX_POWER_DBM}"
            )

    def _get_timer_us(self, node: MeshNode) -> int:
        return min(self.clock.to_true_us(node.next_deadline_us), NEVER_US)

    def _update_due_time(self, time_us: int) -> None:
        if self.node is None:
            return
        due_us = self._get_timer_us(self.node) if self._is_ready else self._sync_end_us
        self.due_us = max(time_us, min(due_us, self._shutdown_deadline_us))

    def _complete_shutdown(self, time_us: int) -> None:
        self._stop(time_us, EventType.STOP)
        self._driver.handle_stop(time_us, None)

    def _fail(self, time_us: int, error: StoreError) -> None:
        self._stop(time_us, EventType.CRASH)
        self._driver.handle_stop(time_us, error)

    def _stop(self, time_us: int, event_type: EventType) -> None:
        self.recorder.record_lifecycle(time_us, event_type)
        self.store.close()
        self.state = HostState.STOPPED
        self.node = self._reads = self._syncing_effects = self._report_write = None
        self._is_ready = False
        self.due_us = self._shutdown_deadline_us = NEVER_US
        self._queued_inputs.clear()
        name = self.provisioning.member.name
        while self._write_callbacks:
            self._write_callbacks.popleft()(
                NodeUnavailableError(f"node {name!r} stopped before the write was synced")
            )


def _get_cell_kind(write: CellWrite) -> int:
    return PLACE_KINDS[write.index] if isinstance(write, PlaceWrite) else _CELL_KINDS[type(write)]


def _send_message(node: MeshNode, now_us: int, send: MessageSend) -> MessageId:
    flags = (send.is_urgent, send.needs_confirmation)
    if any(flags) and isinstance(node, AlertingNode):
        return node.send_flagged_message(now_us, send.recipient, send.text, *flags)
    return node.send_message(now_us, send.recipient, send.text)


def _write_cell(node: MeshNode, now_us: int, write: CellWrite) -> tuple[CellCopy, int | str]:
    """Return the stored version and the requested value, packed like a stored one."""
    match write:
        case PositionWrite(latitude, longitude):
            copy = node.write_position(now_us, latitude, longitude)
            return copy, pack_position(latitude, longitude)
        case TelemetryWrite(battery_percent, temperature_c):
            copy = node.write_telemetry(now_us, battery_percent, temperature_c)
            return copy, pack_telemetry(battery_percent, temperature_c)
        case StatusWrite(text):
            return node.write_status(now_us, text), text
        case DisplayNameWrite(text):
            return node.write_display_name(now_us, text), text
        case EmergencyWrite(text, call_id):
            if not isinstance(node, AlertingNode):
                raise WriteRefusedError("this protocol has no emergency cell")
            copy = node.write_emergency(now_us, text, call_id)
            return copy, pack_requested_call(str(copy.value), text)
        case PlaceWrite(index, place):
            if not isinstance(node, PlacePublishingNode):
                raise WriteRefusedError("this protocol has no places")
            return node.write_place(now_us, index, place), pack_place(place)
