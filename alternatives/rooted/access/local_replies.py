"""Frames for near neighbours in rounds: replies, and the schedule and news for a radio's children.

A child is a radio that hears no repeater, so no poll drowns what its parent sends.
"""

from alternatives.rooted.access.agenda import Agenda
from alternatives.rooted.access.exchange import get_power_reduction_db, get_reply_window
from alternatives.rooted.access.indirect_links import PARENT_MARGIN_DB, IndirectLinks
from alternatives.rooted.access.layout import GUARD_US, Layout
from alternatives.rooted.access.side_channel import SideChannel, Window
from alternatives.rooted.access.transmitter import Transmitter
from alternatives.rooted.context import DISTANT_PAST_US
from alternatives.rooted.mesh_size import is_large_mesh, is_small_mesh
from alternatives.rooted.replication.backlog import Priority, Task
from alternatives.rooted.replication.neighbours import Neighbour
from alternatives.rooted.replication.packing import Packer
from alternatives.rooted.replication.replicator import Replicator
from alternatives.rooted.wire.frames import (
    MAX_POWER_REDUCTION_DB,
    Entry,
    Header,
    Role,
    Schedule,
    Topic,
)
from alternatives.rooted.wire.header_codec import get_max_offset_us, trim_schedule

REACTION_S = 0.45
WINDOW_SPREAD_DB = 6
FIT_BONUS_DB = 10  # For a window that holds the whole reply.
DELAY_PENALTY_DB = 5  # For each frame's time that a reply of several frames leaves unused.
SLOT_PENALTY_DB = 4  # The interference in a slot is harder to predict than in a poll.
DROWNING_PROBABILITY = 0.3  # In other rounds, such a parent sends in the report slots.
TASK_SIZE_BYTES = 12  # Typical, of a complete record or an entry.
EMPTY_SIZE_BYTES = 20
LIVENESS_SIZE_BYTES = 40
MIN_LATER_SIZE_BYTES = 70  # A shorter window is not worth a further frame.
AMPLE_MARGIN_DB = 26  # Above most reports of radios of other crews.


def _is_text(task: Task) -> bool:
    return task.priority is not Priority.REPAIR


class LocalReplies:
    def __init__(self, replicator: Replicator, transmitter: Transmitter, agenda: Agenda) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._agenda = agenda
        self._round_us = 0
        self._round: tuple[Layout, Schedule] | None = None
        self.links = IndirectLinks(replicator.state)
        replicator.repair.reply_listener = self._hasten_reply
        self._window = Window(0, 0, 0)
        self._later_windows: list[Window] = []
        self._is_parent = False  # It sends the schedule in this round.
        self._offered_us = DISTANT_PAST_US  # The last round whose schedule it has sent.

    def begin_round(self, layout: Layout, schedule: Schedule, now_us: int) -> None:
        state, target = self._state, self._replicator.repair.reply_target
        self._is_parent = self.links.begin_round(schedule.period_us, now_us)
        if not self.links.has_children:
            self._drop_waiting_rows()
        self._round_us, self._round = layout.start_us, (layout, schedule)
        if schedule.has_exchange and not self._is_parent:
            self._agenda.plan_action(layout.reply_us, self._send_exchange_reply)
        repair = self._replicator.repair
        has_reply = bool(state.replies or repair.mutual.owed or repair.pending_liveness)
        if not (has_reply or self._is_parent) or state.duty.get_balance_us(now_us) < 0:
            return
        channel, reduction_db = SideChannel(state, layout, schedule), 0
        self._later_windows = []
        windows: list[Window] = []
        if self._is_parent:
            reduction_db = self.links.get_child_reduction_db(AMPLE_MARGIN_DB, 0)
            windows = self._list_parent_windows(channel, schedule, reduction_db)
        elif target is not None:
            reduction_db = state.neighbours.get_power_reduction_db(target, AMPLE_MARGIN_DB)
            windows = self._later_windows = self._list_reply_windows(channel, layout, target)
        if not (windows or self._is_parent or is_small_mesh(self._context.network)):
            # Only a message or a status is worth the reports that such a frame drowns.
            replies = state.replies
            replies.rows = {key: each for key, each in replies.rows.items() if _is_text(each)}
            repair.pending_liveness = None
            if not (replies.rows or any(isinstance(each, Entry) for each in replies.items)):
                return
        end_us = layout.get_slot_start_us(schedule.turn_count) - GUARD_US
        self._plan_frame(windows or [Window(layout.uplink_us, end_us, reduction_db)])

    def _list_parent_windows(
        self, channel: SideChannel, schedule: Schedule, reduction_db: int
    ) -> list[Window]:
        """A weak child is served at the cost of a poll, in a large mesh never of a repeat."""
        max_db = self.links.get_child_reduction_db(PARENT_MARGIN_DB, MAX_POWER_REDUCTION_DB)
        is_large, windows = is_large_mesh(self._context.network), []
        may_drown = not is_large or self._context.rng.random() < DROWNING_PROBABILITY
        for window, poll in zip(
            channel.list_parent_windows(reduction_db), schedule.polls, strict=True
        ):
            is_tolerated = window.power_reduction_db <= max_db
            window = window._replace(power_reduction_db=min(window.power_reduction_db, max_db))
            if is_tolerated or not is_large:
                self._later_windows.append(window)
            if is_tolerated or (may_drown and not (is_large and poll.is_repeat)):
                windows.append(window)
        return windows

    def _drop_waiting_rows(self) -> None:
        """A requester asks again after a round. A node that lacks a message must listen."""
        replies, lacks_messages = self._state.replies, self._replicator.requester.lacks_messages
        replies.rows = {
            address: task
            for address, task in replies.rows.items()
            if task.since_us > self._round_us and (_is_text(task) or not lacks_messages)
        }

    def _hasten_reply(self, now_us: int) -> None:
        """Supply entries in the round of the request, if a window is left."""
        state, target = self._state, self._replicator.repair.reply_target
        if self._round is None or target is None or self._is_parent or state.router.is_root:
            return
        layout, schedule = self._round
        from_us = max(self._transmitter.idle_us, now_us + self._context.scale_delay_us(REACTION_S))
        if from_us < layout.forward_us and state.duty.has_reserve(now_us):
            channel = SideChannel(state, layout, schedule)
            windows = channel.list_poll_windows(target) + channel.list_slot_windows(target)
            self._later_windows = [each for each in windows if each.start_us >= from_us]
            if self._later_windows:
                self._plan_frame(self._later_windows)

    def _list_reply_windows(
        self, channel: SideChannel, layout: Layout, target: Neighbour
    ) -> list[Window]:
        """The message slots are left for the next request, unless a repeater has no others."""
        message_us = layout.get_slot_start_us(layout.message_slot)
        return channel.list_poll_windows(target) + [
            each._replace(clearance_db=each.clearance_db - SLOT_PENALTY_DB)
            for each in channel.list_slot_windows(target)
            if each.end_us < message_us or target.is_repeater or self._state.can_collect
        ]

    def _plan_frame(self, windows: list[Window]) -> None:
        replies, airtime_us = self._state.replies, self._context.radio.airtime_us
        size_bytes = EMPTY_SIZE_BYTES + TASK_SIZE_BYTES * (len(replies.rows) + len(replies.items))
        size_bytes += LIVENESS_SIZE_BYTES * (self._replicator.repair.pending_liveness is not None)
        duration_us = airtime_us[min(size_bytes, len(airtime_us) - 1)]
        delay_penalty = DELAY_PENALTY_DB / airtime_us[-1] * (size_bytes >= len(airtime_us))
        spreads_db = {
            each.start_us: WINDOW_SPREAD_DB * self._context.rng.random() for each in windows
        }
        self._window = max(
            windows,
            key=lambda each: (
                each.clearance_db
                + FIT_BONUS_DB * min(1, (each.end_us - each.start_us) / duration_us)
                + spreads_db[each.start_us]
                - delay_penalty * (each.start_us - self._round_us)
            ),
        )
        self._agenda.plan_action(self._window.start_us, self._send_frame)

    def _send_exchange_reply(self, now_us: int) -> None:
        assert self._round is not None
        state, repair = self._state, self._replicator.repair
        has_reply = state.replies.items or any(map(_is_text, state.replies.rows.values()))
        if has_reply and repair.reply_target and state.duty.get_balance_us(now_us) > 0:
            reduction_db = get_power_reduction_db(state, repair.reply_target)
            self._transmit_reply(get_reply_window(self._round[0], reduction_db), now_us)

    def _send_frame(self, now_us: int) -> None:
        self._transmit_reply(self._window, now_us)

    def _transmit_reply(self, window: Window, now_us: int) -> None:
        state, mutual, radio = self._state, self._replicator.repair.mutual, self._context.radio
        assert self._round is not None
        header = Header(Role.REPLY, window.power_reduction_db)
        network, offset_us = self._context.network, now_us + radio.turnaround_us - self._round_us
        is_due = self._is_parent and self._offered_us != self._round_us
        if is_due and offset_us <= get_max_offset_us(network):
            self._offered_us = self._round_us
            state.router.choose_parent(now_us)
            schedule = self._round[1]._replace(start_offset_us=offset_us, tiers=())
            schedule = trim_schedule(network, schedule)
            header = header._replace(route=state.router.describe_route(now_us), schedule=schedule)
        size_bytes = radio.get_max_size_bytes(window.end_us - now_us)
        packer = Packer(state, state.replies, header, size_bytes, now_us)
        if (liveness := self._replicator.repair.take_liveness(now_us)) is not None:
            packer.add_fields(can_overflow=True, liveness=liveness)
        packer.add_items(lambda task: not task.send_count)
        if not self._is_parent:
            packer.add_rows(_is_text)
        packer.add_items(lambda task: True)
        request = mutual.build_request(packer.max_size_bytes - packer.size_bytes)
        if request is not None and packer.add_fields(can_overflow=True, request=request):
            mutual.owed = None
        packer.add_rows(lambda task: True)
        if packer.is_empty and state.replies:  # The largest content leaves no room for a schedule.
            packer.header = header._replace(schedule=None)
            packer.add_items(lambda task: True)
            packer.add_rows(lambda task: True)
        if header.route is not None:
            packer.add_digests([Topic.HEADS])
        elif packer.is_empty and packer.content.liveness is None:
            return
        self._transmitter.transmit(packer.seal_frame(lambda task: 0), now_us)
        self._plan_later_frame(now_us)

    def _plan_later_frame(self, now_us: int) -> None:
        state, idle_us = self._state, self._transmitter.idle_us
        least_us = (
            0 if state.replies.items else self._context.radio.airtime_us[MIN_LATER_SIZE_BYTES]
        )
        windows = [
            each
            for each in self._later_windows
            if each.start_us >= idle_us and each.end_us - each.start_us >= least_us
        ]
        has_content = state.replies.items or (state.replies.rows and not self._is_parent)
        if windows and has_content and state.duty.has_reserve(now_us):
            self._plan_frame(windows)
