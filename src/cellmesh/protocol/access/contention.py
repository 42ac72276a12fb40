"""Carrier sense with backoff: for small or deep meshes, and wherever rounds do not reach.

Radios cannot sense most of the load that their repeater suffers, so two rules keep the channel
stable. The sequencer measures the load and sets the owners' report delay from it. And background
traffic is clocked by blocks: when congestion stops the blocks, it stops too.
"""

from collections.abc import Callable
from typing import NamedTuple

from cellmesh.protocol.access.conductor import Conductor
from cellmesh.protocol.access.flooding import BlockFlooding, estimate_airtime_us
from cellmesh.protocol.access.transmitter import Transmitter
from cellmesh.protocol.access.turns import Turns
from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.pace import CONTENTION_BLOCK_INTERVAL_US
from cellmesh.protocol.replication.replicator import MAX_BLOCK_SIZE_BYTES, Replicator
from cellmesh.protocol.wire.frames import MAX_FRAME_SIZE_BYTES, BlockFrame, BlockRole, Entry

# Each sense misses a busy channel with a probability near 0.1, so several are needed.
SENSE_COUNT = 3
BUSY_BACKOFF_FACTOR = 1.25
IDLE_BACKOFF_FACTOR = 0.5
RATIONED_WINDOW_S = 0.8
# A repeater hears so many radios that it may never sense an idle channel. After this long, blocks
# and replies go out regardless; most receivers capture them.
MAX_DEFERRAL_US = 3 * SECOND_US
MIN_ROW_BLOCK_INTERVAL_US = 4 * SECOND_US
# A reader that missed a block with a message learns of it from the next one.
FOLLOW_UP_INTERVAL_US = 3 * SECOND_US
PROBE_DELAY_US = CONTENTION_BLOCK_INTERVAL_US + 2 * SECOND_US
MIN_REPORT_MARGIN_DB = 4
OWNERS_PER_BACKOFF_SECOND = 10
LOAD_SAMPLE_INTERVAL_S = 0.4
TARGET_LOAD = 0.62  # The share of time that the channel is busy at the sequencer.
RATION_LOAD = 0.7  # The airtime share that all radios in range have for requests and rows.
RATION_BURST_US = 5 * SECOND_US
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
        self._ration_us = DISTANT_PAST_US  # When the ration would be whole again.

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
                now_us < job.due_us + MAX_DEFERRAL_US for job in self._replicator.server.jobs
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
            is_after_silence = now_us > self._block_arrival_us + PROBE_DELAY_US
            self._block_arrival_us = now_us
            crowd_s = self._get_crowd_s()
            spread_s = 0.5 if frame.role is BlockRole.REPLY else crowd_s / 3
            self._request_hold_us = now_us + self._context.draw_delay_us(0.6, 0.6 + spread_s)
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
        reply_us = min((job.due_us for job in replicator.server.jobs), default=NEVER_US)
        reply = Activity(reply_us, 0.5, self._build_reply)
        if replicator.sequencer.is_active:
            return [Activity(self._get_block_due_us(), 0.15, self._build_block), reply]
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
            offer_us = max(offer_us, self._background_hold_us, self._get_ration_us())
            if max(offer_us, now_us) > log.newest_arrival_us + PROBE_DELAY_US:
                offer_us = NEVER_US
        offer_us = max(offer_us, self._rationed_backoff_end_us)
        request_us = max(self._get_request_due_us(), self._get_ration_us())
        return [
            Activity(state.custody.get_entry_due_us(), 0.4, self._build_offer),
            reply,
            takeover,
            Activity(report_turn_us, 0.5, self._build_offer, sense_count=1),
            Activity(request_turn_us, 0.5, self._build_request, sense_count=1),
            Activity(request_us, RATIONED_WINDOW_S, self._build_request, is_rationed=True),
            Activity(offer_us, RATIONED_WINDOW_S, self._build_offer, is_rationed=True),
        ]

    def _get_ration_share(self) -> float:
        """Return the share of airtime that this node may spend on requests and rows."""
        if self._context.is_repeater:
            return RATION_LOAD / max(2, self._state.neighbours.repeater_count)
        return RATION_LOAD / max(4, len(self._state.neighbours.table))

    def _get_ration_us(self) -> int:
        ration_us = self._ration_us - int(RATION_BURST_US / self._get_ration_share())
        return max(ration_us, self._rationed_backoff_end_us)

    def _transmit(self, activity: Activity, now_us: int) -> bool:
        if not self._transmitter.transmit(activity.build_frame(now_us), now_us):
            return False
        if activity.is_rationed:
            refill_us = int((self._transmitter.idle_us - now_us) / self._get_ration_share())
            self._ration_us = max(self._ration_us, now_us) + refill_us
        return True

    def _get_block_due_us(self) -> int:
        state, last_us = self._state, self._replicator.sequencer.last_block_us
        # Relays need the channel for as long as the block took, several times over.
        relay_time_us = self._last_block_airtime_us * (2 + min(state.neighbours.repeater_count, 8))
        due_us = last_us + CONTENTION_BLOCK_INTERVAL_US - 3 * SECOND_US
        if self._is_follow_up_due:
            due_us = last_us + max(FOLLOW_UP_INTERVAL_US, relay_time_us)
        pacing_us = max(
            MIN_ROW_BLOCK_INTERVAL_US + state.publisher.overload_delay_us // 8,
            int(self._last_block_airtime_us / state.duty.duty_cycle),
        )
        if self._turns.is_enabled:
            pacing_us = max(
                pacing_us, self._turns.get_block_interval_us(self._last_block_airtime_us)
            )
            due_us = min(due_us, last_us + pacing_us)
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
        self._is_follow_up_due = not was_active or (
            self._state.publisher.overload_delay_us < MIN_DELAY_SCALE_US
            and any(isinstance(item, Entry) for item in items)
        )
        transmission = replicator.server.build_block_frame(
            log, log.newest_number, BlockRole.ORIGINAL, now_us
        )
        assert transmission is not None
        self._last_block_airtime_us = self._context.radio.airtime_us[len(transmission.payload)]
        self._flooding.schedule_repeat(log.newest_header.id, now_us + self._last_block_airtime_us)
        return transmission

    def _adapt_report_delay(self, interval_us: int) -> None:
        sequencer = self._replicator.sequencer
        own_airtime_us = self._transmitter.total_airtime_us - self._sampled_airtime_us
        own_share = min(1.0, own_airtime_us / max(interval_us, 1))
        others_share = sum(self._load_samples) / max(len(self._load_samples), 1)
        load = own_share + (1 - own_share) * others_share
        backlog_share = min(0.3, sequencer.unsent_size_bits / (8 * MAX_BLOCK_SIZE_BYTES) / 4)
        error = max(load - TARGET_LOAD, backlog_share or -1)
        scale_us = max(sequencer.report_delay_us, MIN_DELAY_SCALE_US)
        interval_s = min(interval_us, CONTENTION_BLOCK_INTERVAL_US) / SECOND_US
        sequencer.change_report_delay(int(scale_us * error * LOAD_GAIN_PER_S * interval_s))

    def _build_reply(self, now_us: int) -> Transmission | None:
        server = self._replicator.server
        job = min(server.jobs, key=lambda job: job.due_us)
        transmission = server.build_reply(job, now_us, MAX_FRAME_SIZE_BYTES)
        if transmission is not None:
            end_us = now_us + self._context.radio.airtime_us[len(transmission.payload)]
            self._flooding.note_job_done(job, end_us)
        return transmission

    def _build_offer(self, now_us: int) -> Transmission | None:
        state, uplink = self._state, self._replicator.uplink
        has_own_row = state.publisher.get_due_us() <= now_us
        gap_us = state.publisher.overload_delay_us // (16 if self._context.is_repeater else 6)
        self._background_hold_us = now_us + gap_us + self._context.draw_delay_us(1, 3)
        _, parent = state.neighbours.get_route(now_us)
        if (
            has_own_row
            and state.custody.get_due_us() > now_us
            and state.publisher.attempt_count < 2
            and not self._context.is_repeater
            and parent is not None
            and parent.rank == 0
            and state.neighbours.get_two_way_margin_db(parent) >= MIN_REPORT_MARGIN_DB
            and (report := uplink.build_report(now_us))
        ):
            return report
        return uplink.build_offer(now_us, MAX_FRAME_SIZE_BYTES, has_own_row=has_own_row)

    def _get_probe_us(self) -> int:
        log = self._state.follower.log
        return (
            NEVER_US
            if log is None
            else log.newest_arrival_us + PROBE_DELAY_US + self._probe_spread_us
        )

    def _get_request_due_us(self) -> int:
        requester = self._replicator.requester
        due_us = min(requester.get_need_us(), self._get_probe_us(), self._flooding.renewal_us)
        overheard_hold_us = requester.overheard_us + SECOND_US + self._probe_spread_us // 4
        return max(due_us, self._request_hold_us, overheard_hold_us)

    def _build_request(self, now_us: int) -> Transmission | None:
        requester = self._replicator.requester
        lessor = self._flooding.take_renewal()
        transmission = requester.build_request(
            now_us,
            is_next_block_due=self._get_probe_us() <= now_us,
            requests_lease=self._flooding.is_dependent,
            server=None if requester.failure_count else lessor,
        )
        backoff_s = (1 + self._get_crowd_s() / 6) * 1.3 ** min(requester.failure_count, 8)
        self._request_hold_us = now_us + self._context.draw_delay_us(backoff_s, 1.5 * backoff_s)
        return transmission
