"""An in-process simulation that a test advances, inspects and disturbs step by step."""

import contextlib
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from numbers import Real
from pathlib import Path
from typing import TYPE_CHECKING

from cellmesh.analysis.history.recorder import (
    ChannelRecorder,
    ChunkSink,
    NodeRecorder,
    create_part_sink,
)
from cellmesh.node.host import (
    SIMULATED_SYNC_DURATION_US,
    HostState,
    NodeHost,
    NodeUnavailableError,
    WriteResult,
)
from cellmesh.node.writes import CellWrite, MessageSend, Write
from cellmesh.protocol.effects import Effects
from cellmesh.protocol.interface import MeshNode, NodeFactory, OwnerView, WriteState
from cellmesh.protocol.values import CellCopy, CellKind, MessageId
from cellmesh.scenario.model import Action, Event, to_microseconds
from cellmesh.simulation.disk_faults import CrashingStore
from cellmesh.simulation.object_pool import ObjectPool
from cellmesh.simulation.output import prepare_output_directory
from cellmesh.simulation.runner import play_to_end, write_history
from cellmesh.simulation.scheduler import EndedFrame, Scheduler
from cellmesh.simulation.setup import RunSetup, label_setup, prepare_nodes
from cellmesh.simulation.worker import NodeWorker
from cellmesh.storage.store import InboxEntry

if TYPE_CHECKING:
    from cellmesh.analysis.checker import CheckResult

NodeKey = int | str
"""A node's index or name."""

DEFAULT_INJECTION_RSSI_DBM = -90


def _validate_value(action: Action, value: float | str | None) -> None:
    if action in (Action.LOSS, Action.CLOCK_STEP):
        is_valid, expected = isinstance(value, Real), "a number"
    elif action in (Action.STATUS, Action.ROSTER_NAME, Action.ROSTER_CHANNELS):
        is_valid, expected = isinstance(value, str), "a str"
    else:
        is_valid, expected = value is None, "no value"
    if not is_valid:
        raise TypeError(f"action {action.value!r} takes {expected}, but {value=}")


class Simulation:
    """The scenario's own workload and events play as time advances.

    Without `output_directory` no history is kept, and `finish` is unavailable.
    """

    def __init__(
        self,
        setup: RunSetup,
        output_directory: Path | None = None,
        node_factory: NodeFactory | None = None,
    ) -> None:
        self.setup = setup = label_setup(setup, node_factory)
        self._output_directory = output_directory
        settings, self.provisionings = prepare_nodes(setup, node_factory)
        if output_directory is not None:
            prepare_output_directory(output_directory, setup.scenario)
        self._stores = [CrashingStore() for _ in self.provisionings]
        self._workers = [
            NodeWorker(settings, provisioning, store, NodeRecorder(self._create_sink(node)))
            for node, (provisioning, store) in enumerate(
                zip(self.provisionings, self._stores, strict=True)
            )
        ]
        self._pool = ObjectPool(self._workers)
        self._recorder = ChannelRecorder(self._create_sink(None))
        self._scheduler = Scheduler(setup.scenario, self._pool, self._recorder)

    @property
    def now_us(self) -> int:
        return self._scheduler.now_us

    def advance(self, duration_s: float) -> None:
        self.advance_to(self.now_us + to_microseconds(duration_s))

    def advance_to(self, time_us: int) -> None:
        """Simulate everything before `time_us`. A time in the past does nothing."""
        self._scheduler.advance(time_us)

    def wait_until(
        self, condition: Callable[[], object], timeout_s: float, step_s: float = 1
    ) -> None:
        """Advance until `condition()` is true, or raise `TimeoutError`."""
        deadline_us = self.now_us + to_microseconds(timeout_s)
        while not condition():
            if self.now_us >= deadline_us:
                raise TimeoutError(f"the condition is still false after timeout_s={timeout_s}")
            self.advance_to(min(deadline_us, self.now_us + to_microseconds(step_s)))

    def finish(self) -> "CheckResult":
        """Play the rest of the scenario, write the history and check it."""
        from cellmesh.analysis.checker import check_run

        if self._output_directory is None:
            raise ValueError("finish needs a Simulation with an output_directory")
        play_to_end(self.setup, self._scheduler)
        self._pool.close()
        write_history(self.setup, self._output_directory, self._recorder, self.now_us, 0, True)
        return check_run(self._output_directory)

    def apply_action(
        self, action: Action | str, nodes: Iterable[NodeKey] = (), value: float | str | None = None
    ) -> None:
        """Apply an action of `events.csv` now, and advance by 1 µs."""
        _validate_value(action := Action(action), value)
        event = Event(self.now_us / 1e6, action, tuple(map(self.get_index, nodes)), value)
        self._scheduler.schedule_items(self._scheduler.workload.expand_event(self.now_us, event))
        self.advance_to(self.now_us + 1)

    def write_cell(self, node: NodeKey, write: CellWrite) -> CellCopy:
        """Advance until the write is synced. Raise `WriteRefusedError`, `NodeUnavailableError`."""
        copy = self._complete_write(node, write)
        assert isinstance(copy, CellCopy)
        return copy

    def send_message(
        self, node: NodeKey, recipient: str, text: str, urgent: bool = False, confirm: bool = False
    ) -> MessageId:
        """Like `write_cell`."""
        message_id = self._complete_write(node, MessageSend(recipient, text, urgent, confirm))
        assert isinstance(message_id, MessageId)
        return message_id

    def get_index(self, node: NodeKey) -> int:
        return self.setup.scenario.node_index_by_name[node] if isinstance(node, str) else node

    def get_host(self, node: NodeKey) -> NodeHost:
        """Return the host, up to date, for reading. Inputs go through this class."""
        index = self.get_index(node)
        self._scheduler.synchronize([index])
        return self._workers[index].host

    def get_state(self, node: NodeKey) -> HostState:
        return self.get_host(node).state

    def get_node(self, node: NodeKey) -> MeshNode:
        """Return the protocol object, for reading. Raise `NodeUnavailableError` if stopped."""
        mesh_node = self.get_host(node).node
        if mesh_node is None:
            raise NodeUnavailableError(f"node {node!r} is stopped")
        return mesh_node

    def list_owners(self, reader: NodeKey) -> list[OwnerView]:
        self._wait_for_sync(reader)
        return self.get_node(reader).list_owners(self._read_monotonic_us(reader))

    def get_owner(self, reader: NodeKey, owner: NodeKey) -> OwnerView | None:
        self._wait_for_sync(reader)
        now_us = self._read_monotonic_us(reader)
        return self.get_node(reader).get_owner(now_us, self.get_index(owner))

    def read_cell(self, reader: NodeKey, owner: NodeKey, kind: CellKind) -> CellCopy | None:
        view = self.get_owner(reader, owner)
        return view.cells[kind].copy if view and kind in view.cells else None

    def get_message_state(self, message_id: MessageId) -> WriteState | None:
        return self.get_node(message_id.sender).get_message_state(message_id)

    def read_inbox(self, node: NodeKey) -> list[InboxEntry]:
        store = self.get_host(node).store
        return store.read_inbox(0, store.get_inbox_size())

    def capture_frames(self) -> list[EndedFrame]:
        """Return a list to which each frame is appended as it ends, until the next call."""
        frames: list[EndedFrame] = []
        self._scheduler.frame_observer = frames.append
        return frames

    def inject_frame(
        self, receiver: NodeKey, payload: bytes, rssi_dbm: int = DEFAULT_INJECTION_RSSI_DBM
    ) -> None:
        """Give `payload` to `receiver` now. It takes no airtime and reaches no other node."""
        with self._access_host(receiver) as host:
            if host.state is HostState.RUNNING:
                index = self.get_index(receiver)
                host.receive_frame(*self._scheduler.inject_frame(index, payload, rssi_dbm))

    def set_link_blocked(self, sender: NodeKey, receiver: NodeKey, is_blocked: bool) -> None:
        """Block or restore one direction of a link."""
        self._scheduler.set_link_blocked(
            self.get_index(sender), self.get_index(receiver), is_blocked
        )

    def get_store(self, node: NodeKey) -> CrashingStore:
        """Return the disk, up to date. While its `is_full` is set, a sync stops the node."""
        self.get_host(node)
        return self._stores[self.get_index(node)]

    def crash_at_disk_operation(
        self, node: NodeKey, operation_number: int, is_after_commit: bool = False
    ) -> None:
        """Crash at the given disk operation from now, counting boots and syncs from 1.

        The operation is lost. With `is_after_commit` it is durable and its effects are reported,
        but nothing is transmitted. The node stays stopped until a `start`.
        """
        self.get_store(node).schedule_crash(operation_number, is_after_commit)
        index = self.get_index(node)
        self._workers[index].host.effects_observer = partial(self._crash_if_due, index)

    def _crash_if_due(self, index: int, time_us: int, effects: Effects) -> None:
        if self._stores[index].take_due_crash():
            self._workers[index].crash(time_us)

    def _wait_for_sync(self, node: NodeKey) -> None:
        """Advance to the end of a running sync, during which a live node answers no client."""
        while (host := self.get_host(node)).is_syncing:
            self.advance_to(max(host.due_us, self.now_us) + 1)

    def _read_monotonic_us(self, node: NodeKey) -> int:
        return self.get_host(node).clock.to_monotonic_us(self.now_us)

    @contextlib.contextmanager
    def _access_host(self, node: NodeKey) -> Iterator[NodeHost]:
        yield self.get_host(node)
        self._scheduler.synchronize([self.get_index(node)])

    def _complete_write(self, node: NodeKey, write: Write) -> WriteResult:
        results: list[WriteResult] = []
        with self._access_host(node) as host:
            host.write(self.now_us, write, results.append)
        while not results:
            if host.state is HostState.PAUSED:
                raise NodeUnavailableError(f"node {node!r} was paused during the write")
            self.advance_to(self.now_us + SIMULATED_SYNC_DURATION_US + 1)
            self.get_host(node)
        if isinstance(results[0], Exception):
            raise results[0]
        return results[0]

    def _create_sink(self, node: int | None) -> ChunkSink:
        if self._output_directory is None:
            return lambda chunk: None
        return create_part_sink(self._output_directory, node)
