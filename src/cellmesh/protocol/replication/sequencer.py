"""The sequencer's role: taking it, writing blocks, and handing it over.

The sequencer only orders and compresses what owners wrote. Any node may take the role, two at
once included; that costs airtime and never a wrong answer.
"""

from cellmesh.protocol.context import NEVER_US, SECOND_US
from cellmesh.protocol.provisioning import NodeKind
from cellmesh.protocol.replication.neighbours import REPEATER_BASE_SCORE, Neighbour
from cellmesh.protocol.replication.packing import (
    Packing,
    drop_finished_tasks,
    list_due_items,
    pack_background,
    pack_entries,
    pack_own_row,
)
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.batch_codec import BatchBuilder
from cellmesh.protocol.wire.bits import BitWriter, count_bytes
from cellmesh.protocol.wire.frame_codec import encode_block_header
from cellmesh.protocol.wire.frames import (
    BLOCK_NUMBER_BITS,
    LOG_ID_BITS,
    BlockHeader,
    BlockId,
)

LAST_BLOCK_NUMBER = (1 << BLOCK_NUMBER_BITS) - 1
WEIGHT_WINDOW_US = 300 * SECOND_US
DEPUTY_TIMEOUT_US = 300 * SECOND_US
MIN_DEPUTY_MARGIN_DB = 6
MIN_TERM_US = 150 * SECOND_US
MIN_PHASED_TERM_US = 600 * SECOND_US
HANDOVER_SCORE_ADVANTAGE = 4
POLLED_HANDOVER_ADVANTAGE = 7
OWN_ENTRY_RETRY_US = 10 * SECOND_US
MAX_REPORT_DELAY_US = 1500 * SECOND_US
INITIAL_DELAY_PER_OWNER_US = 1_500_000
UNLOADED_OWNER_COUNT = 20
# A large mesh's first blocks carry no rows, so that the nodes still booting need no repair.
BLANK_BLOCK_COUNT = 7
BLANK_OWNER_COUNT = 44
FORMING_UPTIME_US = 200 * SECOND_US
SHUTDOWN_REPEAT_DELAYS_US = (5 * SECOND_US, 25 * SECOND_US, 45 * SECOND_US)
LATE_SHARE_SMOOTHING = 0.08


class Sequencer:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self._served_us: dict[int, int] = {}  # When each owner was last heard from in this term.
        self._inherited_weight = 0
        self.term_start_us = 0
        self._jitter = self._context.rng.random()
        roster = self._context.network.roster
        self._repeater_count = sum(member.kind is NodeKind.REPEATER for member in roster.values())
        loaded_count = max(0, len(roster) - UNLOADED_OWNER_COUNT)
        self.report_delay_us = INITIAL_DELAY_PER_OWNER_US * loaded_count
        self._blank_block_count = BLANK_BLOCK_COUNT if len(roster) > BLANK_OWNER_COUNT else 0
        self._repeats: list[tuple[int, int]] = []  # (due time, address) of shutdown notices.
        self.late_share = 0.0  # Of the radios' frames, those that follow failed attempts.
        self.last_block_us = -NEVER_US
        self.unsent_size_bits = 0
        self.oversized_bytes = 0  # The largest record that needs most of a block and is unsent.

    @property
    def is_active(self) -> bool:
        log = self._state.follower.log
        return (
            self._state.is_sequencer
            and log is not None
            and not self._has_retired(log.newest_header)
        )

    def get_takeover_us(self) -> int:
        """Return when this node starts a log of its own if no new block arrives."""
        state, context = self._state, self._context
        log = state.follower.log
        if self.is_active or state.owner.row.is_ended:
            return NEVER_US
        crowd_s = len(context.network.roster) * (0.02 if context.is_repeater else 0.25)
        spread_us = int(self._jitter * (12 + crowd_s) * SECOND_US)
        if not context.is_repeater and self._repeater_count:
            spread_us += int((12 + crowd_s / 2) * SECOND_US)
        if log is None:
            return 14 * SECOND_US + spread_us
        header, interval_us = log.newest_header, state.pace.silence_unit_us
        is_radio_log = not state.directory.is_repeater(header.sequencer)
        if context.is_repeater and is_radio_log and log.is_blank and self._blank_block_count:
            # A radio, perhaps at the edge of this large mesh, booted first.
            return max(spread_us, self.last_block_us + 3 * interval_us)
        if not log.is_complete:
            return log.activity_us + 6 * interval_us + spread_us
        if header.deputy == context.address:
            timeout_us = interval_us * 5 // 2 if state.pace.is_polled else interval_us * 3
            if header.is_handover:  # Tables that are behind would fork the log.
                timeout_us = 0 if log.is_current or state.pace.is_polled else interval_us
                return log.newest_arrival_us + timeout_us
            return log.activity_us + timeout_us
        if not state.pace.is_polled:
            spread_us += min(header.report_delay_us // 10, 120 * SECOND_US)
        hop_allowance_us = min(state.neighbours.last_rank, 40) * SECOND_US // 2
        hop_allowance_us *= 3 if state.pace.is_routed else 1
        return log.activity_us + 3 * interval_us + hop_allowance_us + spread_us

    def note_owner(self, address: int, now_us: int) -> None:
        self._served_us[address] = now_us

    def note_attempt(self, is_late: bool) -> None:
        self.late_share += LATE_SHARE_SMOOTHING * (is_late - self.late_share)

    def write_block(self, now_us: int, max_size_bytes: int) -> BitWriter:
        """Encode the next block. A node that is not the sequencer starts a new log with it."""
        state = self._state
        block_id, parent = self._choose_block_id(now_us)
        is_continued = block_id.number > 0 or parent is not None
        if not is_continued:
            state.follower.log = None
        state.own_log_id = block_id.log_id
        deputy = self._choose_deputy(now_us)
        is_handover = deputy is not None and self._should_hand_over(deputy, now_us)
        log = state.follower.log
        is_forming = self._is_forming(now_us)
        is_early = block_id.number <= self._blank_block_count or is_forming
        is_blank = log is None or (is_early and log.is_blank)
        header = BlockHeader(
            block_id,
            parent,
            self._context.address,
            0 if is_forming else self._compute_weight(now_us),
            None if deputy is None else deputy.address,
            is_handover,
            self._should_request_echo(now_us),
            is_blank,
            self.report_delay_us,
        )
        writer = encode_block_header(header)
        builder = BatchBuilder(self._context.network, 8 * max_size_bytes - writer.size_bits)
        if block_id.number > 0:
            has_rows = not is_blank or block_id.number == self._blank_block_count
            self._fill_batch(builder, has_rows and not is_forming, now_us)
        writer.append_writer(builder.encode())
        self.last_block_us = now_us
        return writer

    def change_report_delay(self, step_us: int) -> None:
        self.report_delay_us = min(max(self.report_delay_us + step_us, 0), MAX_REPORT_DELAY_US)

    def _fill_batch(self, builder: BatchBuilder, has_rows: bool, now_us: int) -> None:
        state = self._state
        drop_finished_tasks(state, now_us)
        packing = Packing()
        for task in (*state.custody.rows.values(), *state.custody.items.values()):
            if not task.is_own:
                task.due_us = min(task.due_us, now_us)
        pack_entries(state, builder, packing, list_due_items(state, now_us, is_urgent_kind=True))
        if has_rows and state.publisher.get_due_us() <= now_us:
            pack_own_row(state, builder, packing, now_us)
        if has_rows:
            self._repeat_shutdowns(builder, now_us)
            pack_background(state, builder, packing, now_us, now_us)
        for address, _ in packing.row_tasks:
            if (row := state.replica.get_row(address)) is not None and row.is_ended:
                self._repeats += [
                    (now_us + delay_us, address) for delay_us in SHUTDOWN_REPEAT_DELAYS_US
                ]
        for _, task in packing.item_tasks:
            task.attempt_count += 1
            task.due_us = now_us + OWN_ENTRY_RETRY_US * min(task.attempt_count, 6)
        self.unsent_size_bits = builder.refused_size_bits
        self.oversized_bytes = count_bytes(builder.oversized_bits)

    def _repeat_shutdowns(self, builder: BatchBuilder, now_us: int) -> None:
        """Readers that miss one block may take longer to repair it than a notice may take."""
        for address in sorted({address for due_us, address in self._repeats if due_us <= now_us}):
            aged_row = self._state.get_aged_row(address, now_us)
            if (
                aged_row is not None
                and aged_row.row.is_ended
                and address not in self._state.custody.rows
            ):
                builder.add_row(aged_row, None)
        self._repeats = [repeat for repeat in self._repeats if repeat[0] > now_us]

    def _is_forming(self, now_us: int) -> bool:
        """A deep mesh starts several logs at boot. Without rows, they merge at no cost."""
        if not self._blank_block_count or now_us > FORMING_UPTIME_US:
            return False
        state = self._state
        return state.pace.is_routed or (
            state.pace.is_polled and 3 * state.neighbours.repeater_count < self._repeater_count
        )

    def _has_retired(self, header: BlockHeader) -> bool:
        return header.is_handover and header.deputy != self._context.address

    def _choose_block_id(self, now_us: int) -> tuple[BlockId, BlockId | None]:
        log = self._state.follower.log
        if log is not None and self.is_active and log.newest_number < LAST_BLOCK_NUMBER:
            return BlockId(log.log_id, log.newest_number + 1), None
        parent = None
        if log is not None and log.is_complete and log.position is not None and log.position >= 0:
            parent = BlockId(log.log_id, log.position)
        if not self.is_active:
            is_appointed = log is not None and log.newest_header.is_handover
            is_appointed &= log is not None and log.newest_header.deputy == self._context.address
            self._inherited_weight = log.newest_header.weight if log and is_appointed else 0
            self._served_us = {}
            self.term_start_us = now_us
            self._jitter = self._context.rng.random()
            if log is not None:
                self.report_delay_us = log.newest_header.report_delay_us
        return BlockId(self._context.rng.getrandbits(LOG_ID_BITS), 0), parent

    def _compute_weight(self, now_us: int) -> int:
        self._served_us = {
            address: served_us
            for address, served_us in self._served_us.items()
            if now_us - served_us < WEIGHT_WINDOW_US
        }
        is_new_term = now_us - self.term_start_us < WEIGHT_WINDOW_US
        return max(len(self._served_us).bit_length(), self._inherited_weight * is_new_term)

    def _choose_deputy(self, now_us: int) -> Neighbour | None:
        neighbours, replica = self._state.neighbours, self._state.replica
        return max(
            (
                neighbour
                for neighbour in neighbours.table.values()
                if neighbour.score
                and now_us - neighbour.heard_us < DEPUTY_TIMEOUT_US
                and neighbours.get_two_way_margin_db(neighbour) >= MIN_DEPUTY_MARGIN_DB
                and replica.is_alive(neighbour.address)
            ),
            key=lambda neighbour: neighbour.score,
            default=None,
        )

    def _should_hand_over(self, deputy: Neighbour, now_us: int) -> bool:
        state = self._state
        if state.owner.row.is_ended:
            return not state.is_row_unlogged(state.owner.row)
        if deputy.heard_us < self.term_start_us:
            return False  # It may be the sequencer whose silence started this term.
        score = state.neighbours.compute_score()
        if score < REPEATER_BASE_SCORE <= deputy.score:
            return True
        min_term_us = MIN_PHASED_TERM_US if state.pace.is_phased else MIN_TERM_US
        if now_us - self.term_start_us < min_term_us or now_us - deputy.heard_us > 60 * SECOND_US:
            return False
        if state.pace.is_polled:
            # A new sequencer has to learn every collector again, so only a clear gain counts.
            return deputy.score >= score + POLLED_HANDOVER_ADVANTAGE
        is_peer = deputy.is_repeater == self._context.is_repeater
        is_spent = is_peer and not state.duty.has_reserve(now_us)
        if state.pace.is_routed:  # A new root means a new tree, so hand over late.
            is_spent &= state.duty.get_balance_us(now_us) < 0
        return is_spent or deputy.score >= score + HANDOVER_SCORE_ADVANTAGE * (
            3 if state.pace.is_large_tree and self._context.is_repeater else 1
        )

    def _should_request_echo(self, now_us: int) -> bool:
        state = self._state
        is_logged_or_due = (
            not state.is_row_unlogged(state.owner.row) or state.publisher.get_due_us() <= now_us
        )
        return not state.owner.is_acknowledged and is_logged_or_due
