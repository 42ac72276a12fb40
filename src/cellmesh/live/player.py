"""Plays a scenario's writes and events on a live mesh, from where the last launch stopped."""

import asyncio
import logging

from cellmesh.live.clock import MeshClock
from cellmesh.live.mesh_directory import TimeCheckpoint
from cellmesh.live.messages import ScriptedWrite, WorkloadWrite
from cellmesh.live.router import Router
from cellmesh.node.writes import MessageSend, StatusWrite
from cellmesh.scenario.model import Action, Event, Scenario, to_microseconds
from cellmesh.simulation.workload import ScheduledWrite, Workload, WorkloadItem

CHECKPOINT_INTERVAL_S = 2  # Real time.

_logger = logging.getLogger(__name__)


class ScenarioPlayer:
    """`start_us` is the stored checkpoint."""

    def __init__(
        self,
        scenario: Scenario,
        router: Router,
        clock: MeshClock,
        checkpoint: TimeCheckpoint,
        start_us: int,
    ) -> None:
        self._scenario = scenario
        self._workload = Workload(scenario, is_endless=True, start_us=start_us)
        self._router = router
        self._clock = clock
        self._checkpoint = checkpoint
        self._scripted_times_us = {
            to_microseconds(row.time_s)
            for rows in (scenario.messages, scenario.events)
            for row in rows
        }
        self._restore_state(start_us)
        router.handle_node_start = self._write_boot_position

    async def play_scenario(self) -> None:
        """Run until cancelled. What the checkpoint has passed is still played then."""
        clock = self._clock
        next_checkpoint_us = 0
        while True:
            time_us = self._workload.next_time_us
            await asyncio.sleep(clock.to_real_duration_s(time_us - clock.read_us()))
            is_scripted = time_us in self._scripted_times_us  # These are never played twice.
            if not is_scripted and time_us < next_checkpoint_us:
                self._play_items(time_us)
                continue
            # In a thread, because this loop also routes frames and a sync can take a second.
            write = asyncio.create_task(
                asyncio.to_thread(self._checkpoint.write_time_us, time_us + 1)
            )
            try:
                await asyncio.wait([write])
            finally:
                await write
                self._play_items(clock.read_us() if is_scripted else time_us)
            next_checkpoint_us = time_us + clock.to_mesh_duration_us(CHECKPOINT_INTERVAL_S)

    def _restore_state(self, start_us: int) -> None:
        """Keep the played loss and clock events. A node stays stopped if a later event needs it."""
        targets = self._router.targets
        stopped_nodes = set(self._scenario.initially_stopped_nodes)
        awaited_nodes: set[int] = set()
        for event in self._scenario.events:
            if to_microseconds(event.time_s) >= start_us:
                if event.action in (Action.START, Action.WIPE, Action.RESTORE):
                    awaited_nodes.update(event.nodes)
            elif event.action is Action.START:
                stopped_nodes.difference_update(event.nodes)
            elif event.action in (Action.CRASH, Action.SHUTDOWN):
                stopped_nodes.update(event.nodes)
            elif event.action is Action.LOSS:
                self._router.conditions.loss_probability = float(event.value or 0)
            elif event.action in (Action.CLOCK_STEP, Action.CLOCK_UNSET):
                targets.record_action(event.action, event.nodes, float(event.value or 0))
        targets.enabled_nodes = set(range(len(self._scenario.nodes))) - (
            stopped_nodes & awaited_nodes
        )

    def _play_items(self, write_time_us: int) -> None:
        """Play all items of the next instant."""
        time_us = self._workload.next_time_us
        while self._workload.next_time_us == time_us:
            for item in self._workload.pop_items():
                self._play_item(item, write_time_us)

    def _play_item(self, item: WorkloadItem, time_us: int) -> None:
        if not isinstance(item, ScheduledWrite):
            result = self._router.run_action(item.action, item.nodes, item.value)
            result.add_done_callback(log_action_errors)
            if item.action in (Action.WIPE, Action.SNAPSHOT, Action.RESTORE):
                for node in item.nodes:
                    if not self._router.sessions[node]:
                        self._log_skipped_item(item.action, node, item.time_us)
        elif not isinstance(item.write, MessageSend | StatusWrite):
            self._router.send_to_node(WorkloadWrite(item.node, time_us, item.write))
        elif not self._router.send_scripted_write(ScriptedWrite(item.node, item.write)):
            self._log_skipped_item("write", item.node, item.time_us)

    def _log_skipped_item(self, description: str, node: int, time_us: int) -> None:
        _logger.warning(
            "the scenario's %s at time_s=%g is skipped: node %r is unreachable",
            description,
            time_us / 1e6,
            self._scenario.nodes[node].name,
        )

    def _write_boot_position(self, node: int) -> None:
        time_us = self._clock.read_us()
        for item in self._workload.expand_event(time_us, Event(0, Action.START, (node,))):
            if isinstance(item, ScheduledWrite):
                self._play_item(item, time_us)


def log_action_errors(result: asyncio.Future[list[list[str]]]) -> None:
    for errors in result.result():
        for error in errors:
            _logger.warning("%s", error)
