"""Conversion of the protocol's values to those of the node API."""

from collections.abc import Iterable, Mapping
from typing import Any, cast

import msgspec

from cellmesh.client.model import (
    PLACE_CELL_NAMES,
    Call,
    Cell,
    CellName,
    CellState,
    CellWrite,
    Emergency,
    InboxGap,
    InboxItem,
    InboxMessage,
    LateCells,
    NodeView,
    Place,
    PlaceCategory,
    PlaceCellName,
    Position,
    Telemetry,
    Version,
)
from cellmesh.protocol.calls import is_active_call, unpack_call
from cellmesh.protocol.effects import HistoryReset, MessageDelivered
from cellmesh.protocol.interface import CellView, OwnerState, OwnerView
from cellmesh.protocol.places import list_coordinates, unpack_place
from cellmesh.protocol.values import (
    PLACE_KINDS,
    CellCopy,
    CellKind,
    MessageId,
    unpack_position,
    unpack_telemetry,
)
from cellmesh.storage.store import InboxEntry

MIN_UNVERIFIED_SILENCE_US = 120_000_000  # Clients take `unverified_cells` as a sign of silence.
CELL_NAMES: dict[int, CellName | PlaceCellName] = {
    CellKind.IDENTITY: "display_name",
    CellKind.POSITION: "position",
    CellKind.TELEMETRY: "telemetry",
    CellKind.STATUS: "status",
    CellKind.EMERGENCY: "emergency",
    **dict(zip(PLACE_KINDS, PLACE_CELL_NAMES, strict=True)),
}


def format_message_id(message_id: tuple[int, int, int]) -> str:
    return "{}-{:08x}-{}".format(*message_id)


def parse_message_id(text: str) -> MessageId:
    sender, session_id, number = text.split("-")
    return MessageId(int(sender), int(session_id, 16), int(number))


def get_version(copy: CellCopy) -> Version:
    return Version(copy.epoch, copy.session_id, copy.sequence)


def convert_owner(owner: OwnerView, uptime_us: int = 0) -> NodeView:
    member = owner.member
    last_known = _convert_cells(owner.last_known)
    silence_us = uptime_us if owner.last_heard_age_us is None else owner.last_heard_age_us
    is_silent = owner.state == OwnerState.GONE or silence_us >= MIN_UNVERIFIED_SILENCE_US
    unverified_cells = _convert_copies(
        cell.copy
        for kind, cell in owner.last_known.items()
        if is_silent and kind not in PLACE_KINDS
    )
    return NodeView(
        member.address,
        member.name,
        member.kind,
        member.channels,
        owner.state,
        _convert_age(owner.last_heard_age_us),
        _convert_cell(owner.cells.get(CellKind.IDENTITY)),
        _convert_cell(owner.cells.get(CellKind.POSITION)),
        _convert_cell(owner.cells.get(CellKind.TELEMETRY)),
        _convert_cell(owner.cells.get(CellKind.STATUS)),
        unverified_cells=LateCells(**unverified_cells) if unverified_cells else None,
        last_known=LateCells(**last_known) if last_known else None,
        has_shut_down=owner.has_shut_down,
        is_last_write_missing=owner.is_last_write_missing,
        is_reader_isolated=owner.is_reader_isolated,
        emergency=_convert_cell(owner.cells.get(CellKind.EMERGENCY)),
        places=_convert_places(owner.cells),
        roster_name=owner.roster_name,
        is_revoked=owner.is_revoked,
        calls=tuple(Call(each.call_id, each.text, each.is_active) for each in owner.calls),
        omitted_call_count=owner.omitted_call_count,
    )


def has_places(owner: OwnerView) -> bool:
    return any(kind in PLACE_KINDS for kind in (*owner.cells, *owner.last_known))


def _convert_places(cells: Mapping[int, CellView]) -> dict[Any, Any]:
    return {CELL_NAMES[k]: _convert_cell(cell) for k, cell in cells.items() if k in PLACE_KINDS}


def _convert_cells(cells: Mapping[int, CellView]) -> dict[str, Any]:
    """Return the fields of a `LateCells` that are set."""
    fields: dict[str, Any] = {
        CELL_NAMES[k]: _convert_cell(cell) for k, cell in cells.items() if k not in PLACE_KINDS
    }
    if len(fields) < len(cells):
        fields["places"] = _convert_places(cells)
    return fields


def _convert_copies(copies: Iterable[CellCopy]) -> dict[str, Any]:
    return _convert_cells({copy.kind: CellView(copy, None) for copy in copies})


def _convert_last_copies(view: NodeView, copies: Iterable[CellCopy]) -> dict[str, Any]:
    """Omit a cleared emergency while a call of the owner is active."""
    has_active_call = any(call.active for call in view.calls)
    return _convert_copies(
        copy
        for copy in copies
        if copy.kind != CellKind.EMERGENCY or not has_active_call or is_active_call(str(copy.value))
    )


def create_final_view(view: NodeView, copies: Iterable[CellCopy]) -> NodeView:
    """Return `view` as it was just before its owner was gone. The cells' ages are unknown."""
    return msgspec.structs.replace(
        view,
        state=OwnerState.ALIVE,
        unverified_cells=None,
        last_known=None,
        has_shut_down=False,
        is_revoked=False,
        is_last_write_missing=False,
        **_convert_last_copies(view, copies),
    )


def add_late_cells(view: NodeView, copies: Iterable[CellCopy]) -> NodeView:
    return msgspec.structs.replace(view, late_cells=LateCells(**_convert_last_copies(view, copies)))


def convert_cell_write(copy: CellCopy, state: CellState) -> CellWrite:
    value = msgspec.to_builtins(_convert_value(copy))
    return CellWrite(CELL_NAMES[copy.kind], value, get_version(copy), state)


def convert_inbox_entry(entry: InboxEntry) -> InboxItem:
    cursor, received_at, event, speed = entry
    if isinstance(event, MessageDelivered):
        delay_s = _convert_age(event.age_us)
        return InboxMessage(
            cursor,
            received_at,
            format_message_id(event.message_id),
            event.sender_name,
            event.message_id.sender,
            event.recipient,
            event.text,
            sent_at=None if delay_s is None else received_at - delay_s / speed,
            delay_s=delay_s,
            is_late=event.is_late and not event.is_order_unknown,  # `7be78c5` stored both.
            is_order_unknown=event.is_order_unknown,
            urgent=event.is_urgent,
            confirm=event.needs_confirmation,
            position=None if event.position is None else Position(*unpack_position(event.position)),
        )
    fields = (cursor, received_at, event.sender_name, event.sender, event.session_id)
    if isinstance(event, HistoryReset):
        return InboxGap(*fields, first_number=1, last_number=0, is_reset=True)
    return InboxGap(*fields, event.first_number, event.last_number)


def _convert_cell(cell: CellView | None) -> Cell[Any] | None:
    if cell is None:
        return None
    return Cell(_convert_value(cell.copy), get_version(cell.copy), _convert_age(cell.value_age_us))


def _convert_value(copy: CellCopy) -> str | Position | Telemetry | Emergency | Place | None:
    if copy.kind in PLACE_KINDS:
        return _convert_place(str(copy.value))
    if copy.kind == CellKind.EMERGENCY:
        if (call := unpack_call(str(copy.value))) is None:
            return Emergency(False, "")
        return Emergency(call.is_active, call.text if call.is_active else "", call.call_id)
    if isinstance(copy.value, str):
        return copy.value
    if copy.kind == CellKind.POSITION:
        return Position(*unpack_position(copy.value))
    return Telemetry(*unpack_telemetry(copy.value))


def _convert_place(value: str) -> Place | None:
    if (place := unpack_place(value)) is None:
        return None
    points = tuple(Position(*each) for each in list_coordinates(place))
    return Place(
        place.place_id, place.name, cast(PlaceCategory, place.category), place.note, points
    )


def _convert_age(age_us: int | None) -> float | None:
    return None if age_us is None else age_us / 1e6
