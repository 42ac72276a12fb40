"""A record's events by node, and the queries that several checks share."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import Any, TypeVar, get_args

import msgspec

from audit import record
from cellmesh.client.model import (
    Cell,
    CellName,
    CellWrite,
    InboxGap,
    InboxMessage,
    LateCells,
    NodeView,
    Place,
    SentMessage,
    TransmissionCounts,
)

_FIELD_CELL_NAMES: tuple[str, ...] = get_args(CellName)
CELL_NAMES = (*_FIELD_CELL_NAMES, record.PLACE_CELL_NAME)
Interval = tuple[float, float]
RequestT = TypeVar("RequestT", record.Write, record.Send)


def list_cells(view: NodeView | LateCells | None) -> list[tuple[str, Cell[Any]]]:
    cells = [(name, cell) for name in _FIELD_CELL_NAMES if (cell := getattr(view, name, None))]
    return [*cells, *view.places.items()] if view and view.places else cells


def get_cell(view: NodeView | None, name: str) -> Cell[Any] | None:
    return (
        getattr(view, name, None) if name in _FIELD_CELL_NAMES else dict(list_cells(view)).get(name)
    )


def get_stored_cell(view: NodeView | None, name: str) -> Cell[Any] | None:
    """Return the readable cell, or else the one in `last_known`."""
    return get_cell(view, name) or dict(list_cells(view.last_known if view else None)).get(name)


def convert_value(value: object) -> Any:
    """Return the form that a cell's value has in a recorded write."""
    builtins = msgspec.to_builtins(value)
    return builtins | {"points": list(builtins["points"])} if isinstance(value, Place) else builtins


def parse_message_id(message: SentMessage) -> tuple[int, int]:
    """Return (session id, number)."""
    _, session_id, number = message.message_id.split("-")
    return int(session_id, 16), int(number)


def _add_request(requests: list[RequestT], request: RequestT) -> None:
    """An outcome replaces the event that preceded its request."""
    if requests and (requests[-1].outcome, requests[-1].start_s) == ("unknown", request.start_s):
        requests.pop()
    requests.append(request)


class RecordIndex:
    def __init__(self, events: Iterable[record.Event]) -> None:
        self.phase_times_s: dict[str, float] = {}
        self.transmission_counts: TransmissionCounts | None = None
        self.faults = defaultdict[str, list[record.Fault]](list)
        self.writes = defaultdict[tuple[str, str], list[record.Write]](list)
        self.sends = defaultdict[str, list[record.Send]](list)
        self.connects = defaultdict[str, list[record.Connect]](list)
        self.disconnects: list[record.Disconnect] = []
        self.reads = defaultdict[tuple[str, record.Source], list[record.Read]](list)
        self.inboxes = defaultdict[tuple[str, int], list[record.InboxEntry]](list)
        self.cell_updates: list[tuple[str, float, CellWrite]] = []
        self.message_updates = defaultdict[str, list[tuple[float, SentMessage]]](list)  # By text.
        for event in events:
            self._add_event(event)
        self.node_names = list(self.header.channels_by_node)
        self._complete_text_writes()
        if self.header.is_attached:
            self._complete_attached_record()

    def _complete_text_writes(self) -> None:
        """Take the result of a write whose response was lost from the node's subscription.

        Only a text identifies its write: positions and telemetry repeat.
        """
        unanswered_writes: dict[tuple[str, str, str], record.Write] = {
            (write.node, write.cell, write.value): write
            for writes in self.writes.values()
            for write in writes
            if write.outcome == "unknown" and isinstance(write.value, str)
        }
        for node, time_s, update in self.cell_updates:
            if isinstance(update.value, str):
                write = unanswered_writes.get((node, update.cell, update.value))
                if write and not write.result and write.start_s <= time_s:
                    write.result = update

    def _complete_attached_record(self) -> None:
        """Take the channels, and the sends whose response was lost, from the nodes' reports."""
        for node, connects in self.connects.items():
            self.header.channels_by_node[node] = list(connects[0].own_view.channels)
            for send in self.sends[node]:
                if not send.result and (updates := self.message_updates[send.text]):
                    send.result = updates[0][1]

    def _add_event(self, event: record.Event) -> None:
        match event:
            case record.Header():
                self.header = event
            case record.Phase():
                self.phase_times_s[event.name] = event.start_s
                self.transmission_counts = event.transmission_counts
            case record.Fault():
                for name in event.nodes:
                    self.faults[name].append(event)
            case record.Write():
                _add_request(self.writes[event.node, event.cell], event)
            case record.Send():
                _add_request(self.sends[event.node], event)
            case record.Connect():
                self.connects[event.node].append(event)
                for message in event.sent_messages:
                    self.message_updates[message.text].append((event.start_s, message))
            case record.Disconnect():
                self.disconnects.append(event)
            case record.Read():
                self.reads[event.node, event.source].append(event)
            case record.InboxEntry():
                self.inboxes[event.node, event.connection].append(event)
            case record.WriteUpdate(node, time_s, CellWrite() as write):
                self.cell_updates.append((node, time_s, write))
            case record.WriteUpdate(_, time_s, SentMessage() as message):
                self.message_updates[message.text].append((time_s, message))

    @cached_property
    def delivery_times_s(self) -> defaultdict[str, dict[str, float]]:
        """By text and reader: when the message first entered an inbox, on any disk."""
        times_s = defaultdict[str, dict[str, float]](dict)
        for (reader, _), entries in self.inboxes.items():
            for item in (entry.item for entry in entries):
                if isinstance(item, InboxMessage):
                    times_s[item.text].setdefault(reader, self.convert_unix_time(item.received_at))
        return times_s

    @cached_property
    def _gaps(self) -> defaultdict[tuple[str, str], dict[InboxGap, None]]:
        """By reader and sender."""
        gaps = defaultdict[tuple[str, str], dict[InboxGap, None]](dict)
        for (reader, _), entries in self.inboxes.items():
            for item in (entry.item for entry in entries):
                if isinstance(item, InboxGap):
                    gaps[reader, item.sender][item] = None
        return gaps

    def get_outcome_time_s(self, reader: str, send: record.Send) -> float:
        """Return when `reader` first had the message or its gap notice."""
        notice_times_s = (
            self.convert_unix_time(gap.received_at)
            for gap in self._gaps[reader, send.node]
            if self.is_in_gap(gap, send)
        )
        return min([self.delivery_times_s[send.text].get(reader, math.inf), *notice_times_s])

    def iterate_sends(self) -> Iterator[record.Send]:
        return (send for sends in list(self.sends.values()) for send in sends)

    def list_recipients(self, send: record.Send) -> list[str]:
        return [reader for reader in self.node_names if self.is_recipient(reader, send)]

    def iterate_polls(self, reader: str) -> Iterator[tuple[record.Read, dict[str, NodeView]]]:
        """Yield each poll with all its views. The ages of the omitted views are out of date."""
        views: dict[str, NodeView] = {}
        connection = None
        for read in self.reads.get((reader, "poll"), ()):
            if read.connection != connection:
                views, connection = {}, read.connection
            views.update((view.name, view) for view in read.views)
            yield read, views

    def get_final_inbox(self, reader: str) -> list[record.InboxEntry]:
        connects = self.connects[reader]
        return self.inboxes[reader, connects[-1].connection] if connects else []

    def is_recipient(self, reader: str, send: record.Send) -> bool:
        return reader != send.node and (
            send.recipient == reader or send.recipient in self.header.channels_by_node[reader]
        )

    def is_in_gap(self, gap: InboxGap, send: record.Send) -> bool:
        """A range from 0 includes what the sender's disk had sent before that session."""
        if send.result is None or gap.sender != send.node:
            return False
        session_id, number = parse_message_id(send.result)
        if session_id == gap.session_id:
            return gap.first_number <= number <= gap.last_number
        if gap.first_number != 0 or gap.is_reset or number > gap.last_number:
            return False
        session_times_s = (
            each.start_s
            for each in self.sends[send.node]
            if each.result and parse_message_id(each.result)[0] == gap.session_id
        )
        first_s = next(session_times_s, -math.inf)
        return send.start_s < first_s and not self.has_lost_disk(send.node, send.start_s, first_s)

    def get_acknowledgement_time_s(self, send: record.Send) -> float:
        updates = self.message_updates.get(send.text, ())
        return min((t for t, message in updates if message.state != "pending"), default=math.inf)

    def convert_unix_time(self, unix_time_s: float) -> float:
        return (unix_time_s - self.header.origin_unix_s) * self.header.speed

    def has_lost_disk(self, node: str, start_s: float, end_s: float = math.inf) -> bool:
        return any(
            fault.action in ("wipe", "restore") and start_s <= fault.start_s <= end_s
            for fault in self.faults[node]
        )

    def may_be_guess(self, owner: str, name: str, start_s: float, end_s: float) -> bool:
        """Return whether, at some time of a read, a lost disk followed the cell's last write."""
        writes = self.writes.get((owner, name), ())
        written_s = max((x.start_s for x in writes if x.result and x.end_s < start_s), default=0)
        return self.has_lost_disk(owner, written_s, end_s)

    def has_call_of_lost_disk(self, view: NodeView, time_s: float) -> bool:
        """Return whether `view` has an active call from before a loss of its owner's disk.

        It withholds a clear. Only a text identifies the call of a write without a response.
        """
        texts = {call.text for call in view.calls if call.active}
        return any(
            write.value["active"]
            and write.value["text"] in texts
            and self.has_lost_disk(view.name, write.start_s, time_s)
            for write in self.writes.get((view.name, "emergency"), ())
        )

    def list_outages(
        self, node: str, start_actions: Iterable[str], end_actions: Iterable[str]
    ) -> list[tuple[record.Fault, record.Fault | None]]:
        """Pair each of `start_actions` with the next of `end_actions`."""
        outages: list[tuple[record.Fault, record.Fault | None]] = []
        for fault in self.faults[node]:
            is_open = bool(outages) and outages[-1][1] is None
            if fault.action in start_actions and not is_open:
                outages.append((fault, None))
            elif fault.action in end_actions and is_open:
                outages[-1] = outages[-1][0], fault
        return outages

    def list_absences(self, node: str) -> list[Interval]:
        """Return the intervals in which `node` may be stopped, paused or partitioned."""
        pairs = (
            (("kill", "stop"), ("start",)),
            (("pause",), ("resume",)),
            (("partition",), ("heal",)),
        )
        return [(-math.inf, self.faults[node][0].end_s)] + [
            (first.start_s, last.end_s if last else math.inf)
            for actions in pairs
            for first, last in self.list_outages(node, *actions)
        ]


def is_present(absences: list[Interval], start_s: float, end_s: float) -> bool:
    return not any(first_s < end_s and start_s < last_s for first_s, last_s in absences)
