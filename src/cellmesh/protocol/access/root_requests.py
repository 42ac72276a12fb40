"""A repeater's requests for what many nodes lack, which the root then broadcasts once.

After a heal, few repeaters of the other side may be able to reach the root, and none knows how
many. So the probability of a comparison doubles in each round in which the root answers none.
"""

from collections.abc import Callable

from cellmesh.protocol.access.agenda import Agenda
from cellmesh.protocol.access.exchange import get_reply_window
from cellmesh.protocol.access.layout import Layout
from cellmesh.protocol.access.side_channel import Window
from cellmesh.protocol.replication.replicator import Replicator
from cellmesh.protocol.wire.frames import Request, Schedule
from cellmesh.protocol.wire.header_codec import list_roster_repeaters

COMPARISON_COUNT = 3  # In the first round, if all repeaters differ from the root.
MAX_COMPARISON_PROBABILITY = 0.6
MAX_DOUBLING_COUNT = 8
FUTILE_ATTEMPT_COUNT = 6  # So many requests without progress halve the probability.
OUTAGE_PROBABILITY = 0.6
ROOT_MARGIN_DB = 26
MIN_ROOT_MARGIN_DB = 6  # It falls by 1 dB in each round without an answer.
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
        self.unanswered_count = 0  # Rounds in which this repeater needed a comparison.

    def plan_request(self, layout: Layout, schedule: Schedule, now_us: int) -> bool:
        """Return whether this repeater sends a request to the root in this round."""
        state, probability = self._state, self._review_comparison()
        root = None if state.router.root is None else state.neighbours.table.get(state.router.root)
        if root is None or root.margin_db < MIN_ROOT_MARGIN_DB - self.unanswered_count:
            return False
        reduction_db = state.neighbours.get_power_reduction_db(root, ROOT_MARGIN_DB)
        start_us = layout.get_slot_start_us(layout.message_slot)
        window, action = Window(start_us, layout.forward_us, reduction_db), self._send_comparison
        if self._outage.build_request(root.address, layout.period_us, now_us):
            action, probability = self._send_outage_request, OUTAGE_PROBABILITY
        elif schedule.has_exchange:  # The reply slot holds a vector of all the senders.
            window = get_reply_window(layout, 0)
        if not probability or self._context.rng.random() >= probability:
            return False
        self._plan = (root.address, window, layout.period_us)
        self._agenda.plan_action(window.start_us, action)
        return True

    def _review_comparison(self) -> float:
        """Return the probability of a comparison in this round."""
        requester = self._requester
        server, requester.compared_server = requester.compared_server, None
        if not requester.needs_comparison:
            self.unanswered_count = 0
            return 0
        if server is None:
            self.unanswered_count = min(self.unanswered_count + 1, MAX_DOUBLING_COUNT)
        else:  # The repeater that the root has answered goes on.
            self.unanswered_count = MAX_DOUBLING_COUNT // 2 * (server == self._context.address)
        count = COMPARISON_COUNT << max(0, self.unanswered_count - 1)
        probability = count / len(list_roster_repeaters(self._context.network))
        futility = 1 + requester.attempt_count / FUTILE_ATTEMPT_COUNT
        return min(probability, MAX_COMPARISON_PROBABILITY) / futility

    def _send_outage_request(self, now_us: int) -> None:
        assert self._plan is not None
        root, window, period_us = self._plan
        if request := self._outage.build_request(root, period_us, now_us):
            self._transmit_request(request, window, now_us)

    def _send_comparison(self, now_us: int) -> None:
        assert self._plan is not None
        root, window, period_us = self._plan
        size_bytes = self._context.radio.get_max_size_bytes(window.end_us - window.start_us)
        request = self._requester.build_request(root, ADDRESS_COUNT, size_bytes)
        self._requester.note_request_sent(request, period_us, now_us, is_near=True)
        self._transmit_request(request, window, now_us)
