"""The lost histories of which an owner knew when a client wrote each of its cells.

Sessions never overlap, so one that the owner has heard of ended before its boot. No clock is needed
to put that session's writes before those of this boot and of later ones.
"""

from collections.abc import Iterable

from alternatives.sessions.context import NodeContext
from alternatives.sessions.entries import Session

LOST_HISTORIES_KEY = "lost-histories"
PRECEDING_HISTORIES_KEY_PREFIX = "preceding-histories/"
MAX_HISTORY_COUNT = 8


class LostHistories:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._history_ids: list[int] = context.load_record(LOST_HISTORIES_KEY, [])
        # By kind: histories whose sessions below an epoch precede the write, and that epoch.
        records = context.load_records(PRECEDING_HISTORIES_KEY_PREFIX, tuple[list[int], int])
        self._bounds: dict[int, tuple[list[int], int] | None] = {
            int(kind): bound for kind, bound in records
        }

    def add_history(self, history_id: int) -> None:
        if history_id not in self._history_ids:
            self._history_ids = [*self._history_ids, history_id][-MAX_HISTORY_COUNT:]
            self._context.store_record(LOST_HISTORIES_KEY, self._history_ids)

    def note_writes(self, kinds: Iterable[int], session: Session) -> None:
        """Take the cells that a client has written in this boot, and its current `session`."""
        for kind in kinds if self._history_ids else ():
            self._store_bound(kind, (self._history_ids, session.epoch))

    def note_adoption(self, kind: int) -> None:
        self._store_bound(kind, None)

    def precedes_write(self, session: Session, kind: int) -> bool:
        """A history that is restored after the write goes above its epoch on joining the mesh."""
        history_ids, epoch = self._bounds.get(kind) or ([], 0)
        return session.history_id in history_ids and session.epoch < epoch

    def _store_bound(self, kind: int, bound: tuple[list[int], int] | None) -> None:
        if bound != self._bounds.get(kind):
            self._bounds[kind] = bound
            self._context.store_record(f"{PRECEDING_HISTORIES_KEY_PREFIX}{kind}", bound)
