"""The channel's side of virtual time: conservative parallel simulation in a sliding window.

The medium sees every operation in time order, but nodes lag behind it. A node is due when it might
use its radio, and then takes all receptions since its last run. No input can reach any node before
the next frame ends, so all nodes that are due before then run concurrently. The window moves on
when the earliest of them has reported. Meanwhile, idle cores run nodes early: those that have
receptions, and those that are due before the end of the frame on which their receiver is locked.
"""

import heapq
import itertools
from collections.abc import Callable, Iterable
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from cellmesh.analysis.history.recorder import ChannelRecorder
from cellmesh.analysis.history.schema import INJECTED_SENDER
from cellmesh.channel.medium import Frame, Medium
from cellmesh.node.host import NEVER_US
from cellmesh.protocol.effects import Purpose, Transmission
from cellmesh.scenario.model import Action, Scenario
from cellmesh.simulation.messages import (
    CarrierSenseResult,
    Command,
    Grant,
    NodeAction,
    RadioOperation,
    Reception,
    Report,
)
from cellmesh.simulation.workload import ScheduledAction, ScheduledWrite, Workload, WorkloadItem

_MESH_ACTIONS = frozenset({Action.PARTITION, Action.HEAL, Action.LOSS, Action.QUIET, Action.ACTIVE})
_CLOCK_ACTIONS = frozenset({Action.CLOCK_STEP, Action.CLOCK_UNSET})


class SimulationError(Exception):
    """A node failed, hung or was lost, so the run cannot continue."""


class NodePool(Protocol):
    concurrency: int
    """While fewer nodes hold a grant, the scheduler also runs those that are not due."""

    def run_nodes(self, nodes: list[int], grants: list[Grant]) -> Iterable[tuple[int, Report]]:
        """Send `grants`, and return the report of at least one node that holds a grant.

        Raise `SimulationError` if a node fails.
        """


class EndedFrame(NamedTuple):
    frame_id: int
    sender: int
    start_us: int
    end_us: int
    payload: bytes
    receivers: list[int]


class Scheduler:
    """Everything before `now_us` has happened on the channel; `synchronize` updates nodes."""

    def __init__(self, scenario: Scenario, pool: NodePool, recorder: ChannelRecorder) -> None:
        self.now_us = 0
        self.medium = Medium(scenario)
        self.workload = Workload(scenario)
        self.frame_observer: Callable[[EndedFrame], None] | None = None
        self.window_count = 0
        self.grant_count = 0
        self._pool = pool
        self._recorder = recorder
        node_count = len(scenario.nodes)
        self._wake_us = np.full(node_count, NEVER_US)
        self._reaction_delay_us = np.full(node_count, NEVER_US)
        self._receptions: list[list[Reception]] = [[] for _ in range(node_count)]
        self._has_receptions = np.zeros(node_count, np.bool_)
        self._lock_horizons_us = np.zeros(node_count, np.int64)
        self._running_nodes: set[int] = set()  # Each keeps its `_wake_us` until it reports.
        self._commands: dict[int, list[Command]] = {}
        self._sense_results: dict[int, CarrierSenseResult] = {}
        self._last_frames: dict[int, Frame] = {}
        self._frame_ids = itertools.count()
        self._sequence = itertools.count()  # Keeps the order of heap entries with equal times.
        self._frame_ends: list[tuple[int, int, int, Frame, Transmission]] = []
        self._operations: list[
            tuple[int, int, int, RadioOperation | ScheduledAction, Transmission | None]
        ] = []
        self._medium_us = 0
        timing = self.medium.timing
        self._min_frame_delay_us = timing.turnaround_us + timing.airtime_us[1]

    def advance(self, end_us: int) -> None:
        """Simulate everything before `end_us`."""
        while (time_us := self._advance_medium(end_us)) < end_us or self._running_nodes:
            if time_us >= end_us:
                self._exchange_messages([], [])
                continue
            self.now_us = max(self.now_us, time_us)
            horizon_us = min(end_us, self.now_us + self._min_frame_delay_us)
            if self._frame_ends:
                horizon_us = min(horizon_us, self._frame_ends[0][0])
            self._schedule_workload(horizon_us)
            if self._pool.concurrency:
                self._update_lock_horizons(end_us)
            self._run_window(horizon_us)
        self._lock_horizons_us[:] = 0
        self.now_us = max(self.now_us, end_us)

    def synchronize(self, nodes: Iterable[int]) -> None:
        """Run `nodes` up to `now_us`."""
        nodes = list(nodes)
        grants = self._create_grants(nodes, self.now_us)
        while self._running_nodes:
            self._exchange_messages(nodes, grants)
            nodes, grants = [], []

    def schedule_items(self, items: Iterable[WorkloadItem]) -> None:
        for item in items:
            if isinstance(item, ScheduledWrite):
                self._add_command(item.node, (item.time_us, item.write))
                continue
            if item.action in _MESH_ACTIONS:
                entry = (item.time_us, -1, next(self._sequence), item, None)
                heapq.heappush(self._operations, entry)
            else:
                for node in item.nodes:
                    self._add_command(node, (item.time_us, NodeAction(item.action, item.value)))
            if item.action in _MESH_ACTIONS or item.action in _CLOCK_ACTIONS:
                value = "" if item.value is None else str(item.value)
                self._recorder.record_action(item.time_us, item.action, item.nodes, value)

    def inject_frame(self, receiver: int, payload: bytes, rssi_dbm: int) -> Reception:
        """Record a frame that reaches only `receiver`, now, without using the medium."""
        frame_id, now_us = next(self._frame_ids), self.now_us
        sizes_bytes = {Purpose.OVERHEAD.value: len(payload)}
        self._recorder.record_frame(
            frame_id,
            INJECTED_SENDER,
            now_us,
            now_us,
            0,
            payload,
            sizes_bytes,
            [receiver],
            [rssi_dbm],
        )
        return now_us, frame_id, payload, rssi_dbm

    def set_link_blocked(self, sender: int, receiver: int, is_blocked: bool) -> None:
        self._medium_us = self.now_us
        self.medium.set_link_blocked(self.now_us, sender, receiver, is_blocked)
        action = "block_link" if is_blocked else "unblock_link"
        self._recorder.record_action(self.now_us, action, (sender, receiver))

    def record_unfinished_frames(self) -> None:
        """Cut off the frames on the air at the end of the run, so that their airtime counts."""
        for _, _, _, frame, transmission in sorted(self._frame_ends):
            self.medium.abort_transmission(self.now_us, frame)
            self._record_frame(frame, transmission, [], [])
        self._frame_ends.clear()

    def _schedule_workload(self, end_us: int) -> None:
        while self.workload.next_time_us < end_us:
            self.schedule_items(self.workload.pop_items())

    def _add_command(self, node: int, command: Command) -> None:
        self._commands.setdefault(node, []).append(command)
        if command[0] < self._wake_us[node]:
            self._wake_us[node] = command[0]

    def _advance_medium(self, end_us: int) -> int:
        """Apply the operations that no node can precede; return when the next node is due."""
        frame_ends, operations = self._frame_ends, self._operations
        due_us = min(_find_minimum(self._wake_us), self.workload.next_time_us)
        while True:
            frame_end_us = frame_ends[0][0] if frame_ends else NEVER_US
            time_us = min(frame_end_us, operations[0][0]) if operations else frame_end_us
            if time_us > due_us or time_us >= end_us:
                return due_us
            # Only the power-off after a disk failure can be reported late.
            self._medium_us = max(self._medium_us, time_us)
            if time_us == frame_end_us:
                due_us = min(due_us, self._end_frame(*heapq.heappop(frame_ends)[3:]))
                continue
            _, node, _, operation, transmission = heapq.heappop(operations)
            if transmission is not None:
                self._start_frame(node, transmission)
            elif operation is RadioOperation.SENSE_CARRIER:
                self._sense_results[node] = (time_us, self.medium.sense_carrier(time_us, node))
                self._wake_us[node] = due_us = time_us
            elif isinstance(operation, ScheduledAction):
                self._apply_mesh_action(operation)
            else:
                self._switch_radio(node, operation)

    def _start_frame(self, sender: int, transmission: Transmission) -> None:
        frame = self.medium.start_transmission(
            self._medium_us, sender, len(transmission.payload), transmission.tx_power_dbm
        )
        self._last_frames[sender] = frame
        entry = (frame.end_us, sender, next(self._sequence), frame, transmission)
        heapq.heappush(self._frame_ends, entry)

    def _end_frame(self, frame: Frame, transmission: Transmission) -> int:
        """Queue the receptions, and return the first time at which a receiver might react."""
        receiver_array, rssi_array = self.medium.end_transmission(frame)
        receivers, rssi_dbm = receiver_array.tolist(), rssi_array.tolist()
        frame_id = self._record_frame(frame, transmission, receivers, rssi_dbm)
        if not receivers:
            return NEVER_US
        end_us, payload, receptions = frame.end_us, transmission.payload, self._receptions
        for receiver, rssi in zip(receivers, rssi_dbm, strict=True):
            receptions[receiver].append((end_us, frame_id, payload, rssi))
        self._has_receptions[receiver_array] = True
        wake_us = np.minimum(
            self._wake_us[receiver_array], self._reaction_delay_us[receiver_array] + end_us
        )
        self._wake_us[receiver_array] = wake_us
        return _find_minimum(wake_us)

    def _record_frame(
        self, frame: Frame, transmission: Transmission, receivers: list[int], rssi_dbm: list[int]
    ) -> int:
        frame_id, payload = next(self._frame_ids), transmission.payload
        header = (frame_id, frame.sender, frame.start_us, frame.end_us)
        sizes_bytes = {
            purpose.value: size for purpose, size in transmission.purpose_sizes_bytes.items()
        }
        self._recorder.record_frame(
            *header,
            transmission.tx_power_dbm,
            payload,
            sizes_bytes,
            receivers,
            rssi_dbm,
            transmission.message_ids,
            transmission.row_owners,
        )
        if self.frame_observer is not None:
            self.frame_observer(EndedFrame(*header, payload, receivers))
        return frame_id

    def _switch_radio(self, node: int, operation: RadioOperation) -> None:
        is_listening = operation is RadioOperation.START_LISTENING
        self.medium.set_listening(self._medium_us, node, is_listening)
        if operation is RadioOperation.POWER_OFF and node in self._last_frames:
            self.medium.abort_transmission(self._medium_us, self._last_frames.pop(node))

    def _apply_mesh_action(self, item: ScheduledAction) -> None:
        if item.action is Action.PARTITION:
            self.medium.partition_nodes(item.time_us, item.nodes)
        elif item.action is Action.HEAL:
            self.medium.heal_nodes(item.time_us, item.nodes)
        elif item.action is Action.LOSS:
            assert item.value is not None
            self.medium.set_loss_probability(item.time_us, item.value)

    def _update_lock_horizons(self, end_us: int) -> None:
        """Any radio operation that is still to come from a sender, or is queued, may end a lock."""
        end_us = min(end_us, max(self._frame_ends)[0] if self._frame_ends else 0)
        self._schedule_workload(end_us)
        if self._operations:
            end_us = min(end_us, self._operations[0][0])
        for _, sender, *_ in self._frame_ends:
            end_us = min(end_us, self._wake_us.item(sender))
        self._medium_us = self.now_us
        np.minimum(self.medium.get_lock_ends_us(self.now_us), end_us, out=self._lock_horizons_us)

    def _run_window(self, horizon_us: int) -> None:
        """Start the nodes that are due before `horizon_us`, and wait for the earliest."""
        running_nodes, first_node = self._running_nodes, int(self._wake_us.argmin())
        if not (due_nodes := (self._wake_us < horizon_us).nonzero()[0].tolist()):
            return
        self.window_count += 1
        nodes = [node for node in due_nodes if node not in running_nodes]
        grants = self._create_grants(nodes, horizon_us)
        early_nodes = self._list_early_nodes() if self._pool.concurrency else []
        while first_node in running_nodes:
            if early_nodes and (idle_count := self._pool.concurrency - len(running_nodes)) > 0:
                nodes += early_nodes[:idle_count]
                grants += self._create_grants(early_nodes[:idle_count], horizon_us)
                del early_nodes[:idle_count]
            self._exchange_messages(nodes, grants)
            nodes, grants = [], []

    def _list_early_nodes(self) -> list[int]:
        """Return the idle nodes that have work, in the order in which they are due."""
        has_work = self._has_receptions | (self._wake_us < self._lock_horizons_us)
        has_work[list(self._running_nodes)] = False
        nodes = has_work.nonzero()[0]
        early_nodes: list[int] = nodes[self._wake_us[nodes].argsort()].tolist()
        return early_nodes

    def _create_grants(self, nodes: list[int], horizon_us: int) -> list[Grant]:
        self.grant_count += len(nodes)
        self._running_nodes.update(nodes)
        receptions, commands, sense_results = self._receptions, self._commands, self._sense_results
        has_receptions, lock_horizons_us = self._has_receptions.data, self._lock_horizons_us.data
        grants = []
        for node in nodes:
            inputs = (receptions[node], commands.pop(node, []), sense_results.pop(node, None))
            grants.append(Grant(horizon_us, *inputs, lock_horizons_us[node]))
            receptions[node], has_receptions[node] = [], False
        return grants

    def _exchange_messages(self, nodes: list[int], grants: list[Grant]) -> None:
        receptions, commands, sense_results = self._receptions, self._commands, self._sense_results
        # Assigning an item costs less through a memoryview than through NumPy.
        wakes_us, reaction_delays_us = self._wake_us.data, self._reaction_delay_us.data
        for node, report in self._pool.run_nodes(nodes, grants):
            self._running_nodes.remove(node)
            wake_us = report.wake_us  # It omits the inputs that arrived while the node ran.
            if receptions[node]:
                wake_us = min(wake_us, receptions[node][0][0] + report.reaction_delay_us)
            if node in commands:
                wake_us = min(wake_us, commands[node][0][0])
            if node in sense_results:
                wake_us = min(wake_us, sense_results[node][0])
            wakes_us[node], reaction_delays_us[node] = wake_us, report.reaction_delay_us
            for time_us, operation, transmission in report.radio_requests:
                entry = (time_us, node, next(self._sequence), operation, transmission)
                heapq.heappush(self._operations, entry)


def _find_minimum(values: NDArray[np.int64]) -> int:
    return values.item(values.argmin())  # On short arrays, `min` takes several times as long.
