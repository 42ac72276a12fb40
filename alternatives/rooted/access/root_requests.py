"""A repeater's requests for what many nodes lack, which the root then broadcasts once.

After a heal the root polls few repeaters of the other side, so some send it a short vector in the
message slots, which earns a long poll. None knows how many others can reach the root, so the
probability cycles through several values.
"""

from collections.abc import Callable

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.layout import Layout
from alternatives.rooted.access.side_channel import Window
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.frames import Request
from alternatives.rooted.wire.header_codec import list_roster_repeaters

COMPARISON_COUNT = 2  # In the first round, if all repeaters differ from the root.
MAX_COMPARISON_PROBABILITY = 0.5
DOUBLING_COUNT = 3
MERGE_ROUNDS = 3  # After the root's vector, only the repeater that it has answered goes on.
OUTAGE_PROBABILITY = 0.6
ROOT_MARGIN_DB = 26
MIN_ROOT_MARGIN_DB = 6
ADDRESS_COUNT = 8


class RootRequests:
    def __init__(
        self,
        replicator: Replicator,
        agenda: Agenda,
        transmit_request: Callable[[Request, Window, int], None],
    ) -> None:
        self._state = replicator.state
        self._context = replicator.state.context
        self._requester = replicator.requester
        self._outage = replicator.repair.outage
        self._agenda = agenda
        self._transmit_request = transmit_request
        self._plan: tuple[int, Window, int] | None = None  # With the root and the period.
        self._server: int | None = None  # The repeater that the root has last answered.
        self.unanswered_count = 0  # Rounds in which a comparison was needed; negative in a merge.

    def plan_request(self, layout: Layout, now_us: int) -> bool:
        """Return whether this repeater sends a request to the root in this round."""
        state, probability = self._state, self._review_comparison()
        root = None if state.router.root is None else state.neighbours.table.get(state.router.root)
        if root is None or root.margin_db < MIN_ROOT_MARGIN_DB:
            return False
        reduction_db = state.neighbours.get_power_reduction_db(root, ROOT_MARGIN_DB)
        start_us = layout.get_slot_start_us(layout.message_slot)
        window, action = Window(start_us, layout.forward_us, reduction_db), self._send_comparison
        if self._outage.build_request(root.address, layout.period_us, now_us):
            action, probability = self._send_outage_request, OUTAGE_PROBABILITY
            index = self._context.rng.randrange(layout.slot_count)  # Many repeaters may send.
            window = window._replace(start_us=layout.get_slot_start_us(index))
        if not probability or self._context.rng.random() >= probability:
            return False
        self._plan = (root.address, window, layout.period_us)
        self._agenda.plan_action(window.start_us, action)
        return True

    def _review_comparison(self) -> float:
        """Return the probability of a comparison in this round."""
        requester = self._requester
        server, requester.compared_server = requester.compared_server, None
        if server is not None:
            self._server, self.unanswered_count = server, -MERGE_ROUNDS
        if not requester.needs_comparison:
            self.unanswered_count, requester.is_comparison_due = (
                min(self.unanswered_count + 1, 0),
                False,
            )
            return 0
        count, self.unanswered_count = self.unanswered_count, self.unanswered_count + 1
        is_chosen = count >= 0 or self._server == self._context.address
        requester.is_comparison_due = is_chosen and requester.message_needs.has_mismatch
        if count < 0:
            return 0
        repeater_count = len(list_roster_repeaters(self._context.network))
        probability = (COMPARISON_COUNT << count % DOUBLING_COUNT) / repeater_count
        return min(probability, MAX_COMPARISON_PROBABILITY)

    def _send_outage_request(self, now_us: int) -> None:
        assert self._plan is not None
        root, window, period_us = self._plan
        if request := self._outage.build_request(root, period_us, now_us):
            self._transmit_request(request, window, now_us)

    def _send_comparison(self, now_us: int) -> None:
        assert self._plan is not None
        root, window, period_us = self._plan
        request = self._requester.build_request(root, ADDRESS_COUNT)
        self._requester.note_request_sent(request, period_us, now_us, is_near=True)
        self._transmit_request(request, window, now_us)
