"""A blocking client for one node."""

import functools
import math
import os
import time
from collections.abc import Callable, Iterable, Iterator
from typing import Literal, Self, TypeVar, cast

import msgspec

from cellmesh.client import requests
from cellmesh.client.connection import Connection, RequestRefusedError, UnavailableError
from cellmesh.client.directory import DataDirectory
from cellmesh.client.model import (
    PLACE_CELL_NAMES,
    CellState,
    CellWrite,
    Change,
    InboxItem,
    NodeInfo,
    NodeView,
    PlaceCategory,
    Position,
    PublishedPlace,
    SentMessage,
    Topic,
)

T = TypeVar("T")
WriteT = TypeVar("WriteT", CellWrite, SentMessage)

_CHANGE_DECODER = msgspec.json.Decoder(Change)


class _ConnectionOwner:
    """Closes its connection at `close`, or at the end of a `with` block."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def close(self) -> None:
        self._connection.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()


class Subscription(_ConnectionOwner):
    """A stream of changes. It raises `UnavailableError` when the node stops.

    A slow reader gets the newest state of each node and write, and every inbox entry.
    """

    def read_change(self, timeout_s: float | None = None) -> Change | None:
        """Return the next change, or None at the timeout."""
        line = self._connection.read_line(timeout_s)
        return None if line is None else _CHANGE_DECODER.decode(line)

    def __iter__(self) -> Iterator[Change]:
        while change := self.read_change():
            yield change


class NodeClient(_ConnectionOwner):
    """A connection to one running node. Threads may share it. It does not reconnect.

    Each write returns once it is on the node's disk. All timeouts are real seconds.
    """

    def __init__(
        self, data_directory: str | os.PathLike[str], node_name: str, timeout_s: float = 10.0
    ) -> None:
        directory = DataDirectory(data_directory)
        manifest = directory.read_manifest()
        address = manifest.get_address(node_name)
        if manifest.get_share(address) != manifest.share:
            raise UnavailableError(
                f"node {node_name!r} runs on the machine that hosts share "
                f"{manifest.get_share(address)}; use the data directory there"
            )
        path = directory.get_node_socket_path(address)
        self._connect = functools.partial(Connection, path, f"node {node_name!r}", timeout_s)
        super().__init__(self._connect())

    def get_info(self) -> NodeInfo:
        return self._send_request(requests.GetInfo(), NodeInfo)

    def list_nodes(self) -> list[NodeView]:
        """Return every known node, this one included, in address order."""
        return self._send_request(requests.ListNodes(), list[NodeView])

    def get_node(self, name: str) -> NodeView:
        return self._send_request(requests.GetNode(name), NodeView)

    def set_position(self, latitude: float, longitude: float) -> CellWrite:
        """Also stops the periodic position writes, across restarts, until `release_cell`."""
        _validate_finite(latitude, longitude)
        return self._send_request(requests.SetPosition(latitude, longitude), CellWrite)

    def set_telemetry(self, battery_percent: int, temperature_c: int) -> CellWrite:
        """Also stops the periodic telemetry writes, across restarts, until `release_cell`."""
        return self._send_request(requests.SetTelemetry(battery_percent, temperature_c), CellWrite)

    def set_status(self, text: str) -> CellWrite:
        return self._send_request(requests.SetStatus(text), CellWrite)

    def set_display_name(self, text: str) -> CellWrite:
        return self._send_request(requests.SetDisplayName(text), CellWrite)

    def set_emergency(self, text: str = "") -> CellWrite:
        """Raise a new call for help. It stays, across restarts, until this node clears it."""
        return self._send_request(requests.SetEmergency(text), CellWrite)

    def clear_emergency(self, call_id: str | None = None) -> CellWrite:
        """End every active call, or the one of `call_id`, which must be the present call."""
        return self._send_request(requests.ClearEmergency(call_id), CellWrite)

    def set_place(
        self,
        name: str,
        points: Iterable[Position | tuple[float, float]],
        category: PlaceCategory | None = None,
        note: str | None = None,
        place_id: int | None = None,
    ) -> CellWrite:
        """Publish a point or a polygon, or change this node's place of that `place_id` or `name`.

        A tuple is (latitude, longitude). A `category` or `note` of None stays as it is.
        """
        positions = tuple(
            each if isinstance(each, Position) else Position(*each) for each in points
        )
        for position in positions:
            _validate_finite(position.latitude, position.longitude)
        request = requests.SetPlace(name, positions, category, note, place_id)
        return self._send_request(request, CellWrite)

    def delete_place(self, name: str | None = None, place_id: int | None = None) -> CellWrite:
        """Delete this node's place of that `name`, or of that `place_id`."""
        return self._send_request(requests.DeletePlace(name, place_id), CellWrite)

    def list_places(self) -> list[PublishedPlace]:
        """Return every owner's places, the last known ones included, by owner and name."""
        return self._send_request(requests.ListPlaces(), list[PublishedPlace])

    def release_cell(self, cell: Literal["position", "telemetry"]) -> None:
        """Resume the periodic writes of `cell`."""
        self._connection.send_request(requests.ReleaseCell(cell), None)

    def get_cell_state(self, write: CellWrite) -> CellState:
        request = requests.GetCellState(write.cell, write.version)
        return cast(CellState, self._connection.send_request(request, CellState))

    def wait_for_cell(self, write: CellWrite, timeout_s: float | None) -> CellWrite:
        """Return `write` once it is no longer pending, or as it is at the timeout."""
        return self._wait_for_write(
            lambda: msgspec.structs.replace(write, state=self.get_cell_state(write)),
            lambda current: current.state != "pending",
            timeout_s,
            "place_writes" if write.cell in PLACE_CELL_NAMES else "writes",
        )

    def send_message(
        self,
        recipient: str,
        text: str,
        idempotency_key: str | None = None,
        *,
        urgent: bool = False,
        confirm: bool = False,
    ) -> SentMessage:
        """`recipient` is "#channel" or a node's provisioned name.

        If one of `list_sent_messages` has `idempotency_key`, return it and send nothing.
        An `urgent` message goes first and carries the node's position; their rate is bounded.
        With `confirm`, the result's `confirmation` follows which recipients have the message.
        """
        request = requests.SendMessage(recipient, text, idempotency_key, urgent, confirm)
        return self._send_request(request, SentMessage)

    def get_sent_message(self, message_id: str) -> SentMessage:
        return self._send_request(requests.GetSentMessage(message_id), SentMessage)

    def list_sent_messages(self) -> list[SentMessage]:
        """Return this node's last 1,000 messages, oldest first. They survive restarts."""
        return self._send_request(requests.ListSentMessages(), list[SentMessage])

    def wait_for_message(
        self,
        message_id: str,
        state: Literal["acknowledged", "delivered"],
        timeout_s: float | None,
    ) -> SentMessage:
        """Return the message at `state`, its expiry, an unknown recipient, or the timeout.

        Only a direct message, or one with `confirm`, becomes delivered, or expires.
        """
        return self._wait_for_write(
            lambda: self.get_sent_message(message_id),
            lambda message: (
                message.state in (state, "delivered")
                or message.is_expired
                or message.is_recipient_unknown
            ),
            timeout_s,
        )

    def read_inbox(
        self, after_cursor: int = 0, after_received_at: float | None = None
    ) -> list[InboxItem]:
        """Return all entries after the one at `after_cursor`, oldest first.

        The request is refused if the node's disk was replaced by one without that entry, or if the
        entry's `received_at` differs from `after_received_at`.
        """
        _validate_received_at(after_received_at)
        items: list[InboxItem] = []
        while True:
            request = requests.ReadInbox(after_cursor, after_received_at=after_received_at)
            page = self._send_request(request, list[InboxItem])
            items += page
            if len(page) < requests.MAX_INBOX_PAGE_SIZE:
                return items
            after_cursor, after_received_at = page[-1].cursor, None

    def subscribe(
        self,
        topics: Iterable[Topic] = ("nodes", "inbox", "writes"),
        after_cursor: int | None = None,
        after_received_at: float | None = None,
    ) -> Subscription:
        """Open a second connection that streams every change after this call returns.

        "nodes" gives a `NodeView` when an owner's cells or state change. "inbox" gives each
        entry after `after_cursor`, by default only new ones. "writes" gives a `SentMessage` or
        `CellWrite` for each write of this node and each change of its state, except for places,
        which have "place_writes". `after_received_at` is as for `read_inbox`.
        """
        _validate_received_at(after_received_at)
        connection = self._connect()
        try:
            connection.send_request(
                requests.Subscribe(tuple(topics), after_cursor, after_received_at), None
            )
        except BaseException:
            connection.close()
            raise
        return Subscription(connection)

    def export_database(self) -> bytes:
        """Return the node's SQLite database at its latest commit, for `cellmesh backup`."""
        return self._send_request(requests.ExportDatabase(), bytes)

    def _wait_for_write(
        self,
        get_write: Callable[[], WriteT],
        is_complete: Callable[[WriteT], bool],
        timeout_s: float | None,
        topic: Topic = "writes",
    ) -> WriteT:
        deadline_s = None if timeout_s is None else time.monotonic() + timeout_s
        with self.subscribe([topic]) as subscription:
            while not is_complete(write := get_write()):
                remaining_s = None if deadline_s is None else deadline_s - time.monotonic()
                if remaining_s is not None and remaining_s <= 0:
                    break
                subscription.read_change(remaining_s)
        return write

    def _send_request(self, request: requests.NodeRequest, result_type: type[T]) -> T:
        return cast(T, self._connection.send_request(request, result_type))


def _validate_finite(latitude: float, longitude: float) -> None:
    if not (math.isfinite(latitude) and math.isfinite(longitude)):  # JSON has no NaN.
        raise RequestRefusedError(f"{latitude=} and {longitude=} must be finite")


def _validate_received_at(after_received_at: float | None) -> None:
    """JSON would encode NaN or infinity as null, which disables the node's check."""
    if after_received_at is not None and not math.isfinite(after_received_at):
        raise RequestRefusedError(f"{after_received_at=} must be finite")
