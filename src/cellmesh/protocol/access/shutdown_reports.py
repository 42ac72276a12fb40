"""Sends a shutdown notice in random slots, which are captured by different repeaters.

The owner stops after about one round, so a few of the radios that heard it go on until the root
has broadcast the notice.
"""

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.layout import Layout
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.frames import Content, EndedSession, Header, Role

OWNER_SLOT_COUNT = 3
MAX_WITNESS_PROBABILITY = 0.5
WITNESS_COUNT = 14  # So many would send in a round if all the neighbours had heard the owner.


class ShutdownReports:
    def __init__(self, state: NodeState, transmitter: Transmitter, agenda: Agenda) -> None:
        self._state = state
        self._transmitter = transmitter
        self._agenda = agenda
        self._reports: list[tuple[int, EndedSession]] = []  # With their times, the latest first.

    def plan_reports(self, layout: Layout, now_us: int) -> None:
        state, rng, row = self._state, self._state.context.rng, self._state.owner.row
        if row.is_ended:
            sessions = [EndedSession(row.address, row.session_id)] * OWNER_SLOT_COUNT
        else:
            probability = WITNESS_COUNT / max(1, len(state.neighbours.table))
            sessions = [
                each
                for each in state.shutdowns.list_witnessed_sessions()[-1:]
                if rng.random() < min(probability, MAX_WITNESS_PROBABILITY)
            ]
        if sessions:
            # The message slots are left to the ended row.
            starts_us = map(layout.get_slot_start_us, range(layout.message_slot))
            times_us = [each for each in starts_us if each >= now_us]
            times_us = rng.sample(times_us, min(len(sessions), len(times_us)))
            self._reports = sorted(zip(times_us, sessions, strict=False), reverse=True)
            self._plan_next_report()

    def _plan_next_report(self) -> None:
        if self._reports:
            self._agenda.plan_action(self._reports[-1][0], self._send_report)

    def _send_report(self, now_us: int) -> None:
        content = Content(ended_sessions=(self._reports.pop()[1],))
        transmission = self._state.envelope.seal_frame(now_us, Header(Role.OFFER), content)
        self._transmitter.transmit(transmission, now_us)
        self._plan_next_report()
