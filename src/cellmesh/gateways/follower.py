"""A subscription to one node that continues across the node's restarts."""

import contextlib
import logging
import threading
import time
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec

from cellmesh.client import NodeClient, RequestRefusedError, Subscription, UnavailableError
from cellmesh.client.directory import DataDirectory
from cellmesh.client.model import (
    CellName,
    Change,
    InboxGap,
    InboxMessage,
    NodeInfo,
    NodeView,
    Topic,
)
from cellmesh.errors import InputError

RECONNECT_INTERVAL_S = 0.25
TIMER_INTERVAL_S = 2.0

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class NodeLocator:
    data_directory: Path
    node_name: str
    address: int
    mesh_id: str
    node_names: tuple[str, ...]  # Of the whole mesh, by address.

    def connect(self) -> NodeClient:
        """Every failure raises `UnavailableError`, as does another mesh in the data directory."""
        with contextlib.ExitStack() as stack:
            try:
                node = stack.enter_context(NodeClient(self.data_directory, self.node_name))
                mesh_id = DataDirectory(self.data_directory).read_manifest().mesh_id
            except InputError as error:  # A restore may be replacing the manifest.
                raise UnavailableError(str(error)) from error
            if mesh_id != self.mesh_id:  # Its addresses stand for other radios.
                raise UnavailableError(
                    f"{self.data_directory} now holds another mesh; restart the gateway"
                )
            stack.pop_all()
        return node

    def read_node_names(self) -> tuple[str, ...]:
        """Return `node_names`, and those of the radios that were added since."""
        with contextlib.suppress(InputError):  # A restore may be replacing the manifest.
            manifest = DataDirectory(self.data_directory).read_manifest()
            if manifest.mesh_id == self.mesh_id:
                return manifest.node_names
        return self.node_names

    def is_mesh_present(self) -> bool:
        """Return whether the data directory holds this mesh. If not, no state may be written."""
        try:
            return DataDirectory(self.data_directory).read_manifest().mesh_id == self.mesh_id
        except InputError:
            return False

    def get_state_path(self, prefix: str, extension: str) -> Path:
        """Return the path of a file that a gateway keeps for this node."""
        return self.data_directory / "gateways" / f"{prefix}-{self.address}.{extension}"


def locate_node(data_directory: Path, node_name: str) -> NodeLocator:
    """Validate `node_name` and return it in its provisioned letter case. The node may be down."""
    manifest = DataDirectory(data_directory).read_manifest()
    address = manifest.get_address(node_name)
    return NodeLocator(
        data_directory, manifest.node_names[address], address, manifest.mesh_id, manifest.node_names
    )


class InboxPosition(NamedTuple):
    inbox_id: str
    cursor: int
    received_at: float | None = None  # Of the entry at `cursor`, if known.


INBOX_START = InboxPosition("", 0)  # Precedes every entry of any inbox.


class NodeFollower(ABC):
    """Calls its `handle_*` methods from one thread, between `start` and `stop`.

    Each inbox entry is handled once. Other changes during a disconnection are not repeated, so
    `handle_connection` must read the current state.
    """

    def __init__(
        self, locator: NodeLocator, topics: tuple[Topic, ...], start_delay_s: float = 0
    ) -> None:
        self.locator = locator
        self._topics = topics
        self._start_delay_s = start_delay_s
        self.inbox_position = INBOX_START  # Of the last handled entry.
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._follow_node, daemon=True)

    def start(self) -> None:
        self._thread.start()

    def stop(self) -> None:
        """Return at once; the thread ends within `TIMER_INTERVAL_S`."""
        self._stop_event.set()

    def is_started(self) -> bool:
        return self._thread.ident is not None

    def handle_start(self) -> None:  # noqa: B027
        """Called once, after `start_delay_s`."""

    @abstractmethod
    def handle_connection(self, node: NodeClient, info: NodeInfo) -> None:
        """Called after each subscription starts."""

    @abstractmethod
    def handle_change(self, node: NodeClient, change: Change) -> None: ...

    def handle_final_view(self, view: NodeView) -> None:  # noqa: B027
        """Called before `handle_change` gets a gone report.

        `view` is gone, but has the cells that were last readable.
        """

    def handle_streamed_view(self, view: NodeView) -> None:  # noqa: B027
        """Called for each view in the stream, even if the node has stopped since."""

    def handle_idle_stream(self) -> None:  # noqa: B027
        """Called before each wait for a change."""

    def handle_timer(self, node: NodeClient) -> None:  # noqa: B027
        """Called every `TIMER_INTERVAL_S` while connected."""

    def handle_disconnection(self, error: Exception) -> None:  # noqa: B027
        """Called when the connection ends, and after each failed attempt to connect."""

    def _follow_node(self) -> None:
        self._stop_event.wait(self._start_delay_s)
        self.handle_start()
        while not self._stop_event.is_set():
            try:
                with self.locator.connect() as node:
                    self._follow_connection(node)
            except Exception as error:
                # If this thread ended, clients would take an old state for the current one.
                if not isinstance(error, InputError):
                    logger.exception("Reconnecting to node %r", self.locator.node_name)
                self.handle_disconnection(error)
                self._stop_event.wait(RECONNECT_INTERVAL_S)

    def _resume_subscription(self, node: NodeClient, info: NodeInfo) -> Subscription:
        """Continue after `inbox_position`, or from the start if the node's disk was replaced."""
        inbox_id, cursor, received_at = self.inbox_position
        # `inbox_id` also changes if only a sent message is lost. `received_at` is exact.
        if inbox_id == info.inbox_id or received_at is not None:
            with contextlib.suppress(RequestRefusedError):
                subscription = node.subscribe(self._topics, cursor, received_at)
                self.inbox_position = InboxPosition(info.inbox_id, cursor, received_at)
                return subscription
        self.inbox_position = InboxPosition(info.inbox_id, 0)
        return node.subscribe(self._topics, 0)

    def _follow_connection(self, node: NodeClient) -> None:
        info = node.get_info()
        if not info.has_call_ids:
            raise UnavailableError(
                f"node {info.name!r} runs an earlier release, which does not list calls for help; "
                "restart the mesh"
            )
        with self._resume_subscription(node, info) as subscription:
            self.handle_connection(node, info)
            try:
                self._handle_changes(node, info, subscription)
            except UnavailableError:  # A request may fail before the stream is read to its end.
                with contextlib.suppress(UnavailableError):
                    while change := subscription.read_change(0):
                        if isinstance(change, NodeView):
                            self.handle_streamed_view(change.apply_late_cells())
                raise

    def _handle_changes(self, node: NodeClient, info: NodeInfo, subscription: Subscription) -> None:
        readable_views: dict[int, NodeView] = {}  # The newest in the stream, by address.
        deadline_s = time.monotonic() + TIMER_INTERVAL_S
        while True:
            if (change := subscription.read_change(0)) is None:
                self.handle_idle_stream()
                change = subscription.read_change(max(0.0, deadline_s - time.monotonic()))
            if self._stop_event.is_set():
                return
            if isinstance(change, NodeView):
                self.handle_streamed_view(change.apply_late_cells())
                self._track_view(node, change, readable_views)
            if change is not None:
                self.handle_change(node, change)
                if self._stop_event.is_set():  # `handle_change` may have dropped the entry.
                    return
                if isinstance(change, InboxMessage | InboxGap):
                    self.inbox_position = InboxPosition(
                        info.inbox_id, change.cursor, change.received_at
                    )
            if time.monotonic() >= deadline_s:
                self.handle_timer(node)
                deadline_s = time.monotonic() + TIMER_INTERVAL_S

    def _track_view(
        self, node: NodeClient, view: NodeView, readable_views: dict[int, NodeView]
    ) -> None:
        """`late_cells` were never readable, so they are no part of a final view."""
        if view.state == "alive":
            readable_views[view.address] = view
        elif view.state == "gone" and (final_view := readable_views.pop(view.address, None)):
            current_view = node.get_node(view.name)
            if current_view.state == "gone":  # Otherwise newer cells are readable.
                self.handle_final_view(_copy_cells(final_view, current_view))


def _copy_cells(source: NodeView, target: NodeView) -> NodeView:
    """Return `target` with the cells of `source`, and no ages: those are out of date."""
    cells = {
        name: msgspec.structs.replace(cell, age_s=None)
        for name in get_args(CellName)
        if (cell := getattr(source, name))
    }
    return msgspec.structs.replace(target, last_heard_s=None, **cells)
