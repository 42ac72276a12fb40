"""Shutdown notices in rounds, which must reach every reader within two minutes.

A notice names only the session, so it is short enough for every frame of the root and the
repeaters. Each reader then has many independent chances in a round. The ended row follows as usual.
"""

from dataclasses import dataclass

from alternatives.rooted.cells.owner import Owner
from alternatives.rooted.cells.replica import Replica
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import EndedSession, Role

REPEAT_DURATION_US = 110 * SECOND_US
MAX_ENDED_SESSION_COUNT = 4  # In one frame.
MAX_FORWARD_COUNT = 3  # Heard in one round. The root has probably received one of so many.


@dataclass(slots=True)
class Shutdown:
    end_us: int  # Of its repeats.
    is_witnessed: bool = False  # This node heard it from the owner, or in a slot.
    round_count: int = 0  # Since then.
    is_broadcast: bool = False
    forward_count: int = 0  # In this round.
    send_count: int = 0


class Shutdowns:
    def __init__(self, owner: Owner, replica: Replica) -> None:
        self._owner = owner
        self._replica = replica
        self._table: dict[EndedSession, Shutdown] = {}

    def note_frame(self, frame: Frame, ended_addresses: list[int], now_us: int) -> None:
        """`ended_addresses` are the owners whose ended rows in `frame` were new."""
        role, sessions = frame.header.role, list(frame.content.ended_sessions)
        for record in filter(None, map(self._replica.records.__getitem__, ended_addresses)):
            sessions.append(EndedSession(record.row.address, record.row.session_id))
        for session in sessions:
            if self._replica.end_session(*session) and role is not Role.REPLY:
                self._table[session] = Shutdown(now_us + REPEAT_DURATION_US)
            if (shutdown := self._table.get(session)) is not None:
                shutdown.is_witnessed |= frame.sender == session.address or role is Role.OFFER
                shutdown.is_broadcast |= role.is_downlink
                shutdown.forward_count += role is Role.GATHER

    def begin_round(self, now_us: int) -> None:
        self._table = {key: each for key, each in self._table.items() if each.end_us > now_us}
        for shutdown in self._table.values():
            shutdown.forward_count = 0
            shutdown.round_count += shutdown.is_witnessed

    def note_sent(self, sessions: tuple[EndedSession, ...]) -> None:
        for shutdown in filter(None, map(self._table.get, sessions)):
            shutdown.send_count += 1

    def list_sessions(self) -> tuple[EndedSession, ...]:
        """Return the notices for the next frame. If they are too many, they take turns."""
        row, table = self._owner.row, self._table
        sessions = [EndedSession(row.address, row.session_id)] if row.is_ended else []
        sessions += sorted(table, key=lambda each: table[each].send_count)
        return tuple(sessions[:MAX_ENDED_SESSION_COUNT])

    def find_witnessed_session(self) -> tuple[EndedSession, int] | None:
        """Return the oldest notice that the root has not broadcast, and its age in rounds."""
        return next(
            (
                (key, each.round_count)
                for key, each in self._table.items()
                if each.is_witnessed and not each.is_broadcast
            ),
            None,
        )

    @property
    def needs_forward(self) -> bool:
        return any(
            not each.is_broadcast and each.forward_count < MAX_FORWARD_COUNT
            for each in self._table.values()
        )
