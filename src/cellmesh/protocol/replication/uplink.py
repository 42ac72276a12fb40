"""Moves rows and items toward the sequencer.

Whoever hears an offer from further out takes custody. The named next hop forwards at once; the
others wait, and stand down when they overhear the forward or see the log take it.
"""

from dataclasses import replace

from cellmesh.protocol.cells.rows import MIN_TICK_US, Row, RowDelta, apply_delta, compute_delta
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.effects import Transmission
from cellmesh.protocol.replication.custody import Task, is_urgent
from cellmesh.protocol.replication.forwarding import Forwarding
from cellmesh.protocol.replication.intake import Intake
from cellmesh.protocol.replication.neighbours import Neighbour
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
from cellmesh.protocol.wire.frame_codec import (
    BLOCK_ID_BITS,
    MAX_BACKLOG_SIZE_BITS,
    encode_offer,
    encode_offer_header,
)
from cellmesh.protocol.wire.frames import (
    MAX_RANK,
    BlockId,
    Entry,
    FrameType,
    Offer,
    OfferHeader,
)
from cellmesh.protocol.wire.row_codec import encode_delta

ESCALATION_ATTEMPT_COUNT = 2
DESPERATE_RANK = 40  # Radios forward for a sender of this rank although repeaters are near.
ESCALATION_RANK_STEP = 8
REPEATER_RANK_SLACK = 2  # A repeater backs up radios that are this much nearer the sequencer.
MAX_BACKOFF_FACTOR = 6
POLLED_MESSAGE_OVERHEAD_BYTES = 30
REPAIR_DEMAND_US = 50 * SECOND_US
OFFER_OVERHEAD_BYTES = 12
PROMPT_RETRY_COUNT = 4
RADIO_BACKUP_COUNT = 6  # About this many of the radios in range back up an offer.
DIRECT_MARGIN_DB = 14
POLLED_MARGIN_DB = 16


class Uplink:
    def __init__(self, state: NodeState, intake: Intake) -> None:
        self._state = state
        self._context = state.context
        self._intake = intake
        self.forwarding = Forwarding(state, intake)

    def receive_report(
        self, base: Row, delta: RowDelta, uptime_origin_us: int, now_us: int
    ) -> None:
        """`uptime_origin_us` is a lower bound of the start of the sender's session."""
        state = self._state
        is_collector = self._context.is_repeater or state.is_sequencer
        if not is_collector and state.pace.round_us is not None:
            return
        row = apply_delta(self._context.network, base, delta)
        if row is None:
            return
        self._intake.merge_row(row, min(now_us, uptime_origin_us + row.tick * MIN_TICK_US), now_us)
        if not (is_collector and state.is_row_unlogged(row)):
            return
        if state.pace.is_routed:
            self.forwarding.collect_report(row.address, now_us)
        else:
            state.custody.add_row(row.address, now_us + self._get_backup_delay_us(False), now_us)

    def receive_offer(self, offer: Offer, sender: Neighbour, sent_us: int, now_us: int) -> None:
        state, header = self._state, offer.header
        sender.score = header.score
        if not header.is_escalated:
            state.neighbours.note_rank(sender, header.rank, now_us)
        if state.pace.is_routed:
            dated_rows = self._list_rows(offer, sent_us, is_forwarder=True)
            self.forwarding.receive_offer(offer, dated_rows, sender, now_us)
            return
        is_primary = state.is_sequencer or header.next_hop == self._context.address
        is_backup = not is_primary and self._is_backup(header, sender, now_us)
        is_ahead = not is_primary and (
            header.rank <= state.get_rank(now_us) or (state.pace.is_polled and sender.is_repeater)
        )
        for row, evidence_us in self._list_rows(offer, sent_us, is_primary or is_backup):
            self._intake.merge_row(row, evidence_us, now_us, is_held_by_peer=True)
            task = state.custody.rows.get(row.address)
            if row.address == self._context.address:
                if row.order == state.owner.row.order:
                    sender.failure_count = 0
                    state.publisher.postpone_retry(now_us + self._get_end_to_end_timeout_us(now_us))
            elif task is not None and (is_ahead or task.is_forced) and not is_backup:
                held = state.replica.get_row(row.address)
                if held is None or not held.supersedes(row):
                    self._stand_down(task, sender, now_us)
            elif (is_primary or is_backup) and state.is_row_unlogged(row):
                delay_us = self._get_forward_delay_us(is_primary, False)
                state.custody.add_row(row.address, now_us + delay_us, now_us)
        for item in offer.batch.items:
            self._intake.merge_offered_item(item, now_us)
            task = state.custody.items.get(item)
            if state.is_sequencer:
                self._intake.accept_item(item, now_us)
            elif task is not None and is_ahead and not is_backup:
                # The sequencer misses one poll answer in ten, so a named forwarder goes anyway.
                if not (
                    state.pace.is_polled
                    and task.is_named
                    and self._context.is_repeater
                    and not task.attempt_count
                ):
                    self._stand_down(task, sender, now_us)
            elif (is_primary or is_backup) and (task is None or is_primary or state.pace.is_polled):
                is_message = isinstance(item, Entry) and not item.is_backfill
                delay_us = self._get_forward_delay_us(is_primary, is_message)
                state.custody.add_item(item, now_us + delay_us, now_us, is_primary)

    def build_report(self, now_us: int) -> Transmission | None:
        """Return the own row in the shortest frame, if the receivers will have its base."""
        state, publisher = self._state, self._state.publisher
        base = publisher.base_row
        if base is None or not state.can_use_short_header(now_us):
            return None
        row, frame_type = publisher.refresh_row(now_us), FrameType.REPORT
        if state.pace.is_polled and (
            publisher.attempt_count or publisher.is_presumed or not state.is_current
        ):
            late_base = state.envelope.get_late_report_base(now_us)
            if not publisher.is_urgent and row.tick >= late_base.tick:
                base, frame_type = late_base, FrameType.LATE_REPORT
        body = encode_delta(compute_delta(base, row))
        if state.pace.is_routed:
            self.forwarding.note_own_row(now_us)
        else:
            publisher.note_sent(now_us, self._get_row_timeout_us(publisher.attempt_count, now_us))
        return state.envelope.seal_frame(now_us, frame_type, body, True, base)

    def build_confirmation(self, now_us: int) -> Transmission | None:
        """Return an empty offer, which tells the node that it names that its offer arrived."""
        state, address = self._state, self.forwarding.take_confirmation(now_us)
        if address is None:
            return None
        header = replace(self._create_header(0, False, now_us), next_hop=address)
        body = encode_offer(header, BatchBuilder(self._context.network, 0), None)
        is_short = state.can_use_short_header(now_us)
        return state.envelope.seal_frame(now_us, FrameType.OFFER, body, is_short)

    def build_offer(
        self,
        now_us: int,
        max_size_bytes: int,
        *,
        has_own_row: bool,
        has_entries: bool = True,
        has_background: bool = True,
        is_poll_answer: bool = False,
    ) -> Transmission | None:
        state = self._state
        drop_finished_tasks(state, now_us)
        due_by_us = now_us + self._get_lookahead_us()
        entry_tasks = list_due_items(state, due_by_us, is_urgent_kind=True) if has_entries else []
        attempt_count = (
            0
            if is_poll_answer
            else max(
                [
                    state.publisher.attempt_count if has_own_row else 0,
                    *(task.attempt_count for _, task in entry_tasks),
                    *(t.attempt_count for t in state.custody.items.values() if t.due_us <= now_us),
                    *(t.attempt_count for t in state.custody.rows.values() if t.due_us <= now_us),
                ]
            )
        )
        header = self._create_header(attempt_count, bool(entry_tasks), now_us)
        is_short = state.can_use_short_header(now_us) and not (
            attempt_count >= 3 and attempt_count % 2
        )
        size_bits = 8 * (max_size_bytes - state.envelope.get_overhead_bytes(is_short))
        builder = BatchBuilder(
            self._context.network,
            size_bits - encode_offer_header(header).size_bits - MAX_BACKLOG_SIZE_BITS,
            (self._context.address, state.owner.row.session_id),
            BLOCK_ID_BITS,
        )
        packing = Packing()
        pack_entries(state, builder, packing, entry_tasks)
        if has_own_row:
            pack_own_row(state, builder, packing, now_us)
        if has_background:
            pack_background(state, builder, packing, due_by_us, now_us)
        if not (builder.record_count or is_poll_answer):
            return None
        if state.pace.is_routed:
            size_bytes = min(builder.size_bits // 8 + OFFER_OVERHEAD_BYTES, max_size_bytes)
            self.forwarding.note_offer(packing, self._context.radio.airtime_us[size_bytes], now_us)
            _, parent = state.neighbours.get_route(now_us)
            if header.is_escalated and parent is not None:
                state.neighbours.note_failure(parent.address)
        else:
            self._note_attempt(packing, now_us)
        if not state.pace.is_routed and attempt_count >= 2 and header.next_hop is not None:
            state.neighbours.note_failure(header.next_hop)
        log = state.follower.log
        base = None if log is None or log.position is None else BlockId(log.log_id, log.position)
        body = encode_offer(header, builder, base)
        return state.envelope.seal_frame(now_us, FrameType.OFFER, body, is_short)

    def _create_header(self, attempt_count: int, has_entries: bool, now_us: int) -> OfferHeader:
        state = self._state
        rank, (_, parent) = state.get_rank(now_us), state.neighbours.get_route(now_us)
        if state.pace.is_routed:  # Hidden terminals make two failures in a row ordinary.
            attempt_count -= 1
        is_escalated = attempt_count >= ESCALATION_ATTEMPT_COUNT
        if is_escalated:
            rank += ESCALATION_RANK_STEP * (attempt_count - ESCALATION_ATTEMPT_COUNT + 1)
        next_hop = None if parent is None or parent.rank == 0 else parent.address
        if state.pace.is_polled and parent and parent.is_repeater and not self._context.is_repeater:
            is_near = not attempt_count and self._is_near_collector(now_us)
            # Every repeater collects; one is named to forward a message that no poll takes.
            forwarder = (
                state.neighbours.choose_forwarder(now_us) if has_entries and not is_near else None
            )
            next_hop = None if forwarder is None else forwarder.address
        is_candidate = self._context.is_repeater or not state.neighbours.repeater_count
        has_reserve = is_candidate and state.duty.has_reserve(now_us)
        is_ready = has_reserve and state.follower.log is not None and state.follower.log.is_complete
        score = state.neighbours.compute_score() if is_ready else 0
        has_demand = (
            self._context.is_repeater and now_us - state.repair_demand_us < REPAIR_DEMAND_US
        )
        return OfferHeader(min(rank, MAX_RANK), score, next_hop, is_escalated, has_demand)

    def _is_near_collector(self, now_us: int) -> bool:
        """Return whether the sequencer, or a repeater in this round's polls, hears the node."""
        state, schedule = self._state, self._state.pace.schedule
        if state.get_sequencer_margin_db() >= DIRECT_MARGIN_DB:
            return True
        if schedule is None or now_us - state.pace.anchor_us > state.pace.block_interval_us:
            return False
        sizes_bytes = [
            len(item.body or b"") for item in state.custody.items if isinstance(item, Entry)
        ]
        return any(
            (neighbour := state.neighbours.table.get(poll.address)) is not None
            and state.neighbours.estimate_margin_db(neighbour, now_us) >= POLLED_MARGIN_DB
            and poll.size_bytes >= sum(sizes_bytes) + POLLED_MESSAGE_OVERHEAD_BYTES
            for poll in schedule.polls
        )

    def _list_rows(self, offer: Offer, sent_us: int, is_forwarder: bool) -> list[tuple[Row, int]]:
        state, batch = self._state, offer.batch
        dated_rows = [(row, sent_us - age_us) for row, age_us in batch.rows]
        log = None if offer.base is None else state.follower.logs.get(offer.base.log_id)
        if log is None or offer.base is None:
            return dated_rows
        deltas = batch.deltas
        if state.pace.round_us is not None and not (is_forwarder or self._context.is_repeater):
            # The next block brings the other rows.
            address, tasks = self._context.address, state.custody.rows
            deltas = tuple(d for d in deltas if d.address == address or d.address in tasks)
        bases = log.list_rows_at([delta.address for delta in deltas], offer.base.number)
        for base, delta in zip(bases, deltas, strict=True):
            if base is not None and (row := apply_delta(self._context.network, base, delta)):
                dated_rows.append((row, sent_us - batch.delta_age_us))
        return dated_rows

    def _is_backup(self, header: OfferHeader, sender: Neighbour, now_us: int) -> bool:
        state, log = self._state, self._state.follower.log
        if self._context.is_repeater and state.pace.is_polled and not sender.is_repeater:
            return True
        if log is None or not (log.is_current and log.is_complete):
            return False  # It cannot tell what the log lacks, and would forward without end.
        rank = state.get_rank(now_us)
        if self._context.is_repeater and state.pace.is_polled:
            return header.next_hop is not None and rank < header.rank
        if self._context.is_repeater:
            return rank < header.rank + (0 if sender.is_repeater else REPEATER_RANK_SLACK)
        is_needed = (
            header.rank >= DESPERATE_RANK * (1 + state.pace.is_polled)
            or not state.neighbours.repeater_count
        )
        return (
            is_needed
            and rank < header.rank
            and state.duty.has_reserve(now_us)
            and self._context.rng.random() * len(state.neighbours.table) < RADIO_BACKUP_COUNT
        )

    def _stand_down(self, task: Task, forwarder: Neighbour, now_us: int) -> None:
        if task.attempt_count:
            forwarder.failure_count = 0
        task.overheard_count += 1
        task.due_us = max(task.due_us, now_us + self._get_end_to_end_timeout_us(now_us))

    def _note_attempt(self, packing: Packing, now_us: int) -> None:
        publisher = self._state.publisher
        if packing.has_own_row:
            publisher.note_sent(now_us, self._get_row_timeout_us(publisher.attempt_count, now_us))
        for _, task in packing.row_tasks:
            task.due_us = now_us + self._get_row_timeout_us(task.attempt_count, now_us)
            task.attempt_count += 1
        message_timeout_us = self._get_message_timeout_us()
        for item, task in packing.item_tasks:
            if is_urgent(item, task):
                prompt_count = 0 if self._state.pace.is_polled else PROMPT_RETRY_COUNT
                factor = min(max(1, task.attempt_count - prompt_count), MAX_BACKOFF_FACTOR)
                task.due_us = now_us + factor * message_timeout_us
            else:
                task.due_us = now_us + self._get_row_timeout_us(task.attempt_count, now_us)
            task.attempt_count += 1

    def _get_message_timeout_us(self) -> int:
        """A loaded sequencer collects messages for longer before it sends a block."""
        if self._state.pace.is_polled:
            return self._state.pace.block_interval_us * 2 // 3
        load_allowance_us = min(self._state.publisher.overload_delay_us // 30, 7 * SECOND_US)
        return self._context.draw_delay_us(1.6, 2.6) + load_allowance_us

    def _get_lookahead_us(self) -> int:
        """Tasks that fall due this soon share a frame that is being sent anyway."""
        return 2 * SECOND_US

    def _get_forward_delay_us(self, is_primary: bool, is_message: bool) -> int:
        if not is_primary:
            return self._get_backup_delay_us(is_message)
        if is_message or self._state.is_sequencer or self._state.pace.is_polled:
            return 0
        aggregation_s = 1.5 + self._state.publisher.overload_delay_us / SECOND_US / 20
        return self._context.draw_delay_us(0.2, aggregation_s)

    def _get_backup_delay_us(self, is_message: bool) -> int:
        state = self._state
        if state.is_sequencer or (state.pace.is_polled and self._context.is_repeater):
            return 0
        if state.pace.is_phased:  # First see what the next block brings.
            return state.pace.block_interval_us // 2 + state.neighbours.draw_volunteer_delay_us()
        if is_message:
            return self._get_message_timeout_us() // 2 + state.neighbours.draw_volunteer_delay_us()
        waiting_us = 4 * SECOND_US + state.publisher.overload_delay_us // 8
        if state.pace.is_polled:
            waiting_us = 7 * SECOND_US + state.publisher.report_delay_us // 8
        return waiting_us + state.neighbours.draw_volunteer_delay_us()

    def _get_end_to_end_timeout_us(self, now_us: int) -> int:
        state = self._state
        if state.pace.is_polled:
            return state.pace.block_interval_us * max(3, state.get_rank(now_us) // 3) // 2
        hop_allowance_us = min(state.get_rank(now_us), 60) * SECOND_US
        return 8 * SECOND_US + hop_allowance_us + state.publisher.overload_delay_us // 8

    def _get_row_timeout_us(self, attempt_count: int, now_us: int) -> int:
        """Back off only after several attempts: the first failures are ordinary collisions."""
        pace = self._state.pace
        if pace.schedule is not None and pace.is_polled:
            factor = 1 + (attempt_count > 5)
            round_count = pace.schedule.retry_round_count * factor
            if self._state.publisher.is_expiring(now_us):
                round_count = min(round_count, 2)
            return pace.block_interval_us * (2 * round_count - 1) // 2
        factor = min(max(1, attempt_count - PROMPT_RETRY_COUNT), MAX_BACKOFF_FACTOR)
        delay_us = self._state.publisher.overload_delay_us
        return factor * (self._context.draw_delay_us(4.5, 6) + delay_us // 3)
