"""Detects a restored disk: an owner that keeps its disk has one session in each epoch."""

from alternatives.sessions.context import NodeContext
from alternatives.sessions.entries import Message, Session, get_short_id

ANCESTORS_KEY = "ancestors"
OLDER_ANCESTORS_KEY = "older-ancestors"
HEARD_SESSIONS_KEY_PREFIX = "heard-sessions/"
MAX_ANCESTOR_COUNT = 8  # Each adds 17 bits to a session's first message to each recipient.
MAX_HEARD_SESSION_COUNT = 8  # For each owner.

Ancestor = tuple[int, int]  # (epoch, short id)


def create_ancestor(session: Session) -> Ancestor:
    return session.epoch, get_short_id(session.session_id)


class OwnLineage:
    """The sessions that this disk has run: from the last acknowledged one, and a few before it."""

    def __init__(self, context: NodeContext, stored_session: Session) -> None:
        self._context = context
        default = (create_ancestor(stored_session),) if stored_session.session_id else ()
        self._lineage: tuple[Ancestor, ...] = context.load_record(
            ANCESTORS_KEY, default, tuple[Ancestor, ...]
        )
        self.ancestors: tuple[Ancestor, ...] = ()  # Of the current session, newest first.
        # They precede those. The relay that acknowledged them may never have heard a lost session.
        self.older_ancestors: tuple[Ancestor, ...] = context.load_record(
            OLDER_ANCESTORS_KEY, (), tuple[Ancestor, ...]
        )

    def start_session(self, session: Session) -> None:
        """Keep the oldest, since lost sessions have the epochs that follow the restored one."""
        self.ancestors = self._lineage[:1] + self._lineage[1:][1 - MAX_ANCESTOR_COUNT :]
        self._lineage = (create_ancestor(session), *self.ancestors)
        self._context.store_record(ANCESTORS_KEY, self._lineage)

    def list_ancestors(self, linked_session_ids: set[int]) -> tuple[Ancestor, ...]:
        """Add older ancestors back to a linked session, whose message names its own."""
        ancestors, short_ids = self.ancestors, set(map(get_short_id, linked_session_ids))
        for older in self.older_ancestors:
            if len(ancestors) == MAX_ANCESTOR_COUNT or any(
                each[1] in short_ids for each in ancestors
            ):
                break
            if ancestors and older[0] < ancestors[-1][0]:
                ancestors += (older,)
        return ancestors

    def acknowledge_session(self) -> None:
        if self._lineage[1:]:
            self.older_ancestors = (self._lineage[1:] + self.older_ancestors)[:MAX_ANCESTOR_COUNT]
            self._context.defer_record(OLDER_ANCESTORS_KEY, self.older_ancestors)
        self._lineage = self._lineage[:1]
        self._context.defer_record(ANCESTORS_KEY, self._lineage)


class HeardSessions:
    """The last sessions that this reader has heard of, for each owner that has had several."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        records = context.load_records(HEARD_SESSIONS_KEY_PREFIX, tuple[Session, ...])
        self._sessions: dict[int, tuple[Session, ...]] = {
            int(owner): sessions for owner, sessions in records
        }
        # By owner: the first message with each set of ancestors of each session.
        self._messages: dict[int, list[Message]] = {}

    def add_ancestors(self, message: Message) -> None:
        """Take a stored message, also at each boot."""
        if not message.ancestors:
            return
        messages = self._messages.setdefault(message.owner, [])
        lineage = message.session, message.ancestors
        if all((each.session, each.ancestors) != lineage for each in messages):
            messages.append(message)

    def add_session(self, session: Session) -> None:
        if session not in (sessions := self._sessions.get(session.owner, ())):
            sessions = (*sessions, session)[-MAX_HEARD_SESSION_COUNT:]
            self._sessions[session.owner] = sessions
            self._context.defer_record(f"{HEARD_SESSIONS_KEY_PREFIX}{session.owner}", sessions)

    def list_conflicts(self, session: Session, ancestors: tuple[Ancestor, ...]) -> list[Session]:
        """Return its history's sessions whose lineage differs from that of `session`."""
        short_ids = dict((create_ancestor(session), *ancestors))
        descendants: dict[Ancestor, Session] = {}  # The first one of each conflicting ancestor.
        for message in self._messages.get(session.owner, ()):
            if message.session.history_id == session.history_id:
                for epoch, short_id in message.ancestors:
                    if short_ids.get(epoch, short_id) != short_id:
                        descendants.setdefault((epoch, short_id), message.session)
        return [
            other
            for other in self._sessions.get(session.owner, ())
            if other.history_id == session.history_id
            and short_ids.get(other.epoch) not in (None, get_short_id(other.session_id))
        ] + list(descendants.values())
