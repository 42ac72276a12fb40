"""Routes the content of each accepted frame to the components that handle it."""

from alternatives.rooted.replication.control import Control
from alternatives.rooted.replication.intake import Intake
from alternatives.rooted.replication.liveness import LivenessTracker
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.relaying import Relaying
from alternatives.rooted.replication.repeats import drop_redundant_tasks
from alternatives.rooted.replication.round_repair import RoundRepair
from alternatives.rooted.replication.state import NodeState
from alternatives.rooted.wire.envelope import Frame
from alternatives.rooted.wire.frames import Content, Item, Notice


class Replicator:
    def __init__(self, state: NodeState) -> None:
        self.state = state
        self.intake = Intake(state)
        self.liveness = LivenessTracker(state)
        self.relaying = Relaying(state)
        self.control = Control(state, self.intake, self.relaying)
        self.repair = RoundRepair(state, self.intake)
        self.requester = self.repair.requester
        self._merged_content: Content | None = None

    def receive_content(self, frame: Frame, sender: Neighbour, sent_us: int, now_us: int) -> None:
        """`sent_us` is a lower bound of the time at which the content was built."""
        state, content = self.state, frame.content
        if frame.header.role.is_downlink:
            if content is self._merged_content:
                return
            self._merged_content = content if frame.is_on_time else None
        news = self.intake.merge_records(frame, sent_us, now_us)
        self.relaying.note_rows(frame, news, now_us)
        new_items: list[Item] = []
        for item in content.items:
            if is_new := self.intake.merge_item(item, frame.sender, now_us):
                new_items.append(item)
            if self.relaying.note_item(frame, item, is_new, now_us) and isinstance(item, Notice):
                self.control.answer_notice(item, now_us, sender)
        if self.intake.is_own_data_confirmed:
            self.intake.is_own_data_confirmed = False
            sender.failure_count = 0
        if content.items and state.backlog.items:
            self.relaying.release_acknowledged_entries(now_us)
        if state.schedule is not None:
            self.repair.note_frame(frame, sender, news, new_items, now_us)
            if content.liveness is not None:
                self.repair.note_liveness(frame, sender, sent_us, now_us)
        elif state.backlog:
            drop_redundant_tasks(state, now_us)
        self.liveness.note_frame(frame, sent_us, now_us)
        self.control.send_replies(now_us)
