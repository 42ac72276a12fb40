"""Routes the content of each accepted frame to the components that handle it."""

from cellmesh.protocol.cells.records import Form
from cellmesh.protocol.replication.backlog import Priority
from cellmesh.protocol.replication.control import Control
from cellmesh.protocol.replication.history import History
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.liveness import LivenessTracker
from cellmesh.protocol.replication.neighbours import Neighbour
from cellmesh.protocol.replication.relaying import Relaying
from cellmesh.protocol.replication.repeats import drop_redundant_tasks
from cellmesh.protocol.replication.requester import Requester
from cellmesh.protocol.replication.server import Server
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.envelope import Frame
from cellmesh.protocol.wire.frames import Content, Entry, Notice, Role

NEEDY_ADDRESS_COUNT = 20  # A neighbour that lacks so many rows is a poor server.
NEEDY_FAILURE_COUNT = 2
JOIN_PROBABILITY = 0.2
NEAR_MARGIN_DB = 40  # The reply to such a neighbour probably reaches this node too.


class Replicator:
    def __init__(self, state: NodeState) -> None:
        self.state = state
        self.intake = Intake(state)
        self.liveness = LivenessTracker(state)
        self.relaying = Relaying(state)
        self.control = Control(state, self.intake, self.relaying)
        self.history = History()
        self.requester = Requester(state, self.intake)
        self.server = Server(state, self.intake, self.history, self.requester.absence)
        self.reply_target: Neighbour | None = None  # The weakest neighbour that awaits a reply.
        self._root_us: int | None = None  # The last time at which it became the root of rounds.
        self._merged_content: Content | None = None

    def receive_content(self, frame: Frame, sender: Neighbour, sent_us: int, now_us: int) -> None:
        """`sent_us` is a lower bound of the time at which the content was built."""
        state, content, role = self.state, frame.content, frame.header.role
        if role.is_downlink:
            if content is self._merged_content:
                return
            self._merged_content = content if frame.is_on_time else None
        unresolved_count = len(self.intake.unresolved_us)
        news = self.intake.merge_records(frame, sent_us, now_us)
        self.relaying.note_rows(frame, news, now_us)
        if role.is_downlink and not state.router.is_root:
            self.requester.note_broadcast(content, now_us)
        elif news and state.schedule is not None and role is not Role.REPLY:
            self.requester.comparison.early_addresses.update(each.record.address for each in news)
        for record, is_urgent in news:
            if is_urgent:
                self.history.note_row(record.address, now_us)
        has_progress = (
            not role.is_downlink
            and role is not Role.GATHER
            and (len(self.intake.unresolved_us) < unresolved_count and bool(content.records))
        )
        if state.schedule is None and self.requester.attempt_count:
            has_progress |= (
                any(
                    each.record.form is Form.COMPLETE and each.record is not content.own_record
                    for each in news
                )
                and content.request is not None
            )
        for item in content.items:
            is_new = self.intake.merge_item(item, frame.sender, now_us)
            has_progress |= is_new and (not isinstance(item, Entry) or item.is_backfill)
            if (role.is_downlink or role is Role.REPLY) and isinstance(item, Entry):
                self.history.note_entry(item.id, now_us)
                if role.is_downlink:
                    state.digests.confirm_heads(item.id.sender)
            if self.relaying.note_item(frame, item, is_new, now_us) and isinstance(item, Notice):
                self.control.answer_notice(item, now_us, sender)
        if role is Role.REPLY and any(each.address == frame.sender for each in content.records):
            has_progress |= self.requester.absence.note_reply(frame.sender)
        has_progress |= role is Role.REPLY and bool(news) and frame.header.schedule is None
        if has_progress:  # Under carrier sense it may be the reply to another node.
            sender.failure_count = 0 if state.schedule else max(0, sender.failure_count - 1)
            self.requester.note_progress(now_us)
        if self.intake.is_own_data_confirmed:
            self.intake.is_own_data_confirmed = False
            sender.failure_count = 0
        if content.items and state.backlog.items:
            self.relaying.release_acknowledged_entries(now_us)
        if state.schedule is None and state.backlog:
            drop_redundant_tasks(state, now_us)
        self.liveness.note_frame(frame, sent_us, now_us)
        is_reference = sender is state.router.parent and (
            state.schedule is None or role is Role.REPLY
        )
        if (role.is_downlink or is_reference) and not state.router.is_root:
            self.requester.compare_digests(content.digests, now_us)
        if content.request is not None:
            self._receive_request(frame, sender, now_us)
        self.control.send_replies(now_us)
        if state.router.is_root and state.schedule and self._root_us != state.router.root_since_us:
            self._root_us = state.router.root_since_us
            self._queue_unannounced_data(now_us)

    def _queue_unannounced_data(self, now_us: int) -> None:
        """A new root has overheard rows and entries that its predecessor did not broadcast."""
        state = self.state
        for record in state.replica.known_records:
            row = record.row
            announcement = state.announcements.table.get(row.address)
            if record.is_shown and not (announcement and announcement.session_id == row.session_id):
                state.backlog.add_row(
                    row.address, Form.COMPLETE, Priority.NORMAL, now_us, now_us, 1
                )
        for sender in self.requester.comparison.ahead_counts:
            self.requester.comparison.offer_last_entry(sender, now_us)

    def _should_join_reply(self, frame: Frame) -> bool:
        """After a heal, several repeaters answer the root's hashes, so more polls carry data."""
        state, request = self.state, frame.content.request
        return bool(
            frame.header.role.is_downlink
            and request
            and request.summaries
            and state.is_core
            and self.requester.is_mismatch_shared
            and state.context.rng.random() < JOIN_PROBABILITY
        )

    def _receive_request(self, frame: Frame, sender: Neighbour, now_us: int) -> None:
        state, request = self.state, frame.content.request
        assert request is not None
        if frame.header.role is Role.PASS and frame.header.route is not None:
            sender = state.neighbours.table.get(frame.header.route.root, sender)
        if frame.header.role is Role.REPLY and sender.margin_db >= NEAR_MARGIN_DB:
            self.requester.note_near_request(request, now_us)
        if len(request.addresses) >= NEEDY_ADDRESS_COUNT and state.schedule is not None:
            sender.failure_count = max(sender.failure_count, NEEDY_FAILURE_COUNT)
        elif request.server == state.context.address:
            sender.failure_count = 0
        if request.server != state.context.address and not self._should_join_reply(frame):
            parent = state.router.parent
            if state.schedule is None and parent and parent.address == request.server:
                self.requester.postpone_request(now_us)
            return
        target = self.reply_target
        if target is None or not state.replies or sender.margin_db < target.margin_db:
            self.reply_target = sender
        self.server.answer_request(request, sender.address, frame.header.role, now_us)
        if request.is_mutual:
            self.requester.mutual_request = request._replace(server=sender.address)
