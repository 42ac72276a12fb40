"""Random well-formed items, biased towards boundary values and the sessions of a real mesh."""

import re
from typing import get_args

from cellmesh.protocol.cells.rows import (
    CELL_KINDS,
    POSITION,
    ROW_KINDS,
    SUBTICK_BITS,
    SUBTICK_MASK,
    TELEMETRY,
    TEXT_KINDS,
    TICK_US,
    Cell,
    Form,
    build_row,
)
from cellmesh.protocol.entries import (
    FINGERPRINT_BITS,
    SESSION_ID_BITS,
    SHORT_ID_BITS,
    CellWrite,
    Entry,
    Link,
    LostSession,
    Message,
    MessageRequest,
    Receipt,
    Session,
    SessionEnd,
    Site,
    WalkIn,
)
from cellmesh.protocol.mail.recipients import FIRST_CHANNEL_CODE, FIRST_HASHED_CODE, is_direct
from cellmesh.protocol.provisioning import KEY_SIZE_BYTES, MAX_NODE_COUNT, Member, NodeKind
from cellmesh.protocol.store import (
    CELLS_TOPIC,
    INDEX_BITS,
    SITES_TOPIC,
    UNDELIVERED_TOPIC,
    Scope,
    get_bucket_depth,
)
from cellmesh.protocol.values import (
    MAX_TEMPERATURE_C,
    MIN_TEMPERATURE_C,
    RING_SIZE,
    MessageId,
    pack_telemetry,
)
from cellmesh.protocol.wire import frames
from cellmesh.protocol.wire.frame_codec import ENTRY_HASH_BITS, MAX_FIELD_BITS, FrameBody
from cellmesh.protocol.wire.reed_solomon import LOCATOR_MODULUS, get_value_modulus

ENTRY_TYPES = get_args(Entry)
UPDATE_TYPES = (*ENTRY_TYPES, frames.Fragment)
# Derived from the unions, so that a new type without a generator fails the tests.
ITEM_TYPES = (*UPDATE_TYPES, *(each for each in get_args(frames.Item) if each is not frames.Update))
MAX_COUNTER = 1 << 30
MAX_COORDINATE = 1 << 28  # Exceeds half of the equator on the finest grid.


def encode_items(network, origin, items):
    body = FrameBody(network, origin, 1 << 16)
    assert all(map(body.add_item, items))
    return body.writer.to_bytes()


class ItemGenerator:
    def __init__(self, rng, origin, sessions=()):
        self._rng = rng
        self._origin = origin
        self._sessions = [Session(origin.sender, 1, origin.session_id), *sessions]

    def draw_item(self, item_type):
        content = self.draw_content(item_type)
        if item_type not in UPDATE_TYPES:
            return content
        time_us = self._origin.time_us
        created_us = time_us - self._draw_integer(time_us + 1)
        has_lost_disk = item_type in (Message, frames.Fragment) and self._rng.random() < 0.5
        return frames.Update(content, created_us, has_lost_disk)

    def draw_content(self, item_type):
        name = re.sub("[A-Z]", lambda match: "_" + match[0].lower(), item_type.__name__)
        return getattr(self, f"_draw{name}")()

    def _draw_integer(self, maximum=MAX_COUNTER):
        small = self._rng.randint(0, min(3, maximum))
        return self._rng.choice((small, small, self._rng.randint(0, maximum), maximum))

    def _draw_tuple(self, draw_element, min_count=0, max_count=3):
        return tuple(draw_element() for _ in range(self._rng.randint(min_count, max_count)))

    def _draw_address(self):
        return self._draw_integer(MAX_NODE_COUNT - 1)

    def _draw_tick(self):
        tick = self._origin.time_us // TICK_US
        return tick - self._draw_integer(tick)

    def _draw_text(self):
        return "".join(self._draw_tuple(lambda: self._rng.choice("ae T1~é🚒"), 0, 8))

    def _draw_value(self, kind):
        rng = self._rng
        if kind == POSITION:
            return tuple(self._draw_integer(MAX_COORDINATE) * rng.choice((1, -1)) for _ in "xy")
        if kind == TELEMETRY:
            temperature_c = rng.randint(MIN_TEMPERATURE_C, MAX_TEMPERATURE_C)
            return pack_telemetry(self._draw_integer(100), temperature_c)
        return self._draw_text()

    def _draw_cell(self, kind):
        subtick = self._rng.choice((0, self._draw_integer(SUBTICK_MASK)))
        return Cell(self._draw_tick() << SUBTICK_BITS | subtick, self._draw_value(kind))

    def _draw_optional_cell(self, kind):
        return self._draw_cell(kind) if kind in ROW_KINDS and self._rng.randrange(4) else None

    def _draw_text_sequences(self):
        return tuple(self._draw_integer() for _ in TEXT_KINDS)

    def _draw_recipient(self):
        channel = FIRST_CHANNEL_CODE + self._draw_integer()
        hashed_channel = FIRST_HASHED_CODE + self._rng.getrandbits(32)
        return self._rng.choice((self._draw_address(), FIRST_CHANNEL_CODE, channel, hashed_channel))

    def _draw_session(self):
        rng = self._rng
        if rng.randrange(3):
            return rng.choice(self._sessions)
        session_id = rng.getrandbits(SESSION_ID_BITS)
        history_id = self._draw_integer((1 << SHORT_ID_BITS) - 1)
        return Session(self._draw_address(), self._draw_integer(), session_id, history_id)

    def _draw_cell_write(self):
        session, kind = self._draw_session(), self._rng.choice(CELL_KINDS)
        if kind in ROW_KINDS:
            sequence, value = self._draw_cell(kind)
            lineage = self._draw_tuple(
                lambda: (self._draw_integer(), self._rng.getrandbits(SHORT_ID_BITS))
            )
            value, pause_s = self._rng.choice((value, None)), self._draw_integer()
            offset_s = self._rng.choice((self._draw_integer(1 << 40), None))
            return CellWrite(
                session, kind, sequence, value, sequence, (), lineage, pause_s, offset_s
            )
        sequence, stamp = 1 + self._draw_integer(), self._draw_integer(1 << 40)
        short_ids = self._draw_tuple(lambda: self._rng.getrandbits(SHORT_ID_BITS))
        return CellWrite(session, kind, sequence, self._draw_text(), stamp, short_ids)

    def _draw_session_end(self):
        cells = (cell and tuple(cell) for cell in map(self._draw_optional_cell, ROW_KINDS))
        return SessionEnd(self._draw_session(), *cells, self._draw_text_sequences())

    def _draw_message(self):
        session, number = self._draw_session(), 1 + self._draw_integer()
        links = [Link(self._draw_recipient(), session.session_id, number)]
        for _ in range(self._rng.randint(0, 3)):
            session_id, link_number = self._draw_session().session_id, 1 + self._draw_integer()
            if session_id != links[-1].session_id or link_number < links[-1].number:
                links.append(Link(self._draw_recipient(), session_id, link_number))
        body = self._rng.randbytes(self._draw_integer(205))
        has_lost_disk = len(body) % 2 == 1
        recipient = links.pop(0).recipient
        confirmed = tuple(link for link in links if is_direct(link.recipient) and link.number % 2)
        epochs = range(session.epoch - 1, 0, -1 - number % 3)[: len(body) % 3]
        return Message(
            session,
            number,
            recipient,
            tuple(links),
            body,
            has_lost_disk,
            confirmed,
            are_links_held=number % 3 == 0,
            are_links_complete=number % 4 == 0,
            ancestors=tuple((epoch, epoch % (1 << SHORT_ID_BITS)) for epoch in epochs),
            public_key=bytes(range(KEY_SIZE_BYTES)) * (number % 5 == 0),
            lost_numbers=tuple((each.session_id, each.number) for each in links if has_lost_disk),
        )

    def _draw_lost_session(self):
        return LostSession(self._draw_session())

    def _draw_receipt(self):
        session = self._draw_session()
        return Receipt(MessageId(session.owner, session.session_id, 1 + self._draw_integer()))

    def _draw_message_request(self):
        session, first_number = self._draw_session(), 1 + self._draw_integer()
        offsets = self._draw_tuple(lambda: self._draw_integer(RING_SIZE - 1), 1)
        return MessageRequest(
            self._draw_address(),
            session.owner,
            session.session_id,
            tuple(sorted({first_number + offset for offset in offsets})),
            self._draw_tick(),
            self._rng.random() < 0.5,
        )

    def _draw_walk_in(self):
        rng = self._rng
        channels = self._draw_tuple(lambda: rng.choice(("#all", "#" + self._draw_text())))
        kind, key = rng.choice(list(NodeKind)), rng.randbytes(KEY_SIZE_BYTES)
        return WalkIn(Member(self._draw_address(), self._draw_text(), kind, channels, key))

    def _draw_site(self):
        return Site(self._draw_address(), self._draw_integer(), self._draw_value(POSITION))

    def _draw_fragment(self):
        rng, last_index = self._rng, self._draw_integer()
        return frames.Fragment(
            self._draw_integer((1 << ENTRY_HASH_BITS) - 1),
            self._draw_integer(last_index),
            last_index + 1,
            rng.randbytes(self._draw_integer(100)),
        )

    def _draw_scope(self):
        topic = self._rng.choice(
            (CELLS_TOPIC, SITES_TOPIC, UNDELIVERED_TOPIC, self._draw_recipient())
        )
        depth = get_bucket_depth(topic) + self._draw_integer(INDEX_BITS - get_bucket_depth(topic))
        return Scope(topic, depth, self._draw_integer((1 << depth) - 1))

    def _draw_digest(self):
        value = self._draw_integer((1 << FINGERPRINT_BITS) - 1)
        return frames.Digest(self._draw_scope(), value, bool(self._rng.getrandbits(1)))

    def _draw_acknowledgement(self):
        entry = self.draw_content(self._rng.choice(ENTRY_TYPES))
        return frames.Acknowledgement(entry.fingerprint, self._draw_integer())

    def _draw_reservation(self):
        origin = self._origin
        return frames.Reservation(self._draw_address() if origin.is_turn else origin.sender)

    def _draw_inventory(self):
        hashes = self._draw_tuple(lambda: self._rng.getrandbits(frames.INVENTORY_HASH_BITS), 0, 30)
        return frames.Inventory(self._draw_scope(), hashes)

    def _draw_row(self, address):
        cells = [self._draw_optional_cell(kind) for kind in CELL_KINDS]
        form = self._rng.choice(list(Form))
        return build_row(address, form, self._draw_tick(), cells, self._draw_text_sequences())

    def _draw_rows(self):
        if not self._origin.is_turn:
            sender = self._origin.sender
            predecessors = range(max(0, sender - frames.PREDECESSOR_COUNT), sender)
            addresses = [each for each in predecessors if self._rng.getrandbits(1)]
            return frames.Rows(tuple(map(self._draw_row, [*addresses, sender])))
        rows = tuple(map(self._draw_row, sorted(set(self._draw_tuple(self._draw_address, 1, 8)))))
        has_check = any(row.form for row in rows)
        return frames.Rows(rows, self._rng.getrandbits(SESSION_ID_BITS) * has_check)

    def _draw_liveness_set(self):
        first_address = self._draw_address()
        count = 1 + self._draw_integer(MAX_NODE_COUNT - 1 - first_address)
        span = range(first_address, first_address + count)
        step = self._draw_tick() * TICK_US // frames.LIVENESS_STEP_US
        addresses = set(self._draw_tuple(lambda: span[self._draw_integer(count - 1)], 0, 8))
        exceptions = tuple((address, self._draw_integer(20)) for address in sorted(addresses))
        return frames.LivenessSet(step, span, exceptions)

    def _draw_sketch(self):
        rng, capacity, stride = self._rng, self._rng.randint(1, 5), 1 + self._draw_address()
        widths = tuple(self._draw_integer(MAX_FIELD_BITS) for _ in range(frames.SKETCH_FIELD_COUNT))
        return frames.Sketch(
            stride,
            rng.randrange(stride),
            widths,
            tuple(rng.randrange(LOCATOR_MODULUS) for _ in range(2 * capacity)),
            tuple(rng.randrange(get_value_modulus(sum(widths))) for _ in range(capacity)),
            rng.getrandbits(frames.CHECK_BITS),
        )

    def _draw_session_parity(self):
        rng, stride = self._rng, 1 + self._draw_integer(20)
        span = range(self._draw_address(), MAX_NODE_COUNT, stride)
        addresses = set(self._draw_tuple(lambda: span[self._draw_integer(len(span) - 1)], 1, 8))
        sums = self._draw_tuple(lambda: self._draw_integer(1 << 60), 1, 8)
        check = rng.getrandbits(frames.CHECK_BITS)
        return frames.SessionParity(stride, tuple(sorted(addresses)), sums, check)

    def _draw_route(self):
        return frames.Route(
            self._draw_integer(2 * MAX_NODE_COUNT - 1),
            self._draw_tick(),
            self._draw_integer(),
            self._rng.choice((None, self._draw_address())),
            self._rng.randint(-9, 36),
        )

    def _draw_turn_usage(self):
        claims = tuple(
            frames.Claim(address, self._draw_integer())
            for address in (self._origin.sender, *self._draw_tuple(self._draw_address))
        )
        checks = self._draw_tuple(lambda: self._rng.getrandbits(frames.SENDER_CHECK_BITS), 0, 24)
        return frames.TurnUsage(claims, checks, bool(self._rng.getrandbits(1)))

    def _draw_shutdown(self):
        return frames.Shutdown()

    def _draw_congestion(self):
        return frames.Congestion()

    def _draw_parity_request(self):
        return frames.ParityRequest(self._draw_integer(), self._draw_integer())
