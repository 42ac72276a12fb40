"""The recording client of one node. It reconnects after each boot."""

import contextlib
import itertools
import threading
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import msgspec

from audit import record
from audit.checks.index import list_cells
from audit.record import Outcome, Recorder
from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.model import (
    PLACE_CELL_NAMES,
    CellName,
    CellWrite,
    NodeView,
    Place,
    SentMessage,
    Topic,
)

T = TypeVar("T")

# Longer than any pause, so that no request is abandoned and then served after a later one.
_REQUEST_TIMEOUT_S = 600
_RECONNECT_INTERVAL_S = 0.1
_STOP_POLL_INTERVAL_S = 1


class _Poll(NamedTuple):
    start_s: float
    views: list[NodeView]
    end_s: float


class RecordingClient:
    """An observer also records every change of every owner that its node shows."""

    def __init__(
        self,
        directory: Path,
        name: str,
        recorder: Recorder,
        is_observer: bool,
        first_number: int = 1,
    ) -> None:
        self.name = name
        self.is_observer = is_observer
        self.acknowledged_ids: set[str] = set()
        self.connected_event = threading.Event()
        self._directory = directory
        self._recorder = recorder
        self._lock = threading.Lock()  # Gives this node's requests a total order.
        self._client: NodeClient | None = None
        self._connection = first_number - 1
        self._polled_keys: dict[str, object] = {}
        self._serial_numbers = itertools.count(first_number)

    def follow_node(self, ready_event: threading.Event, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            ready_event.wait()  # Hundreds of reconnecting threads would starve the relaunch.
            with contextlib.suppress(UnavailableError):
                self._follow_boot(stop_event)
            stop_event.wait(_RECONNECT_INTERVAL_S)

    def write_cell(self, cell: CellName, value: Any) -> None:
        with self._lock:
            if client := self._client:
                self._record_write(
                    partial(record.Write, self.name, cell, value),
                    lambda: _request_write(client, cell, value),
                )

    def write_unique_text(self, cell: CellName) -> None:
        self.write_cell(cell, f"{cell[0]} {next(self._serial_numbers)} {self.name}"[:24])

    def write_emergency(self, is_active: bool) -> None:
        text = f"help {next(self._serial_numbers)}" if is_active else ""
        self.write_cell("emergency", {"active": is_active, "text": text})

    def write_place(self, vertex_count: int) -> None:
        """Change this node's place, or delete it if `vertex_count` is 0."""
        with self._lock, contextlib.suppress(UnavailableError):
            if not (client := self._client):
                return
            view = client.get_node(self.name)
            cell = view.places.get(record.PLACE_CELL_NAME)
            if not (vertex_count or (cell and cell.value)):
                return
            # A new place takes the cell of its id's remainder.
            place_id = (view.address + 1) * len(PLACE_CELL_NAMES)
            value = _create_place(place_id, next(self._serial_numbers), vertex_count)
            self._record_write(
                partial(record.Write, self.name, record.PLACE_CELL_NAME, value),
                lambda: _request_place_write(client, place_id, value),
            )

    def send_message(
        self, recipient: str, suffix: str = "", urgent: bool = False, confirm: bool = False
    ) -> SentMessage | None:
        with self._lock:
            if not (client := self._client):
                return None
            text = f"{self.name} {next(self._serial_numbers)} {suffix}".rstrip()
            return self._record_write(
                partial(record.Send, self.name, recipient, text, urgent=urgent, confirm=confirm),
                lambda: client.send_message(recipient, text, urgent=urgent, confirm=confirm),
            )

    def poll_views(self, always_recorded_owners: Collection[str]) -> None:
        with self._lock, contextlib.suppress(UnavailableError):
            if self._client:
                self._record_poll(self._read_views(self._client), always_recorded_owners)

    def record_final_state(self) -> None:
        start_s = self._recorder.get_time_s()
        with NodeClient(self._directory, self.name) as client:
            self._record_connection(client, start_s, is_final=True)
            for item in client.read_inbox():
                self._recorder.add_event(self._convert_change(item, start_s))
            self._record_poll(self._read_views(client), ())

    def _follow_boot(self, stop_event: threading.Event) -> None:
        topics: list[Topic] = ["inbox", "writes", "place_writes"]
        if self.is_observer:
            topics.append("nodes")
        start_s = self._recorder.get_time_s()
        with contextlib.ExitStack() as stack:
            client = stack.enter_context(NodeClient(self._directory, self.name, _REQUEST_TIMEOUT_S))
            # No event of the subscription may be older than this poll.
            first_poll = self._read_views(client) if self.is_observer else None
            subscribed_s = self._recorder.get_time_s()
            subscription = stack.enter_context(client.subscribe(topics, after_cursor=0))
            with self._lock:
                self._record_connection(client, start_s, is_final=False)
                if first_poll:
                    self._record_poll(first_poll, ())
                self._client = client
            self.connected_event.set()
            try:
                while not stop_event.is_set():
                    change = subscription.read_change(_STOP_POLL_INTERVAL_S)
                    if change:
                        self._recorder.add_event(self._convert_change(change, subscribed_s))
            except UnavailableError:
                self._recorder.add_event(record.Disconnect(self.name, self._recorder.get_time_s()))
            finally:
                self.connected_event.clear()
                with self._lock:
                    self._client = None

    def _record_connection(self, client: NodeClient, start_s: float, is_final: bool) -> None:
        self._connection += 1
        self._polled_keys = {}
        state = client.get_node(self.name), client.list_sent_messages()
        cursor = client.get_info().inbox_cursor
        self._recorder.add_event(
            record.Connect(self.name, self._connection, start_s, *state, cursor, is_final)
        )

    def _read_views(self, client: NodeClient) -> _Poll:
        return _Poll(self._recorder.get_time_s(), client.list_nodes(), self._recorder.get_time_s())

    def _record_poll(self, poll: _Poll, always_recorded_owners: Collection[str]) -> None:
        start_s, views, end_s = poll
        keys = {view.name: _get_view_key(view) for view in views}
        views = [
            view
            for view in views
            if keys[view.name] != self._polled_keys.get(view.name)
            or view.name in always_recorded_owners
        ]
        self._polled_keys = keys
        self._recorder.add_event(
            record.Read(self.name, self._connection, "poll", start_s, end_s, views)
        )

    def _convert_change(self, change: Any, start_s: float) -> record.Event:
        time_s = self._recorder.get_time_s()
        if isinstance(change, NodeView):
            return record.Read(
                self.name, self._connection, "subscription", start_s, time_s, [change]
            )
        if isinstance(change, SentMessage) and change.state != "pending":
            self.acknowledged_ids.add(change.message_id)
        if isinstance(change, SentMessage | CellWrite):
            return record.WriteUpdate(self.name, time_s, change)
        return record.InboxEntry(self.name, self._connection, time_s, change)

    def _record_write(
        self, create_event: Callable[..., record.Event], request: Callable[[], T]
    ) -> T | None:
        start_s = self._recorder.get_time_s()
        self._recorder.add_event(create_event(start_s, start_s, "unknown"))
        outcome: Outcome = "confirmed"
        result = None
        try:
            result = request()
        except RequestRefusedError:
            outcome = "refused"
        except UnavailableError:
            outcome = "unknown"
        self._recorder.add_event(
            create_event(start_s, self._recorder.get_time_s(), outcome, result)
        )
        return result


def _request_write(client: NodeClient, cell: CellName, value: Any) -> CellWrite:
    if cell == "emergency":
        return client.set_emergency(value["text"]) if value["active"] else client.clear_emergency()
    method: Callable[..., CellWrite] = getattr(client, f"set_{cell}")
    return method(**value) if isinstance(value, dict) else method(value)


def _create_place(place_id: int, number: int, vertex_count: int) -> dict[str, Any] | None:
    points = [
        {"latitude": (39_370 + index) / 1000, "longitude": (index * index - 121_020) / 1000}
        for index in range(vertex_count)
    ]
    fields = {"place_id": place_id, "name": "hazard", "category": "hazard", "note": f"n {number}"}
    return fields | {"points": points} if points else None


def _request_place_write(client: NodeClient, place_id: int, value: Any) -> CellWrite:
    if value is None:
        return client.delete_place(place_id=place_id)
    place = msgspec.convert(value, Place)
    return client.set_place(place.name, place.points, place.category, place.note, place_id)


def _get_view_key(view: NodeView) -> object:
    cells = [
        [(name, cell.version, cell.value) for name, cell in list_cells(holder)]
        for holder in (view, view.last_known)
    ]
    return view.state, view.has_shut_down, cells
