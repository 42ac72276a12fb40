"""Sends a shutdown notice in random slots, which are captured by different repeaters.

The owner stops after about one round, so a few of the radios that heard it go on until the root
has broadcast the notice.
"""

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.layout import Layout
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.context import NEVER_US, SECOND_US
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.frames import Content, EndedSession, Header, Role

OWNER_SLOT_COUNT = 3
LAST_DELAYS_US = (24 * SECOND_US, 26 * SECOND_US)  # Just before the node stops.
WITNESS_SLOT_COUNT = 3
WITNESS_COUNT = 30  # For each of these in the first round, if all neighbours are witnesses.


class ShutdownReports:
    def __init__(self, state: NodeState, transmitter: Transmitter, agenda: Agenda) -> None:
        self._state = state
        self._transmitter = transmitter
        self._agenda = agenda
        self._reports: list[tuple[int, EndedSession]] = []  # With their times, the latest first.
        self._last_us: int | None = None  # Set once this node shuts down.
        self._send_count = 0  # Of its own notice.

    def note_shutdown(self, now_us: int) -> None:
        """A long round, or a missed schedule, may leave the owner no slot before it stops."""
        if self._last_us is None:
            self._last_us = now_us + self._state.context.rng.randrange(*LAST_DELAYS_US)
            self._agenda.plan_action(self._last_us, self._send_last_report)

    def plan_reports(self, layout: Layout, now_us: int) -> None:
        state, rng = self._state, self._state.context.rng
        if self._last_us is not None:
            sessions = [state.shutdowns.list_sessions()[0]] * OWNER_SLOT_COUNT
            if self._last_us > now_us:
                self._agenda.plan_action(self._last_us, self._send_last_report)
        elif witnessed := state.shutdowns.find_witnessed_session():
            session, round_count = witnessed
            probability = WITNESS_COUNT * round_count / max(1, len(state.neighbours.table))
            sessions = [session for _ in range(WITNESS_SLOT_COUNT) if rng.random() < probability]
        else:
            return
        if sessions:
            # The message slots are left to the ended row.
            starts_us = map(layout.get_slot_start_us, range(layout.message_slot))
            times_us = [each for each in starts_us if now_us <= each < (self._last_us or NEVER_US)]
            times_us = rng.sample(times_us, min(len(sessions), len(times_us)))
            self._reports = sorted(zip(times_us, sessions, strict=False), reverse=True)
            self._plan_next_report()

    def _plan_next_report(self) -> None:
        if self._reports:
            self._agenda.plan_action(self._reports[-1][0], self._send_report)

    def _send_report(self, now_us: int) -> None:
        self._transmit_notice(self._reports.pop()[1], now_us)
        self._plan_next_report()

    def _send_last_report(self, now_us: int) -> None:
        if self._send_count < OWNER_SLOT_COUNT:
            self._transmit_notice(self._state.shutdowns.list_sessions()[0], now_us)

    def _transmit_notice(self, session: EndedSession, now_us: int) -> None:
        content = Content(ended_sessions=(session,))
        transmission = self._state.envelope.seal_frame(now_us, Header(Role.OFFER), content)
        self._transmitter.transmit(transmission, now_us)
        self._send_count += self._last_us is not None
