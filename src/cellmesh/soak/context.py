"""What a fault script acts on. Scripts overlap, so an action that does not apply is skipped."""

import contextlib
import math
import random
from collections.abc import Callable, Iterable, Iterator

from cellmesh.node.host import HostState, NodeUnavailableError
from cellmesh.node.writes import CellWrite, EmergencyWrite
from cellmesh.protocol.calls import unpack_call
from cellmesh.protocol.interface import OwnerView
from cellmesh.protocol.values import MessageId, WriteRefusedError
from cellmesh.scenario.model import ROSTER_ACTIONS, Action
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak.findings import Finding

Script = Iterator[float]
"""A running fault. It yields the seconds to wait before its next step."""


def draw_log_uniform(rng: random.Random, minimum: float, maximum: float) -> float:
    return math.exp(rng.uniform(math.log(minimum), math.log(maximum)))


class FaultContext:
    def __init__(self, simulation: Simulation, fault_end_s: float) -> None:
        self.simulation = simulation
        self.nodes = simulation.setup.scenario.nodes
        self.frames = simulation.capture_frames()
        self.findings: list[Finding] = []
        self.trace: list[str] = []
        self.step_label = ""  # Names the running script in the trace.
        self.has_injected_frames = False
        self.has_roster_changes = False
        self.destroyed_nodes: set[int] = set()  # These never start again.
        self.calls_us: dict[tuple[int, str], int] = {}  # By (owner, call id): when it was stored.
        self.endable_calls: set[tuple[int, str]] = set()  # A later write may have ended each.
        self.nodes_with_clock_fault: set[int] = set()
        self._fault_end_s = fault_end_s
        self._blocked_links: set[tuple[int, int]] = set()

    @property
    def remaining_s(self) -> float:
        """The time until the faults stop."""
        return self._fault_end_s - self.simulation.now_us / 1e6

    def draw_node(self, rng: random.Random) -> int:
        return rng.randrange(len(self.nodes))

    def draw_group(self, rng: random.Random) -> list[int]:
        """Return some nodes, but not all."""
        return sorted(rng.sample(range(len(self.nodes)), rng.randrange(1, len(self.nodes))))

    def find_nearest_node(self, node: int) -> int:
        """Distances are in degrees, between the initial positions."""
        points = [(each.latitude, each.longitude) for each in self.nodes]
        others = (other for other in range(len(points)) if other != node)
        return min(others, key=lambda other: math.dist(points[node], points[other]))

    def log_step(self, description: str, nodes: Iterable[int] = ()) -> None:
        names = " ".join(f"{self.nodes[node].name}[{node}]" for node in nodes)
        time_s = self.simulation.now_us / 1e6
        self.trace.append(f"{time_s:.3f} s [{self.step_label}] {description} {names}".rstrip())

    def is_running(self, node: int) -> bool:
        host = self.simulation.get_host(node)
        return host.state is HostState.RUNNING and not host.is_shutting_down

    def apply_action(self, action: Action, *nodes: int, value: float | str | None = None) -> None:
        if action is Action.START and self.destroyed_nodes.intersection(nodes):
            return
        if action in (Action.PAUSE, Action.SHUTDOWN) and not all(map(self.is_running, nodes)):
            return
        self.has_roster_changes |= action in ROSTER_ACTIONS
        if action in (Action.CLOCK_STEP, Action.CLOCK_UNSET):
            self.nodes_with_clock_fault.update(nodes)
        self.log_step(action if value is None else f"{action} {value!r}", nodes)
        self.simulation.apply_action(action, nodes, value)

    def write_cell(self, node: int, write: CellWrite) -> None:
        self.log_step(repr(write), [node])
        try:
            if isinstance(write, EmergencyWrite):
                self._write_emergency(node, write)
            else:
                self.simulation.write_cell(node, write)
        except NodeUnavailableError:
            pass
        except WriteRefusedError:
            view = self.simulation.get_owner(node, node)
            if not (view and view.is_revoked):
                raise

    def list_owners(self, reader: int) -> list[OwnerView]:
        """Return no view if the reader is not running."""
        with contextlib.suppress(NodeUnavailableError):
            return self.simulation.list_owners(reader) if self.is_running(reader) else []
        return []

    def _write_emergency(self, node: int, write: EmergencyWrite) -> None:
        """It reads without waiting for a sync, which would move the write."""
        simulation = self.simulation
        if self.is_running(node):
            now_us = simulation.get_host(node).clock.to_monotonic_us(simulation.now_us)
            view = simulation.get_node(node).get_owner(now_us, node)
            self.endable_calls.update((node, call.call_id) for call in (view.calls if view else ()))
            if write.text is None and write.call_id is None:
                self.endable_calls.update(key for key in self.calls_us if key[0] == node)
        call = unpack_call(str(simulation.write_cell(node, write).value))
        if call is not None and call.is_active:
            self.calls_us[node, call.call_id] = simulation.now_us

    def send_message(self, node: int, recipient: str, text: str) -> MessageId | None:
        """Return None if the node is unavailable or its ring is full."""
        self.log_step(f"send {text!r} to {recipient} from", [node])
        with contextlib.suppress(NodeUnavailableError, WriteRefusedError):
            return self.simulation.send_message(node, recipient, text)
        return None

    def inject_frame(self, receiver: int, payload: bytes, description: str) -> None:
        self.log_step(f"inject {description} at", [receiver])
        self.has_injected_frames = True
        self.simulation.inject_frame(receiver, payload)

    def set_links_blocked(self, links: Iterable[tuple[int, int]], is_blocked: bool) -> None:
        for link in links:
            if (link in self._blocked_links) != is_blocked:
                self._blocked_links ^= {link}
                self.log_step("block link" if is_blocked else "unblock link", link)
                self.simulation.set_link_blocked(*link, is_blocked)

    def reset_loss(self) -> None:
        loss_probability = self.simulation.setup.scenario.settings.channel.loss_probability
        self.apply_action(Action.LOSS, value=loss_probability)

    def end_faults(self) -> None:
        """Restore the channel and the disks, and run every node that is not destroyed."""
        self.set_links_blocked(sorted(self._blocked_links), False)
        self.apply_action(Action.HEAL)
        self.apply_action(Action.ACTIVE)
        self.reset_loss()
        for node in range(len(self.nodes)):
            store = self.simulation.get_store(node)
            store.is_full = False
            store.cancel_crash()
            if self.simulation.get_host(node).is_shutting_down:
                self.apply_action(Action.CRASH, node)
            if self.simulation.get_state(node) is HostState.PAUSED:
                self.apply_action(Action.RESUME, node)
            if self.simulation.get_state(node) is HostState.STOPPED:
                self.apply_action(Action.START, node)


ScriptFactory = Callable[[FaultContext, random.Random], Script]


def poll_until(condition: Callable[[], object], timeout_s: float, interval_s: float) -> Script:
    for _ in range(math.ceil(timeout_s / interval_s)):
        if condition():
            return
        yield interval_s
