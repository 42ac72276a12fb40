"""Copies what the node knows into the feed."""

import math
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec.structs import replace

from cellmesh.client import NodeClient, Subscription
from cellmesh.client.model import (
    Cell,
    CellName,
    Change,
    InboxGap,
    InboxItem,
    InboxMessage,
    LateCells,
    NodeInfo,
    NodeView,
)
from cellmesh.gateways.bridge.calls import CallTracker
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import DatedCell, Entry, Marker, NodeStatus, Radio
from cellmesh.gateways.bridge.outage_log import OutageLog
from cellmesh.gateways.follower import InboxPosition, NodeFollower, NodeLocator
from cellmesh.gateways.place_log import PlaceLog
from cellmesh.gateways.presentation import NOTICE_PREFIX, convert_age_to_timestamp
from cellmesh.scenario.names import get_lookup_key

RADIO_CELL_NAMES: tuple[CellName, ...] = ("display_name", "position", "telemetry", "status")
WITHHELD_TEXT = (
    f"{NOTICE_PREFIX} The text of this direct message is only in the node's inbox, "
    "because the gateway runs without --forward-direct-messages."
)


class NodeReader(NodeFollower):
    def __init__(
        self,
        locator: NodeLocator,
        feed: Feed,
        place_log: PlaceLog,
        handle_write: Callable[[], None],
        forwards_direct_messages: bool,
    ) -> None:
        """`handle_write` is called whenever the state of one of the node's writes may differ."""
        super().__init__(locator, ("nodes", "inbox", "writes"))
        self._feed = feed
        self._place_log = place_log
        self._place_revision = -1
        self._handle_write = handle_write
        self._forwards_direct_messages = forwards_direct_messages
        self._speed = 1.0
        self._call_tracker = CallTracker(feed)
        self._listed_keys: frozenset[str] = frozenset()  # The recipients in the last list.
        self._outage_log = OutageLog(f"node {locator.node_name!r}")

    def handle_connection(self, node: NodeClient, info: NodeInfo) -> None:
        self._speed = info.speed
        self._listed_keys = frozenset()
        self.handle_timer(node)
        self._feed.set_item(NodeStatus(is_connected=True))
        self._outage_log.report_recovery()
        self._handle_write()

    def handle_disconnection(self, error: Exception) -> None:
        self._outage_log.report_failure(error)
        if self._feed.list_items(NodeStatus):
            self._feed.set_item(NodeStatus(is_connected=False))

    def handle_change(self, node: NodeClient, change: Change) -> None:
        if isinstance(change, InboxMessage | InboxGap):
            self._feed.add_entries([self._create_entry(change)])
        elif isinstance(change, NodeView):  # The last timer may have read a newer view.
            request_time_s = time.monotonic()
            self._update_radio(node.get_node(change.name), request_time_s)
            self.update_markers()
        else:
            self._handle_write()

    def handle_timer(self, node: NodeClient) -> None:
        """The stream omits a change of state alone, and a walk-in that a new disk lacks."""
        request_time_s = time.monotonic()
        views = node.list_nodes()
        for view in views:
            self._update_radio(view, request_time_s)
        self._update_recipients(views)
        names = {view.name for view in views}
        for radio in self._feed.list_items(Radio):
            if radio.name not in names:
                cells = radio.last_known | radio.cells
                self._feed.set_item(replace(radio, state="catching_up", cells={}, last_known=cells))
        self._call_tracker.record_addresses({view.address: view.name for view in views})
        self.update_markers()

    def update_markers(self) -> None:
        """Copy the place log into the feed. Any thread may call it."""
        log = self._place_log
        log.flush()
        with self._feed.lock:
            if log.revision == self._place_revision:
                return
            self._place_revision = log.revision
            places = log.list_deletions() + log.list_places(include_dismissed=True)
            markers = {
                each.key: Marker(replace(each.logged, is_dismissed=True))
                for each in self._feed.list_items(Marker)
            } | {each.key: each for each in map(Marker, places)}
            for marker in markers.values():
                self._feed.set_item(marker)

    def _resume_subscription(self, node: NodeClient, info: NodeInfo) -> Subscription:
        """Read the whole inbox at once: only then can the feed tell which entries are history."""
        if items := node.read_inbox():
            self._feed.add_entries([self._create_entry(item) for item in items])
            last_item = items[-1]
            self.inbox_position = InboxPosition(
                info.inbox_id, last_item.cursor, last_item.received_at
            )
        return super()._resume_subscription(node, info)

    def _create_entry(self, item: InboxItem) -> Entry:
        """All users of the server read it. A direct message's flags and position are no secret."""
        if isinstance(item, InboxGap) or item.recipient.startswith("#"):
            return Entry(item)
        return Entry(item if self._forwards_direct_messages else replace(item, text=WITHHELD_TEXT))

    def _update_recipients(self, views: list[NodeView]) -> None:
        """A name that vanishes between two connections may only have been lost with a disk."""
        names = {name for view in views for name in (view.name, view.roster_name, *view.channels)}
        keys = frozenset(get_lookup_key(name) for name in names if name)
        self._feed.recipient_keys = (self._feed.recipient_keys - self._listed_keys) | keys
        self._listed_keys = keys

    def _update_radio(self, view: NodeView, request_time_s: float) -> None:
        old_radio = self._feed.get_item(Radio, f"radio/{view.name}")

        def convert_cells(source: NodeView | LateCells | None) -> dict[CellName, DatedCell]:
            cells = {}
            for name in RADIO_CELL_NAMES:
                if source and (cell := getattr(source, name)):
                    old_cell = old_radio.get_newest_cell(name) if old_radio else None
                    written_at = self._get_write_time(cell, old_cell, request_time_s)
                    cells[name] = DatedCell(cell.value, cell.version, written_at)
            return cells

        cells, last_known = convert_cells(view), convert_cells(view.last_known)
        radio = Radio(view.address, view.name, view.kind, view.state, cells, last_known)
        self._feed.set_item(radio)
        convert_age = partial(
            convert_age_to_timestamp, speed=self._speed, request_time_s=request_time_s
        )
        self._place_log.record_view(view, convert_age)
        fix = radio.get_newest_cell("position")
        self._call_tracker.record_view(
            view,
            fix.value if fix else None,
            lambda cell: self._get_write_time(cell, None, request_time_s),
            -math.inf if view.last_heard_s is None else convert_age(view.last_heard_s),
        )

    def _get_write_time(
        self, cell: Cell[Any], old_cell: DatedCell | None, request_time_s: float
    ) -> int | None:
        """Date each version once, so that an unchanged cell is not published again."""
        if old_cell and old_cell.version == cell.version and old_cell.written_at is not None:
            return old_cell.written_at
        if cell.age_s is None:
            return None
        return math.floor(convert_age_to_timestamp(cell.age_s, self._speed, request_time_s))
