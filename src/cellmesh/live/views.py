"""Conversion of the protocol's values to those of the node API."""

from collections.abc import Iterable
from typing import Any

import msgspec

from cellmesh.client.model import (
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
    Position,
    Telemetry,
    Version,
)
from cellmesh.protocol.effects import HistoryReset, MessageDelivered
from cellmesh.protocol.interface import CellView, OwnerState, OwnerView
from cellmesh.protocol.values import (
    CellCopy,
    CellKind,
    MessageId,
    unpack_emergency,
    unpack_position,
    unpack_telemetry,
)
from cellmesh.storage.store import InboxEntry

MIN_UNVERIFIED_SILENCE_US = 120_000_000  # Clients take `unverified_cells` as a sign of silence.
CELL_NAMES: dict[int, CellName] = {
    CellKind.IDENTITY: "display_name",
    CellKind.POSITION: "position",
    CellKind.TELEMETRY: "telemetry",
    CellKind.STATUS: "status",
    CellKind.EMERGENCY: "emergency",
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
    last_known: dict[str, Any] = {
        CELL_NAMES[kind]: _convert_cell(cell) for kind, cell in owner.last_known.items()
    }
    silence_us = uptime_us if owner.last_heard_age_us is None else owner.last_heard_age_us
    is_silent = owner.state == OwnerState.GONE or silence_us >= MIN_UNVERIFIED_SILENCE_US
    unverified_cells = _convert_copies(cell.copy for cell in owner.last_known.values() if is_silent)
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
        roster_name=owner.roster_name,
        is_revoked=owner.is_revoked,
    )


def _convert_copies(copies: Iterable[CellCopy]) -> dict[str, Any]:
    return {CELL_NAMES[copy.kind]: _convert_cell(CellView(copy, None)) for copy in copies}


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
        **_convert_copies(copies),
    )


def add_late_cells(view: NodeView, copies: Iterable[CellCopy]) -> NodeView:
    return msgspec.structs.replace(view, late_cells=LateCells(**_convert_copies(copies)))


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


def _convert_value(copy: CellCopy) -> str | Position | Telemetry | Emergency:
    if copy.kind == CellKind.EMERGENCY:
        text = unpack_emergency(str(copy.value))
        return Emergency(text is not None, text or "")
    if isinstance(copy.value, str):
        return copy.value
    if copy.kind == CellKind.POSITION:
        return Position(*unpack_position(copy.value))
    return Telemetry(*unpack_telemetry(copy.value))


def _convert_age(age_us: int | None) -> float | None:
    return None if age_us is None else age_us / 1e6
