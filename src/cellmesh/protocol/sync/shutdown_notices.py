"""The shutdown notices that are not yet 120 s old, and the frames that carry them past the relays.

Relays spread a notice in their turns. That fails if none has received it, or if relays stop too and
leave their readers without turns. Its holders then send it in turn slots that are idle, as many
notices as fit. Each copy silences the holders that hear it. See journal/shutdown-notice-spread.md.
"""

from dataclasses import dataclass

from cellmesh.protocol.access.neighbours import Neighbours
from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.context import DISTANT_PAST_US, NodeContext
from cellmesh.protocol.core.ends import END_MARGIN_US
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import SHUTDOWN_NOTICE_US
from cellmesh.protocol.core.records import Cell, Record, is_end
from cellmesh.protocol.sync.relay import create_update, list_last_texts
from cellmesh.protocol.sync.repair import Reception
from cellmesh.protocol.wire.frame_codec import FrameBody
from cellmesh.protocol.wire.frames import CallMarker

MAX_FRAME_COUNT = 3  # Of one node, for each notice.
STOPPING_SPEEDUP = 2  # A node that stops has a quarter of the time, and others may stop with it.


@dataclass(slots=True)
class _Notice:
    end: Cell
    created_us: int
    copied_us: int  # When this node last heard it, or sent it in a frame of this module.
    is_relayed: bool = False  # A relay that keeps running has it.
    copy_count: int = 0  # Those heard from other nodes.
    frame_count: int = 0
    skipped_count: int = 0  # The turn slots in which it was due, since `copied_us`.


class ShutdownNotices:
    def __init__(
        self, context: NodeContext, grid: SlotGrid, state: NodeState, neighbours: Neighbours
    ) -> None:
        self._context = context
        self._grid = grid
        self._state = state
        self._neighbours = neighbours
        self._notices: dict[int, _Notice] = {}  # By owner.
        self._relay_stopped_us = DISTANT_PAST_US  # The last notice of a relay that this node hears.

    def note_record(self, record: Record, now_us: int) -> None:
        """Take a record that is new to this node. Under a duty cycle limit, no airtime is idle."""
        if isinstance(record, Cell) and is_end(record) and not self._grid.are_turns_limited:
            created_us = self._state.store.get_created_us(record)
            self._notices[record.owner] = _Notice(record, created_us, now_us)
            if record.owner in self._neighbours.list_relays(now_us):
                self._relay_stopped_us = max(self._relay_stopped_us, created_us)

    def note_copy(self, record: Record, now_us: int) -> None:
        if notice := self._find_notice(record):
            notice.copied_us, notice.skipped_count = now_us, 0
            notice.copy_count += 1

    def note_echo(self, record: Record) -> None:
        if notice := self._find_notice(record):
            notice.is_relayed = True

    def is_echo_void(self, record: Record, reception: Reception, now_us: int) -> bool:
        """Return whether `record` is a notice, and the relay that has it is about to stop."""
        sender = self._notices.get(reception.origin.sender)
        return is_end(record) and sender is not None and now_us < sender.created_us + END_MARGIN_US

    def list_ends(self, now_us: int) -> list[Cell]:
        return [each.end for each in self._list_notices(now_us)]

    def has_unspread_notices(self, now_us: int) -> bool:
        return bool(self._notices and self._list_unspread_notices(now_us))

    def has_unrelayed_notices(self, now_us: int) -> bool:
        return not all(each.is_relayed for each in self._list_notices(now_us))

    def list_running_relays(self, now_us: int) -> set[int]:
        return self._neighbours.list_relays(now_us).keys() - self._notices.keys()

    def fill_frame(self, body: FrameBody, is_idle: bool, now_us: int) -> bool:
        """Take a turn slot; return whether to send `body`.

        The probability rises with each slot, so one of n holders sends well before the others.
        """
        if not (is_idle or self._is_own_notice_unheard(now_us)):
            return False
        speedup = STOPPING_SPEEDUP if self._state.is_ended else 1
        notices = sorted(self._list_unspread_notices(now_us), key=lambda each: each.copied_us)
        for notice in notices:
            notice.skipped_count += now_us >= notice.copied_us + self._grid.lap_us // speedup
        weight = speedup * max((each.skipped_count for each in notices), default=0)
        running_count = self._grid.owner_count - len(self._notices) * (not self._state.is_ended)
        if not weight or self._context.rng.random() * running_count >= weight:
            return False
        body.add_item(CallMarker())
        address = self._context.address
        notices.sort(key=lambda x: (x.end.owner != address, x.copy_count + x.frame_count))
        added = [each for each in notices if body.add_item(create_update(self._state, each.end))]
        for notice in notices:
            notice.skipped_count = 0
        for notice in added:
            notice.copied_us, notice.frame_count = now_us, notice.frame_count + 1
            for text in list_last_texts(self._state.store, notice.end):
                body.add_item(create_update(self._state, text))
        return bool(added)

    def _is_own_notice_unheard(self, now_us: int) -> bool:
        """Return whether every relay has had a turn without it. It is then worth a jammed one."""
        own = self._notices.get(self._context.address) if self._state.is_ended else None
        return (
            own is not None and not own.copy_count and now_us > own.created_us + self._grid.lap_us
        )

    def _find_notice(self, record: Record) -> _Notice | None:
        notice = self._notices.get(record.owner)
        return notice if notice is not None and notice.end == record else None

    def _list_notices(self, now_us: int) -> list[_Notice]:
        self._notices = {
            owner: notice
            for owner, notice in self._notices.items()
            if now_us < notice.created_us + SHUTDOWN_NOTICE_US
            and self._state.store.get_record(notice.end.key) == notice.end
        }
        return list(self._notices.values())

    def _list_unspread_notices(self, now_us: int) -> list[_Notice]:
        has_relay_stopped = now_us < self._relay_stopped_us + SHUTDOWN_NOTICE_US
        return [
            each
            for each in self._list_notices(now_us)
            if each.frame_count < MAX_FRAME_COUNT and (has_relay_stopped or not each.is_relayed)
        ]
