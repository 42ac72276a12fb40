"""The recording client of one node. It reconnects after each boot."""

import contextlib
import itertools
import threading
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any, TypeVar

from audit import record
from audit.record import Outcome, Recorder
from cellmesh.client import NodeClient, RequestRefusedError, UnavailableError
from cellmesh.client.model import CellName, CellWrite, NodeView, SentMessage, Topic

T = TypeVar("T")

# Longer than any pause, so that no request is abandoned and then served after a later one.
_REQUEST_TIMEOUT_S = 600
_RECONNECT_INTERVAL_S = 0.1


class RecordingClient:
    """An observer also records every change of every owner that its node shows."""

    def __init__(self, directory: Path, name: str, recorder: Recorder, is_observer: bool) -> None:
        self.name = name
        self.is_observer = is_observer
        self.acknowledged_ids: set[str] = set()
        self._directory = directory
        self._recorder = recorder
        self._lock = threading.Lock()  # Gives this node's requests a total order.
        self._client: NodeClient | None = None
        self._connection = 0
        self._polled_keys: dict[str, object] = {}
        self._serial_numbers = itertools.count(1)

    def follow_node(self, ready_event: threading.Event, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            ready_event.wait()  # Hundreds of reconnecting threads would starve the relaunch.
            with contextlib.suppress(UnavailableError):
                self._follow_boot()
            stop_event.wait(_RECONNECT_INTERVAL_S)

    def write_cell(self, cell: CellName, value: Any) -> None:
        arguments = value if isinstance(value, dict) else {"text": value}
        with self._lock:
            if self._client:
                method = getattr(self._client, f"set_{cell}")
                response = self._time_request(lambda: method(**arguments))
                self._recorder.add_event(record.Write(self.name, cell, value, *response))

    def write_unique_text(self, cell: CellName) -> None:
        self.write_cell(cell, f"{cell[0]} {next(self._serial_numbers)} {self.name}"[:24])

    def send_message(self, recipient: str, suffix: str = "") -> SentMessage | None:
        with self._lock:
            if not (client := self._client):
                return None
            text = f"{self.name} {next(self._serial_numbers)} {suffix}".rstrip()
            response = self._time_request(lambda: client.send_message(recipient, text))
            self._recorder.add_event(record.Send(self.name, recipient, text, *response))
            return response[-1]

    def poll_views(self, always_recorded_owners: Collection[str]) -> None:
        with self._lock:
            if not self._client:
                return
            start_s, end_s, _, views = self._time_request(self._client.list_nodes)
            if views is None:
                return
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

    def _follow_boot(self) -> None:
        topics: list[Topic] = ["inbox", "writes"]
        if self.is_observer:
            topics.append("nodes")
        start_s = self._recorder.get_time_s()
        with (
            NodeClient(self._directory, self.name, _REQUEST_TIMEOUT_S) as client,
            client.subscribe(topics, after_cursor=0) as subscription,
        ):
            with self._lock:
                self._connection += 1
                state = client.get_node(self.name), client.list_sent_messages()
                cursor = client.get_info().inbox_cursor
                self._recorder.add_event(
                    record.Connect(self.name, self._connection, start_s, *state, cursor)
                )
                self._client, self._polled_keys = client, {}
            try:
                for change in subscription:
                    self._recorder.add_event(self._convert_change(change, start_s))
            finally:
                self._recorder.add_event(record.Disconnect(self.name, self._recorder.get_time_s()))
                with self._lock:
                    self._client = None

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

    def _time_request(self, request: Callable[[], T]) -> tuple[float, float, Outcome, T | None]:
        start_s = self._recorder.get_time_s()
        outcome: Outcome = "confirmed"
        result = None
        try:
            result = request()
        except RequestRefusedError:
            outcome = "refused"
        except UnavailableError:
            outcome = "unknown"
        return start_s, self._recorder.get_time_s(), outcome, result


def _get_view_key(view: NodeView) -> object:
    cells = view.display_name, view.position, view.telemetry, view.status
    return view.state, [cell and (cell.version, cell.value) for cell in cells]
