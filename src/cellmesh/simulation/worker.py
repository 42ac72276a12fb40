"""The node's side of virtual time: it runs one host as far as the scheduler grants.

The order of a node's inputs does not depend on how grants divide them. At equal times it is:
receptions, the carrier sense result, commands, delayed radio requests, then syncs and timers.
"""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass

from cellmesh.analysis.history.recorder import NodeRecorder
from cellmesh.node.host import NEVER_US, HostState, NodeHost
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.interface import NodeFactory
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.scenario.model import Action
from cellmesh.simulation.messages import (
    Command,
    Grant,
    NodeAction,
    RadioOperation,
    RadioRequest,
    Report,
)
from cellmesh.simulation.provisioning import create_node_clock, create_rng
from cellmesh.storage.store import Store, StoreError


@dataclass(frozen=True, slots=True)
class WorkerSettings:
    """What is equal for all nodes of a run."""

    seed: int
    node_factory: NodeFactory
    options: Mapping[str, str]


class NodeWorker:
    """The `HostDriver` of virtual time."""

    def __init__(
        self,
        settings: WorkerSettings,
        provisioning: Provisioning,
        store: Store,
        recorder: NodeRecorder,
    ) -> None:
        self._seed = settings.seed
        self._name = provisioning.member.name
        self._radio = provisioning.network.radio
        clock = create_node_clock(self._seed, self._name)
        self.host = NodeHost(
            provisioning, settings.node_factory, settings.options, store, recorder, clock, self
        )
        self.store_error: StoreError | None = None  # The cause of the latest fail-stop.
        self._boot_count = 0
        self._commands: deque[Command] = deque()
        self._radio_requests: list[RadioRequest] = []  # For the next report.
        self._delayed_requests: deque[tuple[int, Transmission | None]] = deque()
        self._radio_idle_us = 0  # The end of the last frame or carrier sense.
        self._receive_mode_us = 0
        self._sense_end_us = NEVER_US  # Of the carrier sense whose result is outstanding.

    def run(self, grant: Grant) -> Report:
        host = self.host
        for end_us, frame_id, payload, rssi_dbm in grant.receptions:
            while host.due_us < end_us:
                host.step(host.due_us)
            host.receive_frame(end_us, frame_id, payload, rssi_dbm)
        commands, delayed_requests = self._commands, self._delayed_requests
        commands.extend(grant.commands)
        sense_result = grant.carrier_sense_result
        while True:
            command_us = commands[0][0] if commands else NEVER_US
            request_us = delayed_requests[0][0] if delayed_requests else NEVER_US
            time_us = min(self._sense_end_us, command_us, request_us, host.due_us)
            if time_us >= grant.horizon_us and (
                time_us >= grant.lock_horizon_us or self._radio_requests
            ):
                break
            if time_us == self._sense_end_us:
                if sense_result is None or sense_result[0] != time_us:
                    break
                self._sense_end_us = NEVER_US
                host.complete_carrier_sense(time_us, sense_result[1])
            elif time_us == command_us:
                command = commands.popleft()[1]
                if isinstance(command, NodeAction):
                    self._apply_action(time_us, command)
                else:
                    host.write(time_us, command)
            elif time_us == request_us:
                self._start_radio_request(*delayed_requests.popleft())
            else:
                host.step(time_us)
        wake_us, reaction_delay_us = host.get_lookahead()
        wake_us = min(wake_us, command_us, request_us)
        if wake_us >= self._sense_end_us:
            wake_us = NEVER_US  # The scheduler wakes the node with the result.
        radio_requests, self._radio_requests = self._radio_requests, []
        return Report(wake_us, reaction_delay_us, radio_requests)

    def _apply_action(self, time_us: int, command: NodeAction) -> None:
        host = self.host
        match command.action:
            case Action.START if host.state is HostState.STOPPED:
                self._radio_requests.append((time_us, RadioOperation.START_LISTENING, None))
                self._boot_count += 1
                host.boot(time_us, create_rng(self._seed, "boot", self._name, self._boot_count))
            case Action.CRASH if host.state is not HostState.STOPPED:
                self.crash(time_us)
            case Action.PAUSE if host.state is HostState.RUNNING:
                self._radio_requests.append((time_us, RadioOperation.STOP_LISTENING, None))
                host.pause(time_us)
            case Action.RESUME if host.state is HostState.PAUSED:
                self._radio_requests.append((time_us, RadioOperation.START_LISTENING, None))
                host.resume(time_us)
            case Action.SHUTDOWN:
                host.begin_shutdown(time_us)
            case Action.WIPE:
                host.wipe(time_us)
            case Action.SNAPSHOT:
                host.snapshot(time_us)
            case Action.RESTORE:
                host.restore(time_us)
            case Action.CLOCK_STEP:
                assert command.value is not None
                host.clock.wall_clock_step_s += command.value
            case Action.CLOCK_UNSET:
                host.clock.is_unset_at_boot = True

    def crash(self, time_us: int) -> None:
        self.host.crash(time_us)
        self.handle_stop(time_us, None)

    def transmit(self, time_us: int, transmission: Transmission) -> None:
        radio = self._radio
        request_us = max(time_us, self._radio_idle_us)
        self._radio_idle_us = (
            request_us + radio.turnaround_us + radio.airtime_us[len(transmission.payload)]
        )
        self._receive_mode_us = self._radio_idle_us + radio.turnaround_us
        self._delayed_requests.append((request_us, transmission))

    def sense_carrier(self, time_us: int) -> None:
        request_us = max(time_us, self._radio_idle_us, self._receive_mode_us)
        self._radio_idle_us = request_us + self._radio.carrier_sense_us
        self._delayed_requests.append((request_us, None))

    def handle_stop(self, time_us: int, error: StoreError | None) -> None:
        self.store_error = error
        self._radio_requests.append((time_us, RadioOperation.POWER_OFF, None))
        self._delayed_requests.clear()
        self._radio_idle_us = self._receive_mode_us = 0
        self._sense_end_us = NEVER_US

    def _start_radio_request(self, time_us: int, transmission: Transmission | None) -> None:
        if transmission is None:
            self._sense_end_us = time_us + self._radio.carrier_sense_us
            self._radio_requests.append((self._sense_end_us, RadioOperation.SENSE_CARRIER, None))
        else:
            self._radio_requests.append((time_us, RadioOperation.TRANSMIT, transmission))
