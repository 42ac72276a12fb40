"""Passes the merged frames of rounds to the components that ask for repair and supply it."""

from collections.abc import Callable

from alternatives.rooted.cells.records import Form
from alternatives.rooted.context import SECOND_US
from alternatives.rooted.mesh_size import is_large_mesh
from alternatives.rooted.replication.backlog import Priority
from alternatives.rooted.replication.history import History
from alternatives.rooted.replication.intake import Intake, RowNews
from alternatives.rooted.replication.mutual_requests import MutualRequests
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.outage import Outage
from alternatives.rooted.replication.requester import Requester
from alternatives.rooted.replication.server import Server
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Entry, Item, Liveness, Notice, NoticeKind, Request, Role

NEEDY_ADDRESS_COUNT = 20  # A neighbour that lacks so many rows is a poor server.
NEEDY_FAILURE_COUNT = 2
STREAM_ITEM_COUNT = 10  # A reply with so many probably has a successor.
JOIN_PROBABILITY = 0.2
WEAK_MEMORY_ROUNDS = 6
LIVENESS_INTERVAL_US = 80 * SECOND_US
FLOODED_AGE_US = 120 * SECOND_US
FLOODED_SEND_COUNT = 4
MAX_FLOODED_SENDER_COUNT = 10
NEAR_MARGIN_DB = 40  # The reply to such a neighbour probably reaches this node too.


class RoundRepair:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._intake = intake
        self._history = History()
        self.outage = Outage()
        self.requester = Requester(state, intake)
        self.mutual = MutualRequests(state)
        self._server = Server(state, intake, self._history, self.requester.absence)
        self.reply_target: Neighbour | None = None  # The weakest neighbour that awaits a reply.
        self.reply_listener: Callable[[int], None] | None = None  # Told of entries to supply.
        self.pending_liveness: tuple[Liveness, int] | None = None  # With the end of its age.
        self._liveness_shared_us = 0
        self._changed_addresses: set[int] = set()  # Since the root last repeated such rows.
        self._root_us: int | None = None  # The last time at which this node became the root.

    def note_frame(
        self,
        frame: Frame,
        sender: Neighbour,
        news: list[RowNews],
        new_items: list[Item],
        now_us: int,
    ) -> None:
        state, content, role = self._state, frame.content, frame.header.role
        self._record_history(frame, news, now_us)
        ended_addresses = [each.record.address for each in news if each.record.is_ended]
        if ended_addresses or content.ended_sessions:
            state.shutdowns.note_frame(frame, ended_addresses, now_us)
        if content.items:
            self._track_confirmations(frame, new_items)
        if role.is_downlink and not state.router.is_root:
            self.requester.note_broadcast(content, now_us)
        elif news and role is not Role.REPLY and self._intake.row_changed_us == now_us:
            self.requester.comparison.early_addresses.update(each.record.address for each in news)
        has_entries = any(not isinstance(each, Entry) or each.is_backfill for each in new_items)
        if (role is Role.REPLY and self._has_requested_rows(frame, news)) or has_entries:
            sender.failure_count = 0
            if has_entries and role is Role.REPLY and len(content.items) >= STREAM_ITEM_COUNT:
                self.requester.streamed_us = now_us
            self.requester.note_progress(has_entries, now_us)
        is_reference = role.is_downlink or (role is Role.REPLY and sender is state.router.parent)
        if is_reference and not state.router.is_root:
            self.requester.compare_digests(content.digests, now_us)
        # Under carrier sense, a request names its own sender as the server.
        if content.request and (role.is_downlink or content.request.server != frame.sender):
            self._receive_request(frame, content.request, sender, now_us)
        elif content.request and role is Role.REPLY and state.can_collect:  # A call.
            self._note_absence(content.request, sender.address, now_us)
        if state.router.is_root and self._root_us != state.router.root_since_us:
            self._root_us = state.router.root_since_us
            self._queue_unannounced_data(now_us)

    def note_liveness(self, frame: Frame, sender: Neighbour, sent_us: int, now_us: int) -> None:
        """Keep the root's ranges for a child or a weak crew, unless a near radio has sent them."""
        liveness, role = frame.content.liveness, frame.header.role
        assert liveness is not None
        if role is Role.REPLY and sender.margin_db >= NEAR_MARGIN_DB:
            self._liveness_shared_us, self.pending_liveness = now_us, None
        is_from_parent = role is Role.REPLY and sender is self._state.router.parent
        if (
            (role.is_downlink or is_from_parent)
            and now_us - self._liveness_shared_us > LIVENESS_INTERVAL_US
            and not self._state.can_collect
            and (self._state.router.children or self._target_weak_crew(now_us))
        ):
            self.pending_liveness = (liveness, sent_us)

    def take_liveness(self, now_us: int) -> Liveness | None:
        if self.pending_liveness is None:
            return None
        (liveness, sent_us), self.pending_liveness = self.pending_liveness, None
        self._liveness_shared_us = now_us
        return liveness._replace(age_us=liveness.age_us + now_us - sent_us)

    def repeat_changed_rows(self, now_us: int) -> None:
        """Once the rows are stable, the root has time for the readers that missed every send."""
        backlog = self._state.backlog
        addresses = self._changed_addresses - backlog.rows.keys()  # The others are being repeated.
        for address in sorted(addresses):
            backlog.add_row(address, Form.BRIEF, Priority.REPAIR, now_us, now_us, 1)
        self._changed_addresses -= addresses

    def _record_history(self, frame: Frame, news: list[RowNews], now_us: int) -> None:
        role = frame.header.role
        for record, is_urgent, is_change in news:
            if is_change and self._state.router.is_root:
                self._changed_addresses.add(record.address)
            if is_urgent:
                self._history.note_row(record.address, now_us)
        if role.is_downlink or role is Role.REPLY:
            for item in frame.content.items:
                if isinstance(item, Entry):
                    self._history.note_entry(item.id, now_us)

    def _track_confirmations(self, frame: Frame, new_items: list[Item]) -> None:
        role, senders = frame.header.role, self.requester.comparison.unconfirmed_senders
        for item in frame.content.items:
            if not isinstance(item, Entry | Notice):
                continue
            is_held = isinstance(item, Entry) or item.kind is NoticeKind.HELD
            if role.is_downlink and is_held:
                self._state.digests.confirm_heads(item.id.sender)
                senders.discard(item.id.sender)
            elif role is not Role.REPLY and isinstance(item, Entry) and item in new_items:
                senders.add(item.id.sender)

    def _has_requested_rows(self, frame: Frame, news: list[RowNews]) -> bool:
        """A parent's frames have rows that nobody has asked for."""
        has_own_row = any(each.address == frame.sender for each in frame.content.records)
        ends_absence = has_own_row and self.requester.absence.note_reply(frame.sender)
        return ends_absence or (bool(news) and frame.header.schedule is None)

    def _target_weak_crew(self, now_us: int) -> bool:
        """Where broadcasts are often missed, a near radio may miss every one with some content.

        Return whether that is so here, and if it is, aim the next reply at the near radios.
        """
        state, schedule = self._state, self._state.schedule
        assert schedule is not None
        since_us = now_us - WEAK_MEMORY_ROUNDS * schedule.period_us
        near = [
            each
            for each in state.neighbours.table.values()
            if each.margin_db >= NEAR_MARGIN_DB and not each.is_repeater
        ]
        if not (near and self.requester.absence.has_missed_twice_since(since_us)):
            return False
        if not state.replies:
            self.reply_target = min(near, key=lambda each: each.margin_db)
        return True

    def _queue_unannounced_data(self, now_us: int) -> None:
        """A new root has overheard rows and entries that its predecessor did not broadcast."""
        state, comparison = self._state, self.requester.comparison
        for record in state.replica.known_records:
            address = record.row.address
            last = state.announcements.table.get(address)
            if record.is_shown and not (last and last.session_id == record.row.session_id):
                state.backlog.add_row(address, Form.COMPLETE, Priority.NORMAL, now_us, now_us, 1)
        for sender in sorted(comparison.unconfirmed_senders):
            comparison.offer_last_entry(sender, now_us)
        if comparison.matched_us is None and is_large_mesh(state.context.network):
            self._repeat_flooded_entries(now_us)

    def _repeat_flooded_entries(self, now_us: int) -> None:
        """The first root repeats what was flooded, since a young tree does not reach every crew."""
        changed_us = self._intake.ring_changed_us
        for sender in list(changed_us)[-MAX_FLOODED_SENDER_COUNT:]:
            if now_us - changed_us[sender] < FLOODED_AGE_US:
                self.requester.comparison.offer_last_entry(sender, now_us, FLOODED_SEND_COUNT)

    def _note_absence(self, request: Request, requester: int, now_us: int) -> None:
        state, address = self._state, self._state.context.address
        self.outage.note_request(request, requester, now_us)
        if state.router.is_root and state.schedule:
            outage = self.outage.build_request(address, state.schedule.period_us, now_us)
            if outage is not None:
                self.outage.note_answer(now_us)
                self._server.answer_request(outage, address, Role.REPLY, now_us)
                self.mutual.note_request(outage, address)

    def _should_join_reply(self, role: Role, request: Request) -> bool:
        """After a heal, several repeaters answer the root's hashes, so more polls carry data."""
        return (
            role.is_downlink
            and request.heads is not None
            and self._state.is_core
            and self.requester.message_needs.is_mismatch_shared
            and self._state.context.rng.random() < JOIN_PROBABILITY
        )

    def _receive_request(
        self, frame: Frame, request: Request, sender: Neighbour, now_us: int
    ) -> None:
        state, role = self._state, frame.header.role
        is_addressed = request.server == state.context.address
        if role is Role.PASS and frame.header.route is not None:
            sender = state.neighbours.table.get(frame.header.route.root, sender)
        if role.is_downlink and request.intervals:  # The root answers an outage.
            self.outage.note_answer(now_us)
            return
        if state.can_collect and not sender.is_repeater:
            self._note_absence(request, sender.address, now_us)
        if role is Role.REPLY and sender.margin_db >= NEAR_MARGIN_DB:
            self.requester.note_near_request(request, sender.address, now_us)
        if len(request.addresses) >= NEEDY_ADDRESS_COUNT or (request.heads and role is Role.REPLY):
            sender.failure_count = max(sender.failure_count, NEEDY_FAILURE_COUNT)
        elif is_addressed:
            sender.failure_count = 0
        if not (is_addressed or self._should_join_reply(role, request)):
            return
        target = self.reply_target
        if target is None or not state.replies or sender.margin_db < target.margin_db:
            self.reply_target = sender
        self._server.answer_request(request, sender.address, role, now_us)
        if self.reply_listener is not None and state.replies.items:
            self.reply_listener(now_us)
        if request.is_mutual or (state.router.is_root and request.intervals):
            self.mutual.note_request(request, sender.address)
