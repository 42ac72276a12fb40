"""Plays a scenario's writes and events on a live mesh, from where the last launch stopped."""

import asyncio
import logging
from functools import partial

from cellmesh.live.clock import MeshClock
from cellmesh.live.mesh_directory import TimeCheckpoint
from cellmesh.live.messages import WorkloadWrite
from cellmesh.live.router import Router
from cellmesh.scenario.model import Action, Event, Scenario, to_microseconds
from cellmesh.simulation.workload import ScheduledWrite, Workload, WorkloadItem

CHECKPOINT_INTERVAL_S = 2  # Real time.

_logger = logging.getLogger(__name__)


class ScenarioPlayer:
    def __init__(self, scenario: Scenario, router: Router, checkpoint: TimeCheckpoint) -> None:
        self.start_us = checkpoint.read_time_us()
        self._workload = Workload(scenario, is_endless=True, start_us=self.start_us)
        self._router = router
        self._checkpoint = checkpoint
        self._scripted_times_us = {
            to_microseconds(row.time_s)
            for rows in (scenario.messages, scenario.events)
            for row in rows
        }
        unstarted_nodes = set(scenario.initially_stopped_nodes)
        for event in scenario.events:
            if to_microseconds(event.time_s) >= self.start_us:
                break
            if event.action is Action.START:
                unstarted_nodes.difference_update(event.nodes)
            elif event.action is Action.LOSS:
                router.conditions.loss_probability = float(event.value or 0)
        router.enabled_nodes = set(range(len(scenario.nodes))) - unstarted_nodes

    async def play_scenario(self, clock: MeshClock) -> None:
        self._router.handle_node_start = partial(self._write_boot_position, clock)
        next_checkpoint_us = 0
        while True:
            time_us = self._workload.next_time_us
            await asyncio.sleep(clock.to_real_duration_s(time_us - clock.read_us()))
            is_scripted = time_us in self._scripted_times_us  # These are never played twice.
            if is_scripted or time_us >= next_checkpoint_us:
                # In a thread, because this loop also routes frames and a sync can take a second.
                await asyncio.to_thread(self._checkpoint.write_time_us, time_us + 1)
                next_checkpoint_us = time_us + clock.to_mesh_duration_us(CHECKPOINT_INTERVAL_S)
            while self._workload.next_time_us == time_us:
                for item in self._workload.pop_items():
                    self._play_item(item, clock.read_us() if is_scripted else time_us)

    def _play_item(self, item: WorkloadItem, time_us: int) -> None:
        if isinstance(item, ScheduledWrite):
            self._router.send_to_node(WorkloadWrite(item.node, time_us, item.write))
        else:
            result = self._router.run_action(item.action, item.nodes, item.value)
            result.add_done_callback(log_action_errors)

    def _write_boot_position(self, clock: MeshClock, node: int) -> None:
        time_us = clock.read_us()
        for item in self._workload.expand_event(time_us, Event(0, Action.START, (node,))):
            if isinstance(item, ScheduledWrite):
                self._play_item(item, time_us)


def log_action_errors(result: asyncio.Future[list[list[str]]]) -> None:
    for errors in result.result():
        for error in errors:
            _logger.warning("%s", error)
