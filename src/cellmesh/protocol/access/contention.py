"""Carrier sense with backoff: for small or deep meshes, and wherever rounds do not reach.

Records climb a routing tree (`replication.forwarding`) and blocks descend it (`access.tree`).
Nodes cannot sense most of the load that their receiver suffers, so three rules keep the channel
stable. The sequencer sets the owners' report delay from the load and the roster's size. Each node
has rations of airtime (`access.budget`). And background traffic is clocked by blocks: when
congestion stops the blocks, it stops too. See journal/deep-meshes.md.
"""

from collections.abc import Callable
from typing import NamedTuple

from cellmesh.protocol.access.budget import QuietPeriods, Ration
from cellmesh.protocol.access.conductor import Conductor
from cellmesh.protocol.access.flooding import BlockFlooding, estimate_airtime_us
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.access.tree import TreeRelay
from cellmesh.protocol.access.turns import Turns
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.pace import CONTENTION_BLOCK_INTERVAL_US, SMALL_ROSTER_SIZE
from cellmesh.protocol.replication.packing import list_due_items
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES, Replicator
from cellmesh.protocol.replication.sequencer import FORMING_UPTIME_US
from cellmesh.protocol.replication.server import Job
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockFrame, BlockRole, Entry

# Each sense misses a busy channel with a probability near 0.1, so several are needed.
SENSE_COUNT = 3
BUSY_BACKOFF_FACTOR = 1.25
IDLE_BACKOFF_FACTOR = 0.5
RATIONED_WINDOW_S = 0.8
# A repeater hears so many radios that it may never sense an idle channel. After this long, blocks
# and replies go out regardless; most receivers capture them.
MAX_DEFERRAL_US = 3 * SECOND_US
# A reader that missed a block with a message learns of it from the next one.
FOLLOW_UP_INTERVAL_US = 3 * SECOND_US
MAX_FOLLOW_UP_DELAY_US = 90 * SECOND_US  # A mesh with a longer report delay cannot afford that.
SILENCE_US = CONTENTION_BLOCK_INTERVAL_US + 2 * SECOND_US
REPLY_SIZE_BYTES = 160
STREAM_TIMEOUT_US = 7 * SECOND_US
OWNERS_PER_BACKOFF_SECOND = 10
LOAD_SAMPLE_INTERVAL_S = 0.4
TARGET_LOAD = 0.5  # The share of time that the channel is busy at the sequencer.
TARGET_LOAD_WITH_TURNS = 0.65
MIN_DELAY_PER_OWNER_US = 1_500_000
ADVERTISEMENT_INTERVAL_US = 110 * SECOND_US
REPLY_MARGIN_DB = 30
MAX_POWER_REDUCTION_DB = 30
OFFER_SIZE_BYTES = 120
LARGE_TREE_OFFER_SIZE_BYTES = 70
SMALL_MESH_RATION_LOAD = 0.7
RELAY_RATION_SHARE = 0.04
FORWARD_SHARE = 0.1
BACKPRESSURE_US = 24 * SECOND_US
MAX_BACKPRESSURE_US = 100 * SECOND_US
BEHIND_OFFER_INTERVAL_US = 120 * SECOND_US
BEHIND_FORWARD_INTERVAL_US = 30 * SECOND_US
FORWARDS_PER_BLOCK = 3
LEAF_REQUEST_BACKOFF_S = 6
MAX_REQUEST_BACKOFF_S = 10
FIRST_ATTEMPT_DISCOUNT = 3
MIN_LARGE_TREE_DELAY_US = 40 * SECOND_US
REPLY_SHARE = 0.1
MIN_CROWD_SIZE = 25
RATION_LOAD = 0.3  # The airtime share that all radios in range have for requests and rows.
RATION_BURST_US = 1_200_000
RETRY_LOAD = 0.2  # The airtime share that a small mesh has for offering messages again.
RETRY_BURST_US = 1_500_000
LOAD_GAIN_PER_S = 0.04
MIN_DELAY_SCALE_US = 20 * SECOND_US


class Activity(NamedTuple):
    due_us: int
    window_s: float  # The longest backoff after a busy channel.
    build_frame: Callable[[int], Transmission | None]
    is_rationed: bool = False
    sense_count: int = SENSE_COUNT


class ContentionAccess:
    def __init__(
        self,
        replicator: Replicator,
        transmitter: Transmitter,
        flooding: BlockFlooding,
        conductor: Conductor,
    ) -> None:
        self._replicator = replicator
        self._state = replicator.state
        self._context = replicator.state.context
        self._transmitter = transmitter
        self._flooding = flooding
        self._conductor = conductor
        self.tree = TreeRelay(replicator)
        self._advertised_us = DISTANT_PAST_US
        self._turns = Turns(self._context)
        self._backoff_end_us = 0
        self._is_backing_off = False
        self._rationed_backoff_end_us = 0
        self._backoff_scale = 1.0
        self._remaining_sense_count = 0
        self._is_follow_up_due = False
        self._last_block_airtime_us = 0
        self._request_hold_us = 0
        self._probe_spread_us = 0
        self._background_hold_us = 0
        self._block_arrival_us = DISTANT_PAST_US
        self._load_sample_us = 0
        self._is_sampling = False
        self._load_samples: list[bool] = []
        self._sampled_airtime_us = 0
        self._ration = Ration(
            RATION_BURST_US * (4 if len(self._context.network.roster) <= SMALL_ROSTER_SIZE else 1)
        )
        self._forward_ration = Ration(2 * RATION_BURST_US)
        self._reply_ration = Ration(4 * RATION_BURST_US)
        self._retry_ration = Ration(RETRY_BURST_US)
        self._forward_credit = 0
        self._sent_us = 0
        self._offered_us = DISTANT_PAST_US
        self._quiet = QuietPeriods()

    @property
    def is_sensing(self) -> bool:
        return self._is_sampling or self._remaining_sense_count > 0

    def get_deadline_us(self, now_us: int) -> int:
        if self.is_sensing:
            return NEVER_US
        due_us = max(
            min(each.due_us for each in self._list_activities(now_us)), self._backoff_end_us
        )
        if self._state.is_sequencer:
            due_us = min(due_us, self._load_sample_us)
        return max(due_us, self._transmitter.idle_us)

    def handle_timer(self, now_us: int) -> None:
        self._replicator.server.drop_expired_jobs(now_us)
        if self.get_deadline_us(now_us) <= now_us:
            self._start_contention(now_us)

    def _start_contention(self, now_us: int) -> None:
        activities = [each for each in self._list_activities(now_us) if each.due_us <= now_us]
        if not activities or now_us < self._backoff_end_us:
            self._is_sampling = self._context.effects.sense_carrier = True
        elif all(each.is_rationed for each in activities) and not self._is_backing_off:
            self._back_off(activities, now_us)  # One frame can make many nodes due at once.
        else:
            self._remaining_sense_count = min(each.sense_count for each in activities)
            self._context.effects.sense_carrier = True

    def _back_off(self, activities: list[Activity], now_us: int) -> None:
        """Rationed frames back off separately, so that they never hold up a message."""
        if windows_s := [each.window_s for each in activities if each.is_rationed]:
            self._is_backing_off = True
            window_s = min(windows_s) * self._backoff_scale
            self._rationed_backoff_end_us = now_us + self._context.draw_delay_us(0.02, window_s)
        if windows_s := [each.window_s for each in activities if not each.is_rationed]:
            window_s = min(windows_s)
            self._backoff_end_us = now_us + self._context.draw_delay_us(window_s / 8, window_s)

    def _adapt_backoff(self, is_busy: bool) -> None:
        """The windows settle where about 3 senses in 4 find the channel busy."""
        scale = self._backoff_scale * (BUSY_BACKOFF_FACTOR if is_busy else IDLE_BACKOFF_FACTOR)
        limit = 3 if self._context.is_repeater else 2 + len(self._state.neighbours.table) / 2
        self._backoff_scale = min(max(scale, 1.0), limit)

    def handle_carrier_sense(self, now_us: int, is_busy: bool) -> None:
        if self._is_sampling:
            self._is_sampling = False
            self._load_samples.append(is_busy)
            self._load_sample_us = now_us + self._context.draw_delay_us(
                0, 2 * LOAD_SAMPLE_INTERVAL_S
            )
            return
        activities = [each for each in self._list_activities(now_us) if each.due_us <= now_us]
        if self._replicator.sequencer.is_active:
            is_busy &= now_us < self._get_block_due_us() + MAX_DEFERRAL_US
        if self._context.is_repeater and not self._state.pace.is_phased:
            is_busy &= all(
                now_us < job.due_us + MAX_DEFERRAL_US or job.role is BlockRole.REPLY
                for job in self._replicator.server.jobs
            )
        if self._state.pace.is_polled:
            activities = []
        self._remaining_sense_count -= 1
        if not is_busy and activities and self._remaining_sense_count:
            self._context.effects.sense_carrier = True
            return
        self._remaining_sense_count = 0
        self._is_backing_off = False
        if any(each.is_rationed for each in activities):
            self._adapt_backoff(is_busy)
        if is_busy or not activities:
            self._back_off(activities, now_us)
        elif any(self._transmit(each, now_us) for each in activities):
            pause_us = self._context.draw_delay_us(0.1, 0.8)
            self._backoff_end_us = self._transmitter.idle_us + pause_us
        else:
            self._backoff_end_us = now_us + self._context.draw_delay_us(0.5, 1.5)

    def note_block_frame(self, frame: BlockFrame, sender: int, is_new: bool, now_us: int) -> None:
        if is_new:
            if frame.role is not BlockRole.REPLY:
                airtime_us = estimate_airtime_us(self._context.radio, frame)
                self._turns.note_block_frame(frame, airtime_us, now_us)
                if self._state.pace.is_large_tree:
                    interval_us = self._state.pace.row_interval_us
                    self._quiet.note_block(
                        airtime_us, interval_us, self._context.rng.random(), now_us
                    )
            self._forward_credit = FORWARDS_PER_BLOCK
            if self._state.pace.is_large_tree and frame.block.header.is_blank:
                self._state.publisher.restart_first_report(now_us)
            silence_us = SILENCE_US * (3 if self._state.pace.is_large_tree else 1)
            is_after_silence = now_us > self._block_arrival_us + silence_us
            self._block_arrival_us = now_us
            crowd_s = self._get_crowd_s()
            spread_s = 0.5 if frame.role is BlockRole.REPLY else crowd_s / 3
            hold_us = now_us + self._context.draw_delay_us(0.6, 0.6 + spread_s)
            is_failing = self._replicator.requester.failure_count > 1 or (
                self._state.pace.is_large_tree and self._replicator.requester.is_awaiting
            )
            self._request_hold_us = max(hold_us, self._request_hold_us * is_failing)
            self._probe_spread_us = self._context.draw_delay_us(0, 2 * crowd_s)
            if is_after_silence:  # Spread the frames that waited for a block.
                hold_us = now_us + self._context.draw_delay_us(0.5, 1.5 + crowd_s)
                self._background_hold_us = max(self._background_hold_us, hold_us)

    def _get_crowd_s(self) -> float:
        """Return a backoff window for a frame that many neighbours may send at once."""
        neighbours = self._state.neighbours
        if self._context.is_repeater:
            return 1 + neighbours.repeater_count / 8
        roster_size = len(self._context.network.roster)
        return 1.5 + max(len(neighbours.table) / 8, roster_size / OWNERS_PER_BACKOFF_SECOND)

    def _list_activities(self, now_us: int) -> list[Activity]:
        """Return what the node may transmit, in order of priority."""
        state, replicator, log = self._state, self._replicator, self._state.follower.log
        reply_us = min(
            (self._get_job_us(job, now_us) for job in replicator.server.jobs), default=NEVER_US
        )
        reply = Activity(reply_us, 0.5, self._build_reply)
        uplink = replicator.uplink
        confirmation = Activity(uplink.forwarding.confirmation_us, 0.15, uplink.build_confirmation)
        if replicator.sequencer.is_active:
            return [
                Activity(self._get_block_due_us(), 0.15, self._build_block),
                confirmation,
                reply,
            ]
        takeover = Activity(replicator.sequencer.get_takeover_us(), 0.5, self._build_block)
        if log is None:
            return [takeover]
        row_us, report_turn_us = state.publisher.get_due_us(), NEVER_US
        request_turn_us = NEVER_US
        if self._turns.is_enabled and not self._context.is_repeater:
            request_turn_us = self._turns.get_turn_us(replicator.requester.get_need_us(), now_us)
            if state.publisher.can_use_report:
                report_turn_us = self._turns.get_turn_us(row_us, now_us)
            if state.publisher.attempt_count < 2 and state.publisher.can_use_report:
                row_us = self._turns.get_overdue_us(row_us)
        offer_us = min(state.custody.get_due_us(), row_us)
        if not state.owner.row.is_ended:
            offer_us = max(offer_us, self._background_hold_us, self._ration.available_us)
            if max(offer_us, now_us) > log.newest_arrival_us + 2 * state.pace.block_interval_us:
                offer_us = NEVER_US
        request_us = max(self._get_request_due_us(now_us), self._ration.available_us)
        forward_us = max(uplink.forwarding.get_forward_us(), self._forward_ration.available_us)
        if state.pace.is_large_tree:
            # Blocks clock the uplink, which otherwise drowns the very blocks that confirm it.
            end_us = log.newest_arrival_us + state.pace.block_interval_us
            is_starting = now_us < FORMING_UPTIME_US and log.newest_header.is_blank
            request_us, offer_us, forward_us = self._apply_backpressure(
                request_us, offer_us, forward_us, now_us
            )
            if not self.tree.is_relay(now_us) and max(request_us, now_us) > end_us:
                request_us = max(request_us, self._get_probe_us(now_us))
            if not log.is_current and not state.owner.row.is_ended:
                # It would not see its row in the log, and would send it again and again.
                offer_us = max(offer_us, self._offered_us + BEHIND_OFFER_INTERVAL_US)
            elif self.tree.is_relay(now_us):
                offer_us = max(offer_us, self._offered_us + state.pace.row_interval_us)
            # A relay repairs its own log first, because its whole subtree waits for that.
            is_behind = (
                not log.is_current and now_us < self._offered_us + BEHIND_FORWARD_INTERVAL_US
            )
            if is_behind or self._forward_credit <= 0 or max(forward_us, now_us) > end_us:
                forward_us = NEVER_US
            if not state.owner.row.is_ended and (is_starting or max(offer_us, now_us) > end_us):
                offer_us = NEVER_US
        offer_us, request_us = (
            self._quiet.defer_frame(max(due_us, self._rationed_backoff_end_us), now_us)
            for due_us in (offer_us, request_us)
        )
        forward_us = self._quiet.defer_frame(forward_us, now_us, is_spread=False)
        message_us = min(
            state.custody.get_new_entry_due_us(),
            max(state.custody.get_entry_due_us(), self._retry_ration.available_us),
        )
        return [
            confirmation,
            Activity(message_us, 0.4, self._build_message_offer),
            reply,
            Activity(forward_us, 0.6, self._build_forward),
            takeover,
            Activity(report_turn_us, 0.5, self._build_offer, sense_count=1),
            Activity(request_turn_us, 0.5, self._build_request, sense_count=1),
            Activity(request_us, RATIONED_WINDOW_S, self._build_request, is_rationed=True),
            Activity(offer_us, RATIONED_WINDOW_S, self._build_offer, is_rationed=True),
        ]

    def _apply_backpressure(
        self, request_us: int, offer_us: int, forward_us: int, now_us: int
    ) -> tuple[int, int, int]:
        """Leave the channel to a parent that is heard to struggle with its own next hop."""
        _, parent = self._state.neighbours.get_route(now_us)
        if parent is None:
            return request_us, offer_us, forward_us
        hold_us = parent.struggling_us + BACKPRESSURE_US
        if self.tree.is_relay(now_us):
            hold_us -= BACKPRESSURE_US // 2
        hold_us = min(hold_us, self._sent_us + MAX_BACKPRESSURE_US)
        if self._state.owner.row.is_ended:
            return request_us, offer_us, forward_us
        return max(request_us, hold_us), max(offer_us, hold_us), max(forward_us, hold_us)

    def _get_ration_share(self, now_us: int) -> float:
        """Return the share of airtime that this node may spend on requests and its own row."""
        if self.tree.is_relay(now_us):
            return RELAY_RATION_SHARE
        # Those that it does not hear compete too.
        roster_size = len(self._context.network.roster)
        if roster_size <= SMALL_ROSTER_SIZE:
            return SMALL_MESH_RATION_LOAD / max(roster_size, 4)
        return RATION_LOAD / max(len(self._state.neighbours.table), MIN_CROWD_SIZE)

    def _transmit(self, activity: Activity, now_us: int) -> bool:
        if not self._transmitter.transmit(activity.build_frame(now_us), now_us):
            return False
        if activity.is_rationed:
            self._sent_us = now_us
            airtime_us = self._transmitter.idle_us - now_us
            if (
                not self._replicator.requester.failure_count
                and self._state.publisher.attempt_count <= 1
            ):
                airtime_us //= FIRST_ATTEMPT_DISCOUNT
            self._ration.charge_airtime(airtime_us, self._get_ration_share(now_us), now_us)
        return True

    def _build_message_offer(self, now_us: int) -> Transmission | None:
        if self._state.pace.is_large_tree:
            return self._replicator.uplink.build_offer(
                now_us, MAX_FRAME_SIZE_BYTES, has_own_row=False, has_background=False
            )
        due_items = list_due_items(self._state, now_us, is_urgent_kind=True)
        is_retry = any(task.attempt_count for _, task in due_items)
        transmission = self._build_offer(now_us)
        roster_size = len(self._context.network.roster)
        if transmission is not None and is_retry and roster_size <= SMALL_ROSTER_SIZE:
            # Unrationed retries of a backlog jam the blocks that would end them.
            airtime_us = self._context.radio.airtime_us[len(transmission.payload)]
            self._retry_ration.charge_airtime(airtime_us, RETRY_LOAD / max(roster_size, 4), now_us)
        return transmission

    def _build_forward(self, now_us: int) -> Transmission | None:
        if (transmission := self._build_offer(now_us)) is not None:
            self._forward_credit -= 1
            self._sent_us = now_us
            airtime_us = self._context.radio.airtime_us[len(transmission.payload)]
            share = FORWARD_SHARE / (1 if self._context.is_repeater else 3)
            self._forward_ration.charge_airtime(airtime_us, share, now_us)
        return transmission

    def _get_block_due_us(self) -> int:
        state, last_us = self._state, self._replicator.sequencer.last_block_us
        # Relays need the channel for as long as the block took, several times over.
        relay_time_us = self._last_block_airtime_us * (2 + min(state.neighbours.repeater_count, 8))
        due_us = last_us + state.pace.block_interval_us * 3 // 4
        if self._is_follow_up_due:
            due_us = last_us + max(FOLLOW_UP_INTERVAL_US, relay_time_us)
        pacing_us = max(
            state.pace.row_interval_us,
            int(self._last_block_airtime_us / state.duty.duty_cycle),
        )
        if self._turns.is_enabled:
            pacing_us = max(
                pacing_us, self._turns.get_block_interval_us(self._last_block_airtime_us)
            )
            due_us = min(due_us, last_us + pacing_us)
        elif state.pace.is_large_tree:
            due_us = (
                min(due_us, last_us + pacing_us) if self._is_follow_up_due else last_us + pacing_us
            )
        background_us = min(state.custody.get_due_us(), state.publisher.get_due_us())
        entry_us = max(state.custody.get_entry_due_us(), last_us + relay_time_us)
        return min(due_us, max(background_us, last_us + pacing_us), entry_us)

    def _build_block(self, now_us: int) -> Transmission | None:
        replicator, sequencer = self._replicator, self._replicator.sequencer
        was_active = sequencer.is_active
        if self._conductor.choose_mode(now_us):
            return self._conductor.build_polled_block(None, now_us)
        self._state.pace.set_schedule(None)
        if was_active:
            self._adapt_report_delay(now_us - sequencer.last_block_us)
        self._load_samples = []
        self._sampled_airtime_us = self._transmitter.total_airtime_us
        log = replicator.extend_log(now_us, MAX_BLOCK_SIZE_BYTES)
        items = log.get_block(log.newest_number).batch.items
        self._is_follow_up_due = not was_active or (any(isinstance(item, Entry) for item in items))
        transmission = replicator.server.build_block_frame(
            log, log.newest_number, BlockRole.ORIGINAL, now_us
        )
        assert transmission is not None
        self._last_block_airtime_us = self._context.radio.airtime_us[len(transmission.payload)]
        if self._state.pace.is_routed:
            airtime_us = self._last_block_airtime_us
            self.tree.schedule_repeat(log.newest_header.id, now_us + airtime_us, airtime_us)
            if self._is_follow_up_due:  # The block confirms the messages in it.
                replicator.uplink.forwarding.take_confirmation(now_us)
            self._is_follow_up_due &= self._state.publisher.report_delay_us < MAX_FOLLOW_UP_DELAY_US
        return transmission

    def _adapt_report_delay(self, interval_us: int) -> None:
        sequencer = self._replicator.sequencer
        own_airtime_us = self._transmitter.total_airtime_us - self._sampled_airtime_us
        own_share = min(1.0, own_airtime_us / max(interval_us, 1))
        others_share = sum(self._load_samples) / max(len(self._load_samples), 1)
        load = own_share + (1 - own_share) * others_share
        backlog_share = min(0.3, sequencer.unsent_size_bits / (8 * MAX_BLOCK_SIZE_BYTES) / 4)
        target_load = TARGET_LOAD_WITH_TURNS if self._turns.is_enabled else TARGET_LOAD
        error = max(load - target_load, backlog_share or -1)
        scale_us = max(sequencer.report_delay_us, MIN_DELAY_SCALE_US)
        interval_s = min(interval_us, CONTENTION_BLOCK_INTERVAL_US) / SECOND_US
        owner_count = len(self._context.network.roster) - SMALL_ROSTER_SIZE
        least_step_us = MIN_DELAY_PER_OWNER_US * owner_count - sequencer.report_delay_us
        least_step_us += MIN_LARGE_TREE_DELAY_US * (owner_count > 0)
        step_us = int(scale_us * error * LOAD_GAIN_PER_S * interval_s)
        sequencer.change_report_delay(max(step_us, least_step_us))

    def _get_job_us(self, job: Job, now_us: int) -> int:
        if job.role is not BlockRole.REPLY:
            return job.due_us
        due_us = max(job.due_us, self._reply_ration.available_us)
        return self._quiet.defer_frame(due_us, now_us, is_spread=False)

    def _build_reply(self, now_us: int) -> Transmission | None:
        server = self._replicator.server
        job = min(server.jobs, key=lambda job: self._get_job_us(job, now_us))
        reduction_db = min(max(int(job.margin_db) - REPLY_MARGIN_DB, 0), MAX_POWER_REDUCTION_DB)
        if self._state.is_sequencer or self.tree.is_relay(now_us):
            reduction_db = 0  # The other children may lack the same.
        transmission = server.build_reply(job, now_us, REPLY_SIZE_BYTES, reduction_db)
        if transmission is not None:
            airtime_us = self._context.radio.airtime_us[len(transmission.payload)]
            if job.role is BlockRole.REPLY and reduction_db < MAX_POWER_REDUCTION_DB // 2:
                is_hub = self._context.is_repeater or self._state.is_sequencer
                self._reply_ration.charge_airtime(
                    airtime_us, REPLY_SHARE / (1 if is_hub else 3), now_us
                )
            self.tree.note_job_done(job, now_us + airtime_us, airtime_us)
        return transmission

    def _build_offer(self, now_us: int) -> Transmission | None:
        state, uplink = self._state, self._replicator.uplink
        has_own_row = state.publisher.get_due_us() <= now_us
        self._offered_us = now_us
        self._background_hold_us = now_us + self._context.draw_delay_us(1, 3)
        if has_own_row and self._can_report(now_us) and (report := uplink.build_report(now_us)):
            return report
        self._advertised_us = now_us
        uplink.forwarding.release_held_tasks(now_us)
        size_bytes = LARGE_TREE_OFFER_SIZE_BYTES if state.pace.is_large_tree else OFFER_SIZE_BYTES
        return self._build_sized_offer(size_bytes, has_own_row, now_us)

    def _build_sized_offer(
        self, size_bytes: int, has_own_row: bool, now_us: int
    ) -> Transmission | None:
        """Long frames collide more. Only messages, or one large record, exceed `size_bytes`."""
        uplink = self._replicator.uplink
        size_bytes += sum(
            len(item.body or b"")
            for item, _ in list_due_items(self._state, now_us, is_urgent_kind=True)
            if isinstance(item, Entry)
        )
        return uplink.build_offer(
            now_us, min(size_bytes, MAX_FRAME_SIZE_BYTES), has_own_row=has_own_row
        ) or uplink.build_offer(now_us, MAX_FRAME_SIZE_BYTES, has_own_row=has_own_row)

    def _can_report(self, now_us: int) -> bool:
        """A report is shorter than an offer, but names no next hop and advertises no rank."""
        state = self._state
        _, parent = state.neighbours.get_route(now_us)
        is_advertised = now_us - self._advertised_us < ADVERTISEMENT_INTERVAL_US
        return (
            state.custody.get_due_us() > now_us
            and state.publisher.attempt_count < 2
            and not self._context.is_repeater
            and parent is not None
            and (parent.rank == 0 or parent.is_repeater)
            and (
                is_advertised
                or (parent.is_repeater and not state.neighbours.has_detour_nearby(now_us))
            )
        )

    def _get_probe_us(self, now_us: int) -> int:
        """Return when to ask for the next block. A relay asks first, for its whole subtree."""
        log, interval_us = self._state.follower.log, self._state.pace.block_interval_us
        if log is None:
            return NEVER_US
        if self.tree.is_relay(now_us):
            return log.newest_arrival_us + interval_us + self._probe_spread_us // 2
        if self._state.pace.is_large_tree and self.tree.get_lessor(now_us) is None:
            interval_us *= 2
        return log.newest_arrival_us + interval_us * 3 // 2 + self._probe_spread_us

    def _get_request_due_us(self, now_us: int) -> int:
        requester = self._replicator.requester
        due_us = min(requester.get_need_us(), self._get_probe_us(now_us), self.tree.renewal_us)
        overheard_hold_us = requester.overheard_us + 2 * SECOND_US + self._probe_spread_us // 4
        if not self._state.pace.is_large_tree:  # Its tables fit a frame or two: no stream follows.
            return max(due_us, self._request_hold_us, overheard_hold_us)
        stream_hold_us = requester.stream_us + STREAM_TIMEOUT_US
        if not self.tree.is_relay(now_us):  # The rest of another node's snapshot may follow.
            stream_hold_us = max(stream_hold_us, requester.snapshot_us + STREAM_TIMEOUT_US)
        return max(due_us, self._request_hold_us, overheard_hold_us, stream_hold_us)

    def _build_request(self, now_us: int) -> Transmission | None:
        requester, tree = self._replicator.requester, self.tree
        is_probe = self._get_probe_us(now_us) <= now_us
        lessor = tree.get_lessor(now_us) if is_probe or tree.renewal_us <= now_us else None
        if lessor is not None:
            tree.note_lease_request(lessor.address, now_us)
        elif tree.renewal_us <= now_us:
            tree.renewal_us = NEVER_US
        transmission = requester.build_request(
            now_us, is_next_block_due=is_probe, requests_lease=lessor is not None, server=lessor
        )
        backoff_s = (2 + self._get_crowd_s() / 6) * 1.4 ** min(requester.failure_count, 8)
        if self._state.pace.is_large_tree and not tree.is_relay(now_us):
            backoff_s = LEAF_REQUEST_BACKOFF_S * 2 ** min(requester.failure_count, 3)
        else:
            backoff_s = min(backoff_s, MAX_REQUEST_BACKOFF_S)
        self._request_hold_us = now_us + self._context.draw_delay_us(backoff_s, 1.5 * backoff_s)
        return transmission
