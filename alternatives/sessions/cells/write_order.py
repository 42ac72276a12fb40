"""Orders an owner's stored write against one of a lost disk, whose stamp is at least as high.

The stamps alone prove nothing: the stored write may have been made on a clock that was behind.
"""

from enum import Enum, auto
from typing import NamedTuple

from alternatives.sessions.cells.rows import ROW_KINDS, SUBTICK_BITS, TICK_US
from alternatives.sessions.context import SECOND_US
from alternatives.sessions.entries import CellWrite, Session, get_short_id

MAX_CLOCKLESS_ID_COUNT = 7  # Of the sessions that wrote without a clock: the first and the last 6.
# Earlier releases kept only the last ones. A write with this many may descend from any other.
UNROOTED_CLOCKLESS_ID_COUNT = 8
# No short id. It ends the `clockless_ids` of a write that its stamp alone orders: one that had a
# wall clock, or that was adopted from a lost disk.
CLOCK_SET_MARKER = 0
MAX_LINEAGE_LENGTH = 8  # Of `RowOrigin.later_sessions` and `CellWrite.earlier_sessions`.

ShortSession = tuple[int, int]  # (epoch, short id)


class WriteOrder(Enum):
    OWN_IS_LATER = auto()
    OTHER_IS_LATER = auto()
    UNKNOWN = auto()


class RowOrigin(NamedTuple):
    """The run in which a client wrote a row cell. Its mesh clock may have been behind."""

    session: Session
    clock_offset_s: int | None  # Its wall clock, if that was set, minus its mesh clock.
    later_sessions: tuple[ShortSession, ...] = ()  # The last ones that republished the write.
    has_conflict: bool = False  # Its order against a write of a lost disk was `UNKNOWN`.
    follows_row_floors: bool = False  # It is known to be later than any write of record format 2.


def get_short_session(session: Session) -> ShortSession:
    return session.epoch, get_short_id(session.session_id)


def extend_lineage(lineage: tuple[ShortSession, ...], session: Session) -> tuple[ShortSession, ...]:
    return (*lineage, get_short_session(session))[-MAX_LINEAGE_LENGTH:]


def is_contested(own: CellWrite, other: CellWrite) -> bool:
    """Return whether the stamps fail to put `own` after `other`."""
    if own.kind in ROW_KINDS and own.stamp == other.stamp:
        return own.value != other.value
    return own.order < other.order


def extend_clockless_ids(short_ids: tuple[int, ...], session: Session) -> tuple[int, ...]:
    short_id = get_short_id(session.session_id)
    if short_ids and short_ids[-1] == short_id:
        return short_ids
    if len(short_ids) >= UNROOTED_CLOCKLESS_ID_COUNT:
        return (*short_ids[1:], short_id)
    return (*short_ids[:1], *short_ids[1:][2 - MAX_CLOCKLESS_ID_COUNT :], short_id)


def merge_clockless_ids(later: CellWrite, earlier: CellWrite) -> tuple[int, ...]:
    """Return the `clockless_ids` of `later`, which is proven to follow the sessions of `earlier`.

    Its first and its last id stay in their positions.
    """
    own_ids = later.clockless_ids
    first_ids, last_ids = own_ids[:1], own_ids[1:] or own_ids or (CLOCK_SET_MARKER,)
    short_ids = [each for each in earlier.clockless_ids if each and each not in own_ids]
    free_count = MAX_CLOCKLESS_ID_COUNT - len(first_ids + last_ids)
    added_ids = short_ids[-free_count:] if free_count > 0 else []
    return (*first_ids, *added_ids, *last_ids) if added_ids else own_ids


def is_ordered_by_stamp(write: CellWrite) -> bool:
    return not write.clockless_ids or write.clockless_ids[-1] == CLOCK_SET_MARKER


def compare_text_writes(own: CellWrite, other: CellWrite) -> WriteOrder:
    """A write without a wall clock yields only to one that may descend from it."""
    own_ids, other_ids = own.clockless_ids, tuple(filter(None, other.clockless_ids))
    if (
        is_ordered_by_stamp(own)
        or own_ids[-1] in other_ids
        or (len(other_ids) == MAX_CLOCKLESS_ID_COUNT and own_ids[0] == other_ids[0])
        or len(other_ids) >= UNROOTED_CLOCKLESS_ID_COUNT
    ):
        return WriteOrder.OTHER_IS_LATER
    return WriteOrder.OWN_IS_LATER


def compare_row_writes(
    own: CellWrite, origin: RowOrigin, other: CellWrite, clock_offset_s: int | None
) -> WriteOrder:
    """`clock_offset_s` is the present counterpart of `origin.clock_offset_s`.

    Either clock may have jumped, so the clocks only confirm an order that the sessions suggest.
    """
    own_lineage = {get_short_session(origin.session), *origin.later_sessions}
    other_lineage = {*other.earlier_sessions, get_short_session(other.session)}
    is_same_history = other.session.history_id == origin.session.history_id
    # Every session of a history descends from its first one.
    if own_lineage & other_lineage or (is_same_history and not origin.session.inherited_history_id):
        return WriteOrder.OTHER_IS_LATER
    leads = _estimate_lead_ticks(own, origin, other, clock_offset_s)
    is_concurrent = (
        not is_same_history
        or other.session.epoch < origin.session.epoch
        or any(epoch == origin.session.epoch for epoch, _ in other_lineage)
    )
    if is_concurrent and min(leads, default=0) >= 0:
        return WriteOrder.OWN_IS_LATER
    # A reader without a wall clock cannot tell for how long the mesh clock has stood still.
    is_earlier = other.shown_offset_s is not None and bool(leads) and max(leads) <= 0
    if is_earlier and not (is_concurrent or origin.has_conflict):
        return WriteOrder.OTHER_IS_LATER
    return WriteOrder.UNKNOWN


def _estimate_lead_ticks(
    own: CellWrite, origin: RowOrigin, other: CellWrite, clock_offset_s: int | None
) -> list[int]:
    """Return by how much `own` is later, on the owner's wall clock and on that of the reader.

    The first omits an outage since the reader returned `other`; the second has the clocks' skew.
    """
    if origin.clock_offset_s is None or clock_offset_s is None:
        return []
    lead_ticks = (own.stamp >> SUBTICK_BITS) - (other.stamp >> SUBTICK_BITS)
    return [
        lead_ticks + round((origin.clock_offset_s - offset_s) * SECOND_US / TICK_US)
        for offset_s in (clock_offset_s - other.clock_pause_s, other.shown_offset_s)
        if offset_s is not None
    ]
