"""Random well-formed wire structures, biased toward extreme and toward given field values."""

from cellmesh.protocol.cells.rows import (
    CELL_KINDS,
    IDENTITY,
    MAX_TICK,
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    Cell,
    CellChange,
    RowDelta,
    Stamp,
    create_row,
)
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.mail.recipients import FIRST_CHANNEL_CODE, FIRST_HASHED_CODE
from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member, NodeKind
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import MessageId, pack_telemetry
from cellmesh.protocol.wire import frame_codec, frames
from cellmesh.protocol.wire.batch_codec import BatchBuilder
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitWriter
from cellmesh.protocol.wire.frames import FrameType, NoticeKind, RequestKind
from cellmesh.protocol.wire.item_codec import MAX_BODY_SIZE_BYTES, encode_preface, write_heads
from cellmesh.protocol.wire.row_codec import (
    COMPACT_FORMS,
    ROW_AGE_UNIT_US,
    encode_delta,
    encode_row,
)

TEXTS = ("", "ok", "on scene", "<b>é\x1b</b>", "火", "\x01" * 32)


class WireGenerator:
    """`draw_body` and the other methods for framed structures return (structure, writer)."""

    def __init__(self, rng, network, sessions=(), block_ids=()):
        """`sessions` are (address, session id) pairs that the receiver knows."""
        self._rng = rng
        self._network = network
        self._sessions = [*sessions, (0, 0), (MAX_NODE_COUNT - 1, (1 << 32) - 1)]
        self._block_ids = [*block_ids, frames.BlockId(1, 0)]

    def draw_flag(self, probability=0.5):
        return self._rng.random() < probability

    def draw_integer(self, maximum=MAX_UNSIGNED):
        limit = min(maximum, self._rng.choice((0, 2, 2, 5, 40, 300, maximum)))
        if self.draw_flag(0.08):
            return max(0, maximum - self._rng.randint(0, 1))
        return self._rng.randint(0, limit)

    def draw_signed(self):
        return self._rng.choice((-1, 1)) * self.draw_integer(MAX_UNSIGNED >> 1)

    def draw_list(self, draw_element, max_count):
        return tuple(draw_element() for _ in range(self._rng.randint(0, max_count)))

    def draw_optional(self, draw_value, probability=0.5):
        return draw_value() if self.draw_flag(probability) else None

    def draw_session(self):
        address, session_id = self._rng.choice(self._sessions)
        if self.draw_flag(0.1):
            address = self._rng.randrange(MAX_NODE_COUNT)
        return address, self._rng.randint(0, 3) if self.draw_flag(0.25) else session_id

    def draw_address(self):
        return self.draw_session()[0]

    def draw_addresses(self, max_count):
        return sorted(set(self.draw_list(self.draw_address, max_count)))

    def draw_block_id(self):
        log_id, number = self._rng.choice(self._block_ids)
        if self.draw_flag(0.25):
            return frames.BlockId(self._rng.randint(0, 3), self.draw_integer(1023))
        return frames.BlockId(log_id, (number + self._rng.choice((-2, 0, 1, 1, 1, 2, 70))) % 1024)

    def draw_stamp(self):
        sequence = self.draw_integer(MAX_TICK) << SUBTICK_BITS | self.draw_integer(SUBTICK_MASK)
        return Stamp(self.draw_integer(), self.draw_session()[1], sequence)

    def draw_value(self, kind):
        if kind == POSITION:
            return self.draw_signed(), self.draw_signed()
        if kind == TELEMETRY:
            return pack_telemetry(self.draw_integer(100), self._rng.randint(-64, 127))
        return self._rng.choice((*TEXTS, "\x01" * 40) if kind == IDENTITY else TEXTS)

    def draw_member(self, address):
        channels = self.draw_list(lambda: self._rng.choice(("#all", "#x")), 4)
        public_key = self._rng.choice((bytes(32), bytes(range(32))))
        name, kind = self._rng.choice(TEXTS), self._rng.choice(list(NodeKind))
        return Member(address, name, kind, channels, public_key)

    def draw_row(self, session=None):
        address, session_id = session or self.draw_session()
        tick = self.draw_integer(MAX_TICK)

        def draw_cell(kind):
            sequence = self.draw_integer(tick) << SUBTICK_BITS | self.draw_integer(SUBTICK_MASK)
            return Cell(sequence, self.draw_value(kind), self.draw_optional(self.draw_stamp, 0.3))

        cells = tuple(draw_cell(kind) if self.draw_flag() else None for kind in CELL_KINDS)
        member = self.draw_member(address) if self.draw_flag(0.2) else None
        epoch, is_ended = self.draw_integer(), self.draw_flag(0.15)
        row = create_row(self._network, address, epoch, session_id, tick, cells, is_ended, member)
        return frames.AgedRow(row, self.draw_integer() * ROW_AGE_UNIT_US)

    def draw_delta(self, address):
        is_compact = self.draw_flag()
        kinds = [kind for kind in CELL_KINDS if self.draw_flag()]
        changes = tuple(
            CellChange(
                kind,
                self.draw_integer(MAX_TICK),
                self.draw_integer(SUBTICK_MASK),
                (self.draw_signed(), self.draw_signed()) if is_compact else self.draw_value(kind),
                None if is_compact else self.draw_optional(self.draw_stamp, 0.3),
            )
            for kind in (self._rng.choice(COMPACT_FORMS) if is_compact else kinds)
        )
        is_ended = not is_compact and self.draw_flag(0.2)
        return RowDelta(address, self.draw_integer(MAX_TICK), changes, is_compact, is_ended)

    def draw_heads(self):
        return self.draw_list(
            lambda: frames.StreamHead(self.draw_session()[1], self.draw_integer() + 1),
            frames.MAX_HEAD_COUNT,
        )

    def draw_preface(self, address):
        return frames.Preface(
            self.draw_heads(), self.draw_optional(lambda: self.draw_member(address))
        )

    def draw_entry(self):
        session, is_backfill = self.draw_session(), self.draw_flag(0.3)
        if self.draw_flag(0.25):
            body = self.draw_optional(
                lambda: encode_preface(self._network, self.draw_preface(session[0])), 0.8
            )
            recipient = frames.EVICTED_RECIPIENT if body is None else frames.PREFACE_RECIPIENT
            return frames.Entry(MessageId(*session, 1), recipient, body, is_backfill)
        recipient = self._rng.choice(
            (self.draw_address(), FIRST_CHANNEL_CODE + self.draw_integer(), FIRST_HASHED_CODE + 7)
        )
        junk = b"\xf7" * self.draw_integer(MAX_BODY_SIZE_BYTES)
        body = self._rng.choice((None, junk, compress_text(self._rng.choice(TEXTS))))
        message_id = MessageId(*session, self.draw_integer() + 1)
        return frames.Entry(message_id, recipient, body, is_backfill)

    def draw_item(self):
        address, session_id = self.draw_session()
        match self._rng.randrange(7):
            case 0:
                return frames.EpochFloor(address, self.draw_integer(), session_id)
            case 1:
                kind = self._rng.choice(CELL_KINDS)
                return frames.Correction(address, kind, self.draw_stamp(), self.draw_value(kind))
            case 2 | 3:
                message_id = MessageId(address, session_id, self.draw_integer() + 1)
                return frames.Notice(self._rng.choice(list(NoticeKind)), message_id)
        return self.draw_entry()

    def draw_batch(self, max_size_bytes, implied=None):
        """Return (batch, builder). The batch has the records that fitted."""
        builder = BatchBuilder(self._network, 8 * max_size_bytes, implied)
        items = [item for item in self.draw_list(self.draw_item, 4) if builder.add_item(item)]
        rows = [row for row in self.draw_list(self.draw_row, 2) if builder.add_row(row, None)]
        age_us = self.draw_integer() * ROW_AGE_UNIT_US
        deltas = [self.draw_delta(address) for address in self.draw_addresses(4)]
        deltas = [delta for delta in deltas if builder.add_delta(delta, age_us)]
        batch = frames.Batch(tuple(deltas), age_us if deltas else 0, tuple(rows), tuple(items))
        return batch, builder

    def draw_schedule(self):
        rng = self._rng
        slot_count = rng.randint(9, 63)
        message_slot = rng.randint(2, slot_count - 7)
        return frames.Schedule(
            slot_count=slot_count,
            message_slot=message_slot,
            wide_slot_count=self.draw_integer((message_slot - 1) // 2),
            is_polled=True,
            gather_end_slot=rng.randint(message_slot + 2, slot_count - 1),
            repair_slot_count=self.draw_integer(15),
            repair_period=rng.randint(1, 4),
            repair_countdown=rng.randint(0, 3),
            retry_round_count=rng.randint(1, 8),
            relays=self.draw_list(lambda: (self.draw_address(), *self.draw_addresses(2)), 2),
            polls=self.draw_list(
                lambda: frames.Poll(self.draw_address(), rng.choice(frames.POLL_SIZES_BYTES)), 4
            ),
            phase=self.draw_integer(8191),
        )

    def draw_block(self, max_size_bytes):
        block_id = self.draw_block_id()
        header = frames.BlockHeader(
            id=block_id,
            parent=None if block_id.number else self.draw_optional(self.draw_block_id),
            sequencer=self.draw_address(),
            weight=self._rng.randint(0, 15),
            deputy=self.draw_optional(self.draw_address),
            is_handover=self.draw_flag(0.3),
            requests_echo=self.draw_flag(),
            is_blank=self.draw_flag(0.2),
            report_delay_us=self.draw_integer(750) * frame_codec.REPORT_DELAY_UNIT_US,
        )
        batch, builder = self.draw_batch(max_size_bytes)
        writer = frame_codec.encode_block_header(header)
        writer.append_writer(builder.encode())
        return frames.Block(header, batch, writer.to_bytes())

    def draw_body(self, frame_type, sender, session_id):
        match frame_type:
            case FrameType.REPORT | FrameType.LATE_REPORT:
                delta = self.draw_delta(sender)
                return delta, encode_delta(delta)
            case FrameType.OFFER:
                return self._draw_offer((sender, session_id))
            case FrameType.BLOCK:
                return self._draw_block_frame()
            case FrameType.REQUEST:
                return self._draw_request()
            case FrameType.SNAPSHOT:
                return self._draw_snapshot()
            case FrameType.ENTRIES:
                batch, builder = self.draw_batch(235)
                return batch, builder.encode()
        return self._draw_parity_frame()

    def _draw_offer(self, implied):
        header = frames.OfferHeader(
            rank=self.draw_integer(frames.MAX_RANK),
            score=self.draw_integer(frames.MAX_SCORE),
            next_hop=self.draw_optional(self.draw_address),
            is_escalated=self.draw_flag(),
            has_repair_demand=self.draw_flag(),
        )
        batch, builder = self.draw_batch(228, implied)
        base = self._rng.choice(self._block_ids) if batch.deltas else None
        backlog_bytes = self.draw_integer(frame_codec.MAX_BACKLOG) * frame_codec.BACKLOG_UNIT_BYTES
        builder.refused_size_bits = 8 * backlog_bytes
        offer = frames.Offer(header, base, batch, backlog_bytes)
        return offer, frame_codec.encode_offer(header, builder, base)

    def _draw_prefix(self):
        rank, age_us = self.draw_integer(frames.MAX_RANK), self.draw_integer() * SECOND_US
        return rank, age_us, self.draw_optional(self.draw_schedule)

    def _draw_block_frame(self):
        role, (rank, age_us, schedule) = (
            self._rng.choice(list(frames.BlockRole)),
            self._draw_prefix(),
        )
        earlier_blocks = self.draw_list(
            lambda: frames.AgedBlock(self.draw_block(20), self.draw_integer() * SECOND_US),
            2 if schedule is None else 0,
        )
        block = self.draw_block(self._rng.choice((100, 225)))
        writer = frame_codec.encode_block_prefix(role, rank, age_us, schedule, earlier_blocks)
        writer.write_bytes(block.data)
        return frames.BlockFrame(role, rank, age_us, schedule, block, earlier_blocks), writer

    def _draw_parity_frame(self):
        prefix, block_id = self._draw_prefix(), self.draw_block_id()
        offsets = range(1, min(block_id.number + 1, frames.PARITY_WINDOW_SIZE))
        numbers = (block_id.number, *(block_id.number - k for k in offsets if self.draw_flag()))
        data = self._rng.randbytes(self.draw_integer(200))
        writer = frame_codec.encode_block_prefix(frames.BlockRole.SECOND_PASS, *prefix)
        writer.append_writer(frame_codec.encode_parity(block_id, numbers, data))
        return frames.ParityFrame(*prefix, block_id, numbers, data), writer

    def _draw_request(self):
        server, kind = self.draw_address(), self._rng.choice(list(RequestKind))
        if kind is RequestKind.ENTRIES:
            sessions = dict(self.draw_list(self.draw_session, 5))
            ranges = tuple(
                frames.MissingRange(sender, session_id % 256, self.draw_integer() + 1)
                for sender, session_id in sorted(sessions.items())
            )
            request = frames.Request(server, kind, ranges=ranges, needs_all_bodies=self.draw_flag())
        else:
            log_id, number = self.draw_block_id()
            flags = (self.draw_flag() for _ in range(3))
            request = frames.Request(server, kind, log_id % 64, number, *flags)
        return request, frame_codec.encode_request(request)

    def _draw_snapshot(self):
        kind = self._rng.choice((RequestKind.ROWS, RequestKind.HEADS))
        sessions = dict(sorted(dict(self.draw_list(self.draw_session, 3)).items()))
        start = max(0, min(sessions, default=0) - self.draw_integer(40))
        end = self._rng.randint(max(sessions, default=start) + 1, MAX_NODE_COUNT)
        rows, heads, records = (), (), {}
        if kind is RequestKind.ROWS:
            rows = tuple(self.draw_row(session) for session in sessions.items())
            records = {aged.row.address: encode_row(self._network, aged) for aged in rows}
        else:
            heads = tuple((address, self.draw_heads()) for address in sessions)
            for address, sender_heads in heads:
                write_heads(records.setdefault(address, BitWriter()), sender_heads)
        snapshot = frames.Snapshot(kind, self.draw_block_id(), start, end, rows, heads)
        return snapshot, frame_codec.encode_snapshot(kind, snapshot.id, start, end, records)
