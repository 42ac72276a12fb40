"""Answers requests and relays blocks. Replies are broadcast, so one serves all who lack it."""

from dataclasses import dataclass, replace

from cellmesh.protocol.cells.rows import MAX_TICK_US, Row
from cellmesh.protocol.context import DISTANT_PAST_US, SECOND_US, SYNC_DURATION_US
from cellmesh.protocol.effects import Purpose, Transmission
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.replication.log import UNKNOWN, Log
from cellmesh.protocol.replication.parity import compute_parity
from cellmesh.protocol.replication.requester import get_log_tag, get_session_tag
from cellmesh.protocol.replication.state import NodeState
from cellmesh.protocol.wire.batch_codec import BatchBuilder
from cellmesh.protocol.wire.bits import BitWriter
from cellmesh.protocol.wire.frame_codec import (
    MAX_SNAPSHOT_RECORD_COUNT,
    SNAPSHOT_HEADER_SIZE_BITS,
    encode_block_prefix,
    encode_parity,
    encode_snapshot,
    measure_block,
    measure_snapshot_record,
)
from cellmesh.protocol.wire.frames import (
    MAX_FRAME_SIZE_BYTES,
    PARITY_WINDOW_SIZE,
    AgedBlock,
    AgedRow,
    Block,
    BlockId,
    BlockRole,
    Entry,
    FrameType,
    Request,
    RequestKind,
)
from cellmesh.protocol.wire.item_codec import write_heads
from cellmesh.protocol.wire.row_codec import encode_row

MAX_JOB_COUNT = 8
REPEATER_VOLUNTEER_PROBABILITY = 0.15
MAX_PARITY_BLOCK_SIZE_BYTES = 222
LONG_HEADER_BLOCK_COUNT = 20
LONG_HEADER_PERIOD = 3
NO_OVERHEARD_LIMIT = -1
MAX_REPEATED_BLOCK_SIZE_BYTES = 64
MAX_BUNDLE_SIZE_BYTES = 80
BUNDLED_BLOCK_OVERHEAD_BYTES = 4
MIN_REPLY_SIZE_BYTES = 70
REPLY_OVERHEAD_BYTES = 23
STREAM_FRAME_COUNT = 6
JOB_TIMEOUT_US = 10 * SECOND_US
PARKED_JOB_TIMEOUT_US = 120 * SECOND_US
LEASE_DURATION_US = 240 * SECOND_US
LEASE_WARNING_US = 90 * SECOND_US
NO_EVIDENCE_AGE_US = (1 << 30) * SECOND_US  # Older than any session.
OPEN_MARGIN_DB = 28


def has_short_header(block_number: int) -> bool:
    """Some passes have a long header, for the nodes that do not yet know their senders."""
    return block_number > LONG_HEADER_BLOCK_COUNT and block_number % LONG_HEADER_PERIOD != 0


def list_new_entries(block: Block) -> list[Entry]:
    return [item for item in block.batch.items if isinstance(item, Entry) and not item.is_backfill]


@dataclass(slots=True)
class Job:
    request: Request
    requester: int
    margin_db: float
    due_us: int
    role: BlockRole = BlockRole.REPLY
    overheard_limit: int = 1  # The job is dropped after this many overheard copies of its block.
    is_repeat: bool = False
    frame_count: int = 1


class Server:
    def __init__(self, state: NodeState) -> None:
        self._state = state
        self._context = state.context
        self.jobs: list[Job] = []
        self._parked_jobs: dict[tuple[RequestKind, int], Job] = {}
        self.lease_expiry_us = DISTANT_PAST_US

    def receive_request(
        self, request: Request, requester: int, margin_db: float, now_us: int
    ) -> None:
        if request.server != self._context.address:
            if not (request.is_open and self._should_volunteer(request, margin_db)):
                return
            request = replace(request, requests_lease=False)
        duty = self._state.duty
        is_spent = duty.get_balance_us(now_us) <= 0
        if self._state.pace.is_routed:  # The requester may have no other neighbour.
            request = replace(request, has_more=request.has_more and not is_spent)
        elif is_spent or (request.has_more and not duty.has_reserve(now_us)):
            return
        if request.requests_lease:
            duration_us = LEASE_DURATION_US // (2 if self._state.pace.is_routed else 1)
            self.lease_expiry_us = now_us + duration_us
        self.jobs = [job for job in self.jobs if job.requester != requester]
        if self._state.pace.is_routed and self._is_awaited(request):
            job = Job(request, requester, margin_db, now_us)
            self._parked_jobs[request.kind, request.start] = job
            if len(self._parked_jobs) > MAX_JOB_COUNT:
                del self._parked_jobs[next(iter(self._parked_jobs))]
            return
        if request.kind is RequestKind.BLOCKS and self._find_block(request) is None:
            log = self._state.follower.log
            if log is None or (
                get_log_tag(log.log_id) == request.log_tag and log.newest_number <= request.start
            ):
                return
            is_same_log = get_log_tag(log.log_id) == request.log_tag
            if is_same_log and self._state.pace.is_routed:
                return
            request = replace(request, log_tag=get_log_tag(log.log_id), start=log.newest_number)
        due_us = now_us + self._context.draw_delay_us(0.02, 0.15)
        self._add_job(Job(request, requester, margin_db, due_us))

    def resume_parked_jobs(self, now_us: int) -> None:
        """Answer the requests for what has now arrived, so that a repair runs down the tree."""
        for key, job in list(self._parked_jobs.items()):
            is_expired = now_us - job.due_us > PARKED_JOB_TIMEOUT_US
            if is_expired or not self._is_awaited(job.request):
                del self._parked_jobs[key]
                if not is_expired:
                    due_us = now_us + self._context.draw_delay_us(0.1, 1.5)
                    self._add_job(replace(job, due_us=due_us))

    def _is_awaited(self, request: Request) -> bool:
        """Return whether this node lacks the same as the requester, and will ask for it too."""
        log = self._state.follower.log
        if (
            log is None
            or request.kind is RequestKind.ENTRIES
            or get_log_tag(log.log_id) != request.log_tag
        ):
            return False
        if request.kind is RequestKind.BLOCKS:
            return request.start < log.newest_number and request.start not in log.blocks
        table = log.rows if request.kind is RequestKind.ROWS else log.heads
        return table[request.start] is UNKNOWN

    def _should_volunteer(self, request: Request, margin_db: float) -> bool:
        """Answer an open request that names another server, about once in each neighbourhood."""
        state = self._state
        is_block = request.kind is RequestKind.BLOCKS
        if (
            self.jobs
            or not state.pace.is_polled
            or (is_block and self._find_block(request) is None)
        ):
            return False
        if self._context.is_repeater:
            return is_block and (
                state.is_sequencer or self._context.rng.random() < REPEATER_VOLUNTEER_PROBABILITY
            )
        if margin_db < OPEN_MARGIN_DB:
            return False
        table = state.neighbours.table
        rival_count = sum(each.margin_db >= OPEN_MARGIN_DB for each in table.values())
        return self._context.rng.random() * max(rival_count, 3) < 1.5

    def schedule_block(
        self, block_id: BlockId, role: BlockRole, due_us: int, overheard_limit: int
    ) -> Job:
        """Send a block that nobody asked for."""
        address = self._context.address
        request = Request(
            address, RequestKind.BLOCKS, get_log_tag(block_id.log_id), block_id.number
        )
        job = Job(request, address, 0, due_us, role, overheard_limit)
        self._add_job(job)
        return job

    def note_block_copy(self, block_id: BlockId, is_loud: bool) -> None:
        """A requested reply is dropped only if a repeater, which most nodes hear, sent it."""
        for job in self.jobs:
            request = job.request
            is_same = request.kind is RequestKind.BLOCKS and request.start == block_id.number
            is_covered = is_loud or job.requester == self._context.address
            if is_same and is_covered and request.log_tag == get_log_tag(block_id.log_id):
                job.overheard_limit -= 1
        self.jobs = [job for job in self.jobs if job.overheard_limit]

    def drop_expired_jobs(self, now_us: int) -> None:
        """In polled rounds a requester asks again when a reply is possible, except in a stream."""
        pace = self._state.pace
        timeout_us = pace.block_interval_us * 3 // 4 if pace.is_polled else JOB_TIMEOUT_US
        if pace.is_large_tree:  # Replies wait for the end of a quiet period.
            timeout_us = pace.block_interval_us
        self.jobs = [
            job
            for job in self.jobs
            if now_us - job.due_us
            < timeout_us * (2 if job.frame_count > 1 or job.role is not BlockRole.REPLY else 1)
        ]

    def get_lease_role(self, now_us: int) -> BlockRole | None:
        if self._state.pace.is_routed and now_us < self.lease_expiry_us:
            is_expiring = self.lease_expiry_us - now_us < LEASE_WARNING_US // 2
            return BlockRole.EXPIRING_LEASE if is_expiring else BlockRole.LEASE
        if now_us >= self.lease_expiry_us or self._state.duty.get_balance_us(now_us) <= 0:
            return None
        is_expiring = self.lease_expiry_us - now_us < LEASE_WARNING_US or (
            not self._state.duty.has_reserve(now_us)
        )
        return BlockRole.EXPIRING_LEASE if is_expiring else BlockRole.LEASE

    def measure_reply(self, job: Job) -> int:
        """Return the least frame size in bytes that the reply needs."""
        log = self._find_block(job.request) if job.request.kind is RequestKind.BLOCKS else None
        return (
            MIN_REPLY_SIZE_BYTES
            if log is None
            else len(log.blocks[job.request.start].data) + REPLY_OVERHEAD_BYTES
        )

    def build_reply(
        self, job: Job, now_us: int, max_size_bytes: int, power_reduction_db: int = 0
    ) -> Transmission | None:
        """`max_size_bytes` limits snapshots and entries; a block always goes whole."""
        request = job.request
        self.jobs = [
            other
            for other in self.jobs
            if other is not job
            and (
                other.request.kind,
                other.request.log_tag,
                other.request.start,
                other.request.ranges,
            )
            != (request.kind, request.log_tag, request.start, request.ranges)
        ]
        envelope = self._state.envelope
        if request.kind is RequestKind.BLOCKS:
            log = self._find_block(request)
            if log is None:
                return None
            if self._state.pace.is_routed and job.role is BlockRole.REPLY:
                return self._build_bundle(job, log, now_us, power_reduction_db)
            if request.start + 1 < log.newest_number:
                self._continue_job(job, request.start + 1, now_us)
            return self.build_block_frame(log, request.start, job.role, now_us, power_reduction_db)
        overhead_bytes = envelope.get_overhead_bytes(is_short=False)
        size_bits = 8 * (max_size_bytes - overhead_bytes)
        limit_bits = 8 * (MAX_FRAME_SIZE_BYTES - overhead_bytes)
        if request.kind is RequestKind.ENTRIES:
            frame_type = FrameType.ENTRIES
            body = self._encode_entries(job, size_bits) or self._encode_entries(job, limit_bits)
        else:
            frame_type = FrameType.SNAPSHOT
            body = self._encode_snapshot(job, size_bits, now_us) or self._encode_snapshot(
                job, limit_bits, now_us
            )
        if body is None:
            return None
        return envelope.seal_frame(now_us, frame_type, body, power_reduction_db=power_reduction_db)

    def build_block_frame(
        self,
        log: Log,
        number: int,
        role: BlockRole,
        now_us: int,
        power_reduction_db: int = 0,
        first_number: int | None = None,
    ) -> Transmission | None:
        data = log.blocks[number].data
        body = BitWriter()
        body.write_bytes(data)
        body.purpose_sizes_bits = {Purpose.REPAIR: body.size_bits}
        if role is not BlockRole.REPLY:
            body.purpose_sizes_bits = measure_block(self._context.network, data)
        return self._seal_block(
            FrameType.BLOCK, log, number, role, body, now_us, power_reduction_db, first_number
        )

    def build_parity_pass(self, block: Block, now_us: int) -> Transmission | None:
        """Code the block with those of its window that are not larger than the latest few."""
        log_id, newest_number = block.header.id
        log = self._state.follower.logs.get(log_id)
        if log is None:
            return None
        size_bytes = min(log.get_parity_size_bytes(newest_number), MAX_PARITY_BLOCK_SIZE_BYTES)
        if len(block.data) > size_bytes:
            return self.build_pass(block, BlockRole.SECOND_PASS, now_us)
        blocks = {
            number: stored.data
            for number, stored in log.blocks.items()
            if 0 <= newest_number - number < PARITY_WINDOW_SIZE and len(stored.data) <= size_bytes
        }
        body = encode_parity(block.header.id, blocks, compute_parity(newest_number, blocks))
        return self._seal_block(
            FrameType.PARITY, log, newest_number, BlockRole.SECOND_PASS, body, now_us
        )

    def _seal_block(
        self,
        frame_type: FrameType,
        log: Log,
        number: int,
        role: BlockRole,
        content: BitWriter,
        now_us: int,
        power_reduction_db: int = 0,
        first_number: int | None = None,
    ) -> Transmission | None:
        """Return None if the frame would be too large."""
        state = self._state
        sync_us = SYNC_DURATION_US if self._context.effects.records else 0
        schedule = state.pace.describe_schedule(now_us + sync_us, role <= BlockRole.FIRST_PASS)
        age_us = now_us - log.blocks[number].created_us
        earlier_blocks = self._list_earlier_blocks(log, number, first_number, now_us)
        body = encode_block_prefix(role, state.get_rank(now_us), age_us, schedule, earlier_blocks)
        body.append_writer(content)
        is_pass = role <= BlockRole.SECOND_PASS and state.pace.is_polled
        is_short = is_pass and has_short_header(number) and state.can_use_short_header(now_us)
        if body.size_bits > 8 * (
            MAX_FRAME_SIZE_BYTES - state.envelope.get_overhead_bytes(is_short)
        ):
            return None
        return state.envelope.seal_frame(
            now_us, frame_type, body, is_short, power_reduction_db=power_reduction_db
        )

    def _build_bundle(
        self, job: Job, log: Log, now_us: int, power_reduction_db: int
    ) -> Transmission | None:
        """Answer with the requested block and, if more are missing, those that fit with it."""
        first_number = last_number = job.request.start
        size_bytes = len(log.blocks[first_number].data)
        while job.request.has_more and last_number + 1 in log.blocks:
            size_bytes += len(log.blocks[last_number + 1].data) + BUNDLED_BLOCK_OVERHEAD_BYTES
            if size_bytes > MAX_BUNDLE_SIZE_BYTES:
                break
            last_number += 1
        return self.build_block_frame(
            log, last_number, job.role, now_us, power_reduction_db, first_number=first_number
        )

    def _list_earlier_blocks(
        self, log: Log, number: int, first_number: int | None, now_us: int
    ) -> list[AgedBlock]:
        """Repeat a small block with the next one: that costs less than a request and a reply."""
        if first_number is not None:
            return [
                AgedBlock(log.get_block(each), now_us - log.blocks[each].created_us)
                for each in range(first_number, number)
            ]
        earlier = log.blocks.get(number - 1)
        if (
            earlier is None
            or not self._state.pace.is_routed
            or len(earlier.data) > MAX_REPEATED_BLOCK_SIZE_BYTES
            or len(earlier.data) + len(log.blocks[number].data) > MAX_BUNDLE_SIZE_BYTES
        ):
            return []
        return [AgedBlock(log.get_block(number - 1), now_us - earlier.created_us)]

    def build_pass(self, block: Block, role: BlockRole, now_us: int) -> Transmission | None:
        log_id, number = block.header.id
        log = self._state.follower.logs.get(log_id)
        return None if log is None else self.build_block_frame(log, number, role, now_us)

    def build_message_pass(self, block: Block, now_us: int) -> Transmission:
        builder = BatchBuilder(self._context.network, 8 * len(block.data))
        for entry in list_new_entries(block):
            builder.add_item(entry)
        is_short = self._state.can_use_short_header(now_us)
        return self._state.envelope.seal_frame(
            now_us, FrameType.ENTRIES, builder.encode(), is_short
        )

    def _continue_job(self, job: Job, start: int, now_us: int) -> None:
        """Stream a few frames for one request."""
        if (
            job.request.has_more
            and job.frame_count < STREAM_FRAME_COUNT
            and self._state.duty.has_reserve(now_us)
        ):
            due_us = now_us + (
                0 if self._state.pace.is_polled else self._context.draw_delay_us(3, 5)
            )
            request = replace(job.request, start=start)
            self._add_job(
                replace(job, request=request, due_us=due_us, frame_count=job.frame_count + 1)
            )

    def _add_job(self, job: Job) -> None:
        self.jobs.append(job)
        del self.jobs[:-MAX_JOB_COUNT]

    def _find_block(self, request: Request) -> Log | None:
        for log in reversed(self._state.follower.logs.values()):
            if get_log_tag(log.log_id) == request.log_tag and request.start in log.blocks:
                return log
        return None

    def _encode_snapshot(self, job: Job, size_bits: int, now_us: int) -> BitWriter | None:
        request, log = job.request, self._state.follower.log
        if log is None or log.position is None or log.position < 0:
            return None
        if get_log_tag(log.log_id) != request.log_tag:
            return None
        records: dict[int, BitWriter] = {}
        free_size_bits = size_bits - SNAPSHOT_HEADER_SIZE_BITS
        end, previous = request.start, request.start - 1
        while end < MAX_NODE_COUNT and len(records) < MAX_SNAPSHOT_RECORD_COUNT:
            value = log.rows[end] if request.kind is RequestKind.ROWS else log.heads[end]
            if value is UNKNOWN:
                break
            if value:
                if isinstance(value, Row):
                    aged_row = AgedRow(value, self._get_row_age_us(value, now_us))
                    record = encode_row(self._context.network, aged_row)
                else:
                    write_heads(record := BitWriter(), value)
                free_size_bits -= measure_snapshot_record(end - previous - 1, record)
                if free_size_bits < 0:
                    break
                records[previous := end] = record
            end += 1
        if end == request.start:
            return None
        if end < MAX_NODE_COUNT:
            self._continue_job(job, end, now_us)
        block_id = BlockId(log.log_id, log.position)
        return encode_snapshot(request.kind, block_id, request.start, end, records)

    def _get_row_age_us(self, row: Row, now_us: int) -> int:
        """Return an upper bound of the age of a logged row, from the held row of its session."""
        held = self._state.get_aged_row(row.address, now_us)
        if held is None or held.row.session_id != row.session_id or held.row.tick < row.tick:
            return NO_EVIDENCE_AGE_US
        return held.age_us + (held.row.tick - row.tick) * MAX_TICK_US

    def _encode_entries(self, job: Job, size_bits: int) -> BitWriter | None:
        builder = BatchBuilder(self._context.network, size_bits)
        for missing in job.request.ranges:
            for stream in self._state.rings.list_streams(missing.sender):
                if get_session_tag(stream.session_id) != missing.session_tag:
                    continue
                numbers = sorted(n for n in {1, *stream.entries} if n >= missing.first_number)
                for number in numbers:
                    entry = self._tailor_entry(stream.get_entry_or_stub(number), job)
                    if entry is not None and not builder.add_item(entry):
                        break
        if not builder.record_count:
            return None
        body = builder.encode()
        body.purpose_sizes_bits = {Purpose.REPAIR: body.size_bits}
        return body

    def _tailor_entry(self, entry: Entry | None, job: Job) -> Entry | None:
        """Reduce an entry that is not addressed to the requester to a stub."""
        if entry is None or entry.recipient < 0:
            return entry
        if job.request.needs_all_bodies or self._state.directory.is_addressed_to(
            entry.recipient, job.requester
        ):
            return None if entry.body is None else entry
        return replace(entry, body=None)
