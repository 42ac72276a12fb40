"""Random well-formed wire structures, biased toward extreme and toward given field values."""

from cellmesh.protocol.cells.records import Form, describe_row
from cellmesh.protocol.cells.rows import (
    CELL_KINDS,
    IDENTITY,
    MAX_TICK,
    POSITION,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    TICK_US,
    Cell,
    Stamp,
    create_row,
)
from cellmesh.protocol.mail.recipients import FIRST_CHANNEL_CODE, FIRST_HASHED_CODE
from cellmesh.protocol.provisioning import MAX_NODE_COUNT, Member, NodeKind
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import MessageId, pack_telemetry
from cellmesh.protocol.wire import frames, header_codec
from cellmesh.protocol.wire.bits import MAX_UNSIGNED
from cellmesh.protocol.wire.frame_codec import (
    INTERVAL_UNIT_US,
    MAX_BUCKET_COUNT,
    MAX_INTERVAL_COUNT,
)
from cellmesh.protocol.wire.frames import NoticeKind, Role, Topic
from cellmesh.protocol.wire.item_codec import MAX_BODY_SIZE_BYTES, encode_preface
from cellmesh.protocol.wire.record_codec import SHORT_AGE_UNIT_US
from cellmesh.protocol.wire.value_codec import ROW_AGE_UNIT_US

TEXTS = ("", "ok", "on scene", "<b>é\x1b</b>", "火", "\x01" * 32)


class WireGenerator:
    """Every value is one that the wire holds exactly, so that it survives a round trip."""

    def __init__(self, rng, network, sessions=(), root=None, tick=0):
        """The receiver knows `root`, and `sessions`: (address, session id) pairs near `tick`."""
        self._rng = rng
        self._network = network
        self._sessions = [*sessions, (0, 0), (MAX_NODE_COUNT - 1, (1 << 32) - 1)]
        self._root = root
        self._tick = tick
        self._repeaters = header_codec.list_roster_repeaters(network)

    def draw_flag(self, probability=0.5):
        return self._rng.random() < probability

    def draw_integer(self, maximum=MAX_UNSIGNED):
        limit = min(maximum, self._rng.choice((0, 2, 2, 5, 40, 300, maximum)))
        if self.draw_flag(0.08):
            return max(0, maximum - self._rng.randint(0, 1))
        return self._rng.randint(0, limit)

    def draw_bits(self, width):
        return self.draw_integer((1 << width) - 1)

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
        if self.draw_flag():
            tick = self._tick + self._rng.randint(0, 2)
        is_plain = self.draw_flag()

        def draw_cell(kind):
            sequence = tick - self.draw_integer(tick) << SUBTICK_BITS
            if is_plain:
                return Cell(sequence, self.draw_value(kind))
            sequence |= self.draw_integer(SUBTICK_MASK)
            return Cell(sequence, self.draw_value(kind), self.draw_optional(self.draw_stamp, 0.3))

        cells = tuple(draw_cell(kind) if self.draw_flag() else None for kind in CELL_KINDS)
        member = self.draw_member(address) if self.draw_flag(0.2) else None
        epoch, is_ended = self.draw_integer(), self.draw_flag(0.15)
        return create_row(self._network, address, epoch, session_id, tick, cells, is_ended, member)

    def draw_record(self, short_age_us, session=None):
        row, form = self.draw_row(session), self._rng.choice(list(Form))
        if form is Form.FIX and row.cells[POSITION] is None:
            form = Form.BRIEF
        age_us = self.draw_integer() * ROW_AGE_UNIT_US if form is Form.COMPLETE else short_age_us
        return describe_row(row, form, age_us, has_texts=self.draw_flag())

    def draw_records(self, max_count):
        short_age_us = self.draw_integer() * SHORT_AGE_UNIT_US
        records = self.draw_list(lambda: self.draw_record(short_age_us), max_count)
        return tuple(sorted(records, key=lambda record: record.address))

    def draw_own_record(self, session):
        record = self.draw_record(0, session)
        record.age_us, record.session = 0, None  # The envelope supplies both.
        return record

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
            heads = self.draw_heads()
            return frames.Entry(MessageId(*session, 1), recipient, body, is_backfill, heads)
        recipient = self._rng.choice(
            (self.draw_address(), FIRST_CHANNEL_CODE + self.draw_integer(), FIRST_HASHED_CODE + 7)
        )
        junk = b"\xf7" * self.draw_integer(MAX_BODY_SIZE_BYTES)
        body = self._rng.choice((None, junk, compress_text(self._rng.choice(TEXTS))))
        message_id = MessageId(*session, self.draw_integer() + 1)
        return frames.Entry(message_id, recipient, body, is_backfill)

    def draw_item(self):
        (address, session_id), serial = self.draw_session(), self.draw_bits(frames.SERIAL_BITS)
        match self._rng.randrange(7):
            case 0:
                epoch, heads = self.draw_integer(), self.draw_heads()
                return frames.EpochFloor(address, epoch, session_id, serial, heads)
            case 1:
                kind, stamp = self._rng.choice(CELL_KINDS), self.draw_stamp()
                return frames.Correction(address, kind, stamp, self.draw_value(kind), serial)
            case 2 | 3:
                kind = self._rng.choice(list(NoticeKind))
                message_id = MessageId(address, session_id, self.draw_integer() + 1)
                serial *= kind not in frames.LOCAL_NOTICE_KINDS
                return frames.Notice(kind, message_id, serial)
        return self.draw_entry()

    def draw_route(self):
        if self._root is not None and self.draw_flag(0.6):
            root, age_us = self._root, 0
        else:
            root, age_us = self.draw_address(), self.draw_integer() * header_codec.ROOT_AGE_UNIT_US
        score, cost = self.draw_integer(frames.MAX_SCORE), self.draw_integer(frames.MAX_COST)
        parent = self.draw_optional(self.draw_address)
        return frames.Route(root, score, age_us, cost, parent, self.draw_flag())

    def draw_repeater(self):
        return self._rng.choice(self._repeaters)

    def draw_schedule(self):
        symbol_us = self._network.radio.symbol_us
        period_unit_us = header_codec.PERIOD_UNIT_SYMBOLS * symbol_us
        return frames.Schedule(
            start_offset_us=self.draw_bits(header_codec.OFFSET_BITS) * (symbol_us // 2),
            period_us=max(1, self.draw_bits(header_codec.PERIOD_BITS)) * period_unit_us,
            cycle_round_count=self.draw_bits(header_codec.CYCLE_BITS),
            repair_level=self.draw_integer(frames.MAX_REPAIR_LEVEL),
            window_count=self.draw_integer(frames.MAX_WINDOW_COUNT - 1) + 1,
            beat_slot_count=self.draw_integer(frames.SUMMONS_SLOT),
            polls=self.draw_list(self.draw_poll, self.draw_integer(header_codec.MAX_LIST_SIZE)),
            invitations=self.draw_invitations(),
            tiers=self.draw_tiers() if self.draw_flag(0.7) else (),
        )

    def draw_invitations(self):
        """Runs of near addresses in successive slots have shorter codes."""
        slots = {}
        for address in self.draw_addresses(self._rng.choice((0, 3, 12))):
            slot, gap = self.draw_bits(header_codec.SLOT_BITS), self._rng.randint(1, 9)
            for member in range(address, MAX_NODE_COUNT, gap)[: self._rng.randint(1, 4)]:
                slots[member] = slot
                slot = (slot + self.draw_flag(0.8)) % (1 << header_codec.SLOT_BITS)
        return tuple(frames.Invitation(*each) for each in sorted(slots.items()))

    def draw_tiers(self):
        indexes = {each: self._rng.randint(0, frames.TIER_COUNT) for each in self._repeaters}
        return tuple(
            tuple(each for each in indexes if indexes[each] == index)
            for index in range(frames.TIER_COUNT)
        )

    def draw_poll(self):
        step_count = header_codec.MIN_POLL_STEP_COUNT + self.draw_bits(header_codec.POLL_STEP_BITS)
        margin_level = self.draw_integer(len(frames.POLL_MARGINS_DB))
        return frames.Poll(self.draw_repeater(), step_count, self.draw_flag(), margin_level)

    def draw_relays(self):
        return (self.draw_repeater(), *self.draw_list(self.draw_repeater, 4))

    def draw_header(self, role):
        reduction_db = self.draw_bits(header_codec.POWER_BITS) * frames.POWER_STEP_DB
        header = frames.Header(role, reduction_db, self.draw_optional(self.draw_route, 0.8))
        if role > Role.GATHER:
            pass_count = header_codec.MAX_PASS_COUNT * (role is Role.BROADCAST)
            return header._replace(
                schedule=self.draw_optional(self.draw_schedule, 0.8),
                passes=self.draw_list(self.draw_relays, pass_count),
            )
        if self.draw_flag():
            region = self.draw_integer(frames.MAX_REGION_COUNT - 1)
            return header._replace(region=region * (role is Role.GATHER))
        return header._replace(
            backlog_count=self.draw_integer(header_codec.MAX_BACKLOG_COUNT),
            score=self.draw_integer(frames.MAX_SCORE),
        )

    def draw_summary(self):
        count = self.draw_integer(MAX_BUCKET_COUNT - 1) + 1
        hashes = tuple(self._rng.getrandbits(frames.BUCKET_HASH_BITS) for _ in range(count))
        topic, salt = self._rng.choice(list(Topic)), self.draw_bits(frames.SALT_BITS)
        return frames.Summary(topic, salt, hashes)

    def draw_interval(self):
        ages_us = (self.draw_integer() * INTERVAL_UNIT_US for _ in range(2))
        return frames.Interval(self._rng.choice(list(Topic)), *ages_us)

    def draw_request(self):
        ranges = tuple(
            frames.MissingRange(
                sender, session_id % 256, self.draw_integer() + 1, self.draw_integer()
            )
            for sender, session_id in self.draw_list(self.draw_session, 4)
        )
        addresses, summaries = tuple(self.draw_addresses(6)), self.draw_list(self.draw_summary, 2)
        intervals = self.draw_list(self.draw_interval, MAX_INTERVAL_COUNT)
        heads = self.draw_optional(self.draw_head_vector)
        return frames.Request(
            self.draw_address(), addresses, ranges, summaries, self.draw_flag(), intervals, heads
        )

    def draw_head_vector(self):
        address_count = self.draw_integer(MAX_NODE_COUNT - 1) + 1
        offsets = sorted(set(self.draw_list(lambda: self.draw_integer(address_count - 1), 12)))
        codes = tuple((offset, self.draw_bits(frames.HEAD_CODE_BITS)) for offset in offsets)
        salt = self.draw_bits(frames.SALT_BITS)
        return frames.HeadVector(self.draw_address(), address_count, salt, codes)

    def draw_liveness(self):
        bounds = sorted(set(self.draw_list(lambda: self.draw_integer(MAX_NODE_COUNT), 40)))
        spans = tuple(map(range, bounds[::2], bounds[1::2]))
        return frames.Liveness(self.draw_integer() * TICK_US, spans)

    def draw_content(self, role, session):
        """`session` is the (address, session id) of the frame's sender."""
        has_own_record = not role.is_downlink and self.draw_flag(0.4)
        return frames.Content(
            self.draw_own_record(session) if has_own_record else None,
            self.draw_records(self._rng.choice((0, 2, 4))),
            self.draw_list(self.draw_item, self._rng.choice((0, 2, 4))),
            tuple(self.draw_optional(lambda: self.draw_bits(frames.DIGEST_BITS)) for _ in Topic),
            self.draw_optional(self.draw_liveness, 0.3),
            self.draw_optional(self.draw_request, 0.3),
            self.draw_list(
                lambda: frames.EndedSession(*self.draw_session()), self.draw_flag(0.2) * 2
            ),
        )
