"""Plays a scenario's writes and events on a live mesh, from where the last launch stopped."""

import asyncio
import logging
from collections.abc import Iterator, Sequence
from functools import partial

from cellmesh.client.directory import DataDirectory
from cellmesh.live.clock import MeshClock
from cellmesh.live.early_starts import EarlyStarts
from cellmesh.live.mesh_directory import TimeCheckpoint
from cellmesh.live.messages import ScriptedWrite, WorkloadWrite, WriteId
from cellmesh.live.pending_items import PendingItem, PendingItems
from cellmesh.live.router import Router
from cellmesh.node.writes import MessageSend, RosterWrite, StatusWrite
from cellmesh.scenario.model import Action, Event, Scenario, to_microseconds
from cellmesh.simulation.administrator import Administrator
from cellmesh.simulation.workload import ScheduledWrite, Workload, WorkloadItem

CHECKPOINT_INTERVAL_S = 2  # Real time.

_DISK_ACTIONS = (Action.WIPE, Action.SNAPSHOT, Action.RESTORE)
_SCRIPTED_WRITES = (MessageSend, StatusWrite, RosterWrite)

_logger = logging.getLogger(__name__)


class ScenarioPlayer:
    """`start_us` is the stored checkpoint. A write for `local_nodes` waits for their next agent."""

    def __init__(
        self,
        scenario: Scenario,
        router: Router,
        clock: MeshClock,
        directory: DataDirectory,
        start_us: int,
        local_nodes: Sequence[int] = (),
        administrator: Administrator | None = None,
    ) -> None:
        self._scenario = scenario
        self._administrator = administrator
        self._start_workload(start_us)
        self._router = router
        self._local_nodes = local_nodes
        self._clock = clock
        self._checkpoint = TimeCheckpoint(directory)
        self._early_starts = EarlyStarts(directory)
        self._scripted_times_us = {
            to_microseconds(row.time_s)
            for rows in (scenario.messages, scenario.events)
            for row in rows
        }
        self._restore_state(start_us)
        self._played_until_us = start_us
        self.pending_items = PendingItems(directory, start_us)
        for item in list(self.pending_items.items.values()):
            if item.write is None:  # A second wipe or restore could erase later writes.
                self._log_unconfirmed_event(item)
                self.pending_items.remove_item(item.item_id)
        router.handle_node_start = self._write_boot_position
        router.handle_attachment = self._repeat_writes
        router.handle_write_confirmation = self.pending_items.remove_item

    def add_nodes(self, scenario: Scenario) -> None:
        """Take `scenario` with further nodes, whose writes start after the next played time."""
        self._scenario = scenario

    def _start_workload(self, start_us: int) -> None:
        self._workload = Workload(self._scenario, is_endless=True, start_us=start_us)
        self._played_scenario = self._scenario
        if self._administrator:
            self._workload.administrator = self._administrator

    async def play_scenario(self) -> None:
        """Run until cancelled. What the checkpoint has passed is still played then."""
        clock = self._clock
        next_checkpoint_us, time_us = 0, self._played_until_us - 1
        while True:
            if self._played_scenario is not self._scenario:
                self._start_workload(time_us + 1)
            time_us = self._workload.next_time_us
            await clock.sleep_until(time_us)
            is_scripted = time_us in self._scripted_times_us  # These are never played twice.
            items = self._pop_items(time_us)
            if not is_scripted and time_us < next_checkpoint_us:
                self._play_items(items, time_us)
                continue
            self.pending_items.add_items(_iterate_pending_items(items))
            # In a thread, because this loop also routes frames and a sync can take a second.
            write = asyncio.create_task(asyncio.to_thread(self._write_checkpoint, time_us + 1))
            try:
                await asyncio.wait([write])
            finally:
                await write
                self._play_items(items, clock.read_us() if is_scripted else time_us)
                self._played_until_us = time_us + 1
            next_checkpoint_us = time_us + clock.to_mesh_duration_us(CHECKPOINT_INTERVAL_S)

    def record_drill_start(self, nodes: Sequence[int]) -> None:
        """Make a resume boot `nodes`, even if the scenario has not started them by then."""
        time_us = self._clock.read_us()
        # A resume plays from the checkpoint, which is behind the clock.
        waiting_nodes = self._find_waiting_nodes(min(time_us, self._checkpoint.read_time_us()))
        if early_nodes := waiting_nodes.intersection(nodes):
            self._early_starts.record_starts(early_nodes, time_us)

    def _find_waiting_nodes(self, time_us: int) -> set[int]:
        """Return the nodes that the scenario has stopped, and will start, wipe or restore."""
        stop_times_us = dict.fromkeys(self._scenario.initially_stopped_nodes, 0)
        awaited_nodes: set[int] = set()
        for event in self._scenario.events:
            event_us = to_microseconds(event.time_s)
            if event_us >= time_us:
                if event.action in (Action.START, Action.WIPE, Action.RESTORE):
                    awaited_nodes.update(event.nodes)
            elif event.action is Action.START:
                for node in event.nodes:
                    stop_times_us.pop(node, None)
            elif event.action in (Action.CRASH, Action.SHUTDOWN):
                stop_times_us |= dict.fromkeys(event.nodes, event_us)
        return {
            node
            for node in awaited_nodes & stop_times_us.keys()
            if self._early_starts.times_us.get(node, -1) < stop_times_us[node]
        }

    def _restore_state(self, start_us: int) -> None:
        targets = self._router.targets
        nodes = set(range(len(self._scenario.nodes)))
        targets.enabled_nodes = nodes - self._find_waiting_nodes(start_us)
        for event in self._scenario.events:
            if to_microseconds(event.time_s) >= start_us:
                break
            if event.action is Action.LOSS:
                self._router.conditions.loss_probability = float(event.value or 0)
            elif event.action in (Action.CLOCK_STEP, Action.CLOCK_UNSET):
                targets.record_action(event.action, event.nodes, float(event.value or 0))

    def _pop_items(self, time_us: int) -> dict[WriteId, WorkloadItem]:
        items: list[WorkloadItem] = []
        while self._workload.next_time_us == time_us:
            items += self._workload.pop_items()
        return {(time_us, index): item for index, item in enumerate(items)}

    def _write_checkpoint(self, time_us: int) -> None:
        self.pending_items.store_items()
        self._checkpoint.write_time_us(time_us)

    def _play_items(self, items: dict[WriteId, WorkloadItem], write_time_us: int) -> None:
        for item_id, item in items.items():
            self._play_item(item_id, item, write_time_us)

    def _play_item(self, item_id: WriteId, item: WorkloadItem, time_us: int) -> None:
        if not isinstance(item, ScheduledWrite):
            result = self._router.run_action(item.action, item.nodes, item.value)
            result.add_done_callback(log_action_errors)
            if item.action in _DISK_ACTIONS:
                result.add_done_callback(partial(self._complete_disk_event, item_id))
                for node in item.nodes:
                    if not self._router.sessions[node]:
                        self._log_skipped_item(item.action, node, item.time_us)
        elif not isinstance(item.write, _SCRIPTED_WRITES):
            self._router.send_to_node(WorkloadWrite(item.node, time_us, item.write))
        elif self._router.sessions[item.node]:
            self._router.send_scripted_write(ScriptedWrite(item.node, item.write, write_id=item_id))
        elif item.node not in self._local_nodes:
            self._log_skipped_item("write", item.node, item.time_us)
            self.pending_items.remove_item(item_id)

    def _repeat_writes(self, nodes: Sequence[int]) -> None:
        """Send what an earlier connection did not confirm. A node drops what it has stored."""
        for item_id, item in self.pending_items.items.items():
            if item.write and item.nodes[0] in nodes and item_id[0] < self._played_until_us:
                self._router.send_scripted_write(
                    ScriptedWrite(item.nodes[0], item.write, write_id=item_id, is_repeated=True)
                )

    def _complete_disk_event(
        self, item_id: WriteId, result: asyncio.Future[list[list[str]]]
    ) -> None:
        if any(result.result()):
            self._log_unconfirmed_event(self.pending_items.items[item_id])
        self.pending_items.remove_item(item_id)

    def _log_unconfirmed_event(self, item: PendingItem) -> None:
        _logger.warning(
            "the scenario's %s at time_s=%g was not confirmed, and is not repeated",
            *(item.description, item.item_id[0] / 1e6),
        )

    def _log_skipped_item(self, description: str, node: int, time_us: int) -> None:
        _logger.warning(
            "the scenario's %s at time_s=%g is skipped: node %r is unreachable",
            description,
            time_us / 1e6,
            self._scenario.nodes[node].name,
        )

    def _write_boot_position(self, node: int) -> None:
        time_us = self._clock.read_us()
        workload = self._workload
        if node >= len(self._played_scenario.nodes):
            workload = Workload(self._scenario, start_us=time_us)
        for item in workload.expand_event(time_us, Event(0, Action.START, (node,))):
            if isinstance(item, ScheduledWrite):
                self._router.send_scripted_write(ScriptedWrite(node, item.write, is_of_boot=True))


def _iterate_pending_items(items: dict[WriteId, WorkloadItem]) -> Iterator[PendingItem]:
    """A resume restores the effect of the other events, and periodic writes recur."""
    for item_id, item in items.items():
        if not isinstance(item, ScheduledWrite):
            if item.action in _DISK_ACTIONS:
                yield PendingItem(item_id, item.action.value, item.nodes)
        elif isinstance(item.write, _SCRIPTED_WRITES):
            yield PendingItem(item_id, "write", (item.node,), item.write)


def log_action_errors(result: asyncio.Future[list[list[str]]]) -> None:
    for errors in result.result():
        for error in errors:
            _logger.warning("%s", error)
