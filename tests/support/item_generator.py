"""Random well-formed items, biased towards boundary values and the sessions of a real mesh."""

import re
from typing import get_args

from cellmesh.protocol.calls import NO_CALL, CallValue, pack_call
from cellmesh.protocol.core import records
from cellmesh.protocol.core.call_log import join_logs
from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.recipients import FIRST_CHANNEL_CODE, FIRST_HASHED_CODE, FIRST_NAME_CODE
from cellmesh.protocol.core.records import POSITION, ROW_KINDS, TELEMETRY, Cell, Message, Receipt
from cellmesh.protocol.core.rows import TICK_MS, TICK_US, Form, build_row
from cellmesh.protocol.core.text_hashes import CALL_HASH_BITS
from cellmesh.protocol.key_tree import LABEL_SIZE_BYTES, list_subsets
from cellmesh.protocol.provisioning import KEY_SIZE_BYTES, MAX_NODE_COUNT, NodeKind
from cellmesh.protocol.signatures import SIGNATURE_SIZE_BYTES
from cellmesh.protocol.text import compress_text
from cellmesh.protocol.values import (
    MAX_TEMPERATURE_C,
    MIN_TEMPERATURE_C,
    RING_SIZE,
    MessageId,
    pack_telemetry,
)
from cellmesh.protocol.wire import frames, repair_codec
from cellmesh.protocol.wire.confirmation_codec import NEIGHBOUR_COUNT
from cellmesh.protocol.wire.frame_codec import MAX_RECORD_SIZE_BYTES, FrameBody

RECORD_TYPES = get_args(records.Record)
UPDATE_TYPES = (*RECORD_TYPES, frames.Fragment)
# Derived from the unions, so that a new type without a generator fails the tests.
ITEM_TYPES = (*UPDATE_TYPES, *(each for each in get_args(frames.Item) if each is not frames.Update))
MAX_COUNTER = 1 << 29
MAX_COORDINATE = 1 << 28  # Exceeds half of the equator on the finest grid.


def encode_items(network, origin, items):
    body = FrameBody(network, origin, 1 << 16)
    assert all(map(body.add_item, items))
    return body.writer.to_bytes()


class ItemGenerator:
    """`sessions` are the (owner, session id) that most messages and receipts have."""

    def __init__(self, rng, origin, sessions=()):
        self._rng = rng
        self._origin = origin
        self._sessions = [origin[:2], *sessions]

    def draw_item(self, item_type):
        content = self.draw_content(item_type)
        if item_type not in UPDATE_TYPES:
            return content
        time_us = self._origin.time_us
        return frames.Update(content, time_us - self._draw_integer(time_us + 1))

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

    def _draw_call(self):
        rng = self._rng
        session_id, number = rng.choice((0, rng.getrandbits(32))), 1 + self._draw_integer(999)
        return pack_call(CallValue(session_id, number, self._draw_text(), rng.random() < 0.5))

    def _draw_text(self):
        return "".join(self._draw_tuple(lambda: self._rng.choice("ae T1~é🚒"), 0, 8))

    def _draw_reservation(self):
        origin = self._origin
        return frames.Reservation(self._draw_address() if origin.is_turn else origin.sender)

    def _draw_liveness_set(self):
        first_address = self._draw_address()
        count = 1 + self._draw_integer(MAX_NODE_COUNT - 1 - first_address)
        span = range(first_address, first_address + count)
        step = self._draw_tick() * TICK_US // frames.LIVENESS_STEP_US
        addresses = set(self._draw_tuple(lambda: span[self._draw_integer(count - 1)], 0, 8))
        exceptions = tuple((address, self._draw_integer(20)) for address in sorted(addresses))
        return frames.LivenessSet(step, span, exceptions)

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

    def _draw_link_checks(self):
        checks = self._draw_tuple(lambda: self._rng.getrandbits(frames.SENDER_CHECK_BITS), 0, 60)
        return frames.LinkChecks(checks)

    def _draw_weak_reader_marker(self):
        return frames.WeakReaderMarker()

    def _draw_turn_report(self):
        ages = {1 + each for each in self._draw_tuple(self._draw_integer)}
        phase = self._rng.choice(list(frames.Phase))
        is_late = phase is frames.Phase.DOWN and self._rng.random() < 0.5
        tree_fields = self._draw_integer(), self._rng.random() < 0.5
        return frames.TurnReport(
            self._draw_integer(), tuple(sorted(ages)), phase, is_late, *tree_fields
        )

    def _draw_congestion(self):
        return frames.Congestion()

    def _draw_call_marker(self):
        return frames.CallMarker()

    def _draw_peer_marker(self):
        return frames.PeerMarker(self._rng.choice((None, self._rng.randrange(MAX_NODE_COUNT))))

    def _draw_stamp(self):
        """Return a recent, a future or a converted stamp."""
        rng = self._rng
        stamp = self._draw_tick() * TICK_MS + rng.choice((0, self._draw_integer(TICK_MS - 1)))
        offsets = (0, self._draw_integer(1 << 36), -records.CONVERTED_STAMP_OFFSET)
        return stamp + rng.choices(offsets, (8, 1, 1))[0]

    def _draw_value(self, kind):
        rng = self._rng
        match kind:
            case records.POSITION | records.SITE:
                return tuple(self._draw_integer(MAX_COORDINATE) * rng.choice((1, -1)) for _ in "xy")
            case records.LINKS:
                return bytes(self._draw_tuple(lambda: rng.randint(0, records.LOST_LEVEL), 0, 60))
            case records.TELEMETRY:
                temperature_c = rng.randint(MIN_TEMPERATURE_C, MAX_TEMPERATURE_C)
                return pack_telemetry(self._draw_integer(100), temperature_c)
            case records.IDENTITY | records.STATUS:
                return self._draw_text()
            case records.EMERGENCY:
                return rng.choice((NO_CALL, "!" + self._draw_text(), self._draw_call()))
            case records.CALL_LOG:
                calls = (self._draw_call(), *self._draw_tuple(self._draw_call))
                log = self._draw_integer(99), tuple((rng.getrandbits(41), each) for each in calls)
                return join_logs(log, log)
            case records.END:
                cells = (self._draw_optional_cell(0, each) for each in ROW_KINDS)
                flags = rng.choice(((), (True,)))
                notice = (*(cell and cell[2:] for cell in cells), *flags, self._draw_text_hash())
                return rng.choice((None, notice, notice))
            case records.MEMBER:
                channels = self._draw_tuple(lambda: rng.choice(("#all", "#" + self._draw_text())))
                key = rng.choice((rng.randbytes(KEY_SIZE_BYTES), bytes(KEY_SIZE_BYTES)))
                return self._draw_text(), rng.choice(list(NodeKind)).value, channels, key
            case records.ROSTER:
                name, node_kind, channels, key = self._draw_value(records.MEMBER)
                identity = rng.choice((None, (name, node_kind, key)))
                signature = rng.randbytes(SIGNATURE_SIZE_BYTES)
                return self._draw_tuple(self._draw_text), channels, identity, signature
            case records.REVOCATION:
                revoked = tuple(sorted(set(self._draw_tuple(self._draw_address, 1))))
                copies = rng.randbytes(LABEL_SIZE_BYTES * len(list_subsets(revoked)))
                return revoked, self._draw_integer(), copies, rng.randbytes(SIGNATURE_SIZE_BYTES)
            case records.FORK:
                return self._draw_session()[1]
            case records.LOSS:
                return rng.choice((None, self._draw_stamp()))
        raise NotImplementedError(f"{kind=} has no generator")

    def _draw_text_hash(self):
        return self._draw_integer((1 << records.TEXT_HASH_BITS) - 1)

    def _draw_optional_cell(self, owner, kind):
        cell = Cell(owner, kind, self._draw_stamp(), self._draw_value(kind))
        return cell if self._rng.randrange(4) else None

    def _draw_cell(self):
        kind = self._rng.randrange(records.KIND_COUNT)
        return Cell(self._draw_address(), kind, self._draw_stamp(), self._draw_value(kind))

    def _draw_recipient(self):
        channels = (FIRST_CHANNEL_CODE, FIRST_CHANNEL_CODE + self._draw_integer())
        hashed_code = self._rng.choice((FIRST_HASHED_CODE, FIRST_NAME_CODE))
        return self._rng.choice(
            (self._draw_address(), *channels, hashed_code + self._rng.getrandbits(32))
        )

    def _draw_session(self):
        if self._rng.randrange(3):
            return self._rng.choice(self._sessions)
        return self._draw_address(), self._draw_integer((1 << records.SESSION_ID_BITS) - 1)

    def _draw_message(self):
        rng, (owner, session_id), number = self._rng, self._draw_session(), 1 + self._draw_integer()
        links = self._draw_tuple(
            lambda: (self._draw_session()[1], 1 + self._draw_integer()), 0, records.MAX_LINK_COUNT
        )
        is_urgent = rng.random() < 0.3
        bodies = (None, rng.randbytes(self._draw_integer(205)), compress_text(self._draw_text()))
        return Message(
            owner,
            session_id,
            number,
            self._draw_stamp(),
            self._draw_integer((1 << records.CHAIN_ID_BITS) - 1),
            self._draw_recipient(),
            self._draw_integer(number - 1),
            tuple(link for link in links if link[0] != session_id or link[1] < number),
            rng.choice(bodies),
            is_urgent,
            rng.random() < 0.3,
            rng.choice((None, self._draw_value(POSITION))) if is_urgent else None,
            rng.choice((None, None, self._draw_last_messages(number))),
        )

    def _draw_last_messages(self, number):
        def draw_entry():
            link = self._draw_session()[1], 1 + self._draw_integer(number - 1)
            return self._draw_recipient(), link

        return self._draw_tuple(draw_entry, 0, records.MAX_LAST_MESSAGE_COUNT)

    def _draw_receipt(self):
        number, recipient = 1 + self._draw_integer(), self._draw_recipient()
        last_number = number + self._draw_integer()
        return Receipt(*self._draw_session(), number, self._draw_stamp(), last_number, recipient)

    def _draw_missing_messages(self):
        (sender, session_id), first_number = self._draw_session(), 1 + self._draw_integer()
        offsets = self._draw_tuple(lambda: self._draw_integer(RING_SIZE - 1), 1, 6)
        numbers = tuple(sorted({first_number + offset for offset in offsets}))
        return MissingMessages(sender, numbers, self._rng.choice((None, session_id)))

    def _draw_fragment(self):
        size_bytes = 1 + self._draw_integer(MAX_RECORD_SIZE_BYTES - 1)
        offset = self._draw_integer(size_bytes - 1)
        data = self._rng.randbytes(self._draw_integer(min(100, size_bytes - offset)))
        series = self._draw_integer((1 << frames.SERIES_BITS) - 1)
        return frames.Fragment(self._draw_fingerprint(), size_bytes, offset, data, series)

    def _draw_fingerprint(self):
        return self._draw_integer((1 << frames.FINGERPRINT_BITS) - 1)

    def _draw_acknowledgement(self):
        return frames.Acknowledgement(self._draw_fingerprint(), self._draw_integer())

    def _draw_confirmations(self):
        rng, origin = self._rng, self._origin
        message_id = MessageId(*self._draw_session(), 1 + self._draw_integer())
        if (is_request := rng.random() < 0.3) or origin.is_turn:
            mask = (1 + self._draw_integer()) << self._draw_integer(MAX_NODE_COUNT - 30)
        else:
            bits = 1 << NEIGHBOUR_COUNT | rng.getrandbits(NEIGHBOUR_COUNT)
            mask = (
                bits << origin.sender >> NEIGHBOUR_COUNT | rng.randrange(2) << self._draw_address()
            )
        return frames.Confirmations(message_id, mask, is_request)

    def _draw_joint_confirmations(self):
        mask = 1 << self._origin.sender | 1 << self._rng.randrange(MAX_NODE_COUNT)
        return frames.JointConfirmations(self._rng.getrandbits(frames.JOINT_DIGEST_BITS), mask)

    def _draw_range(self, max_count):
        """Return a topic, and at least two descending bounds."""
        topics = (self._rng.randint(frames.ROWS_TOPIC, frames.ALL_TOPIC), self._draw_recipient())
        limit = repair_codec.get_key_limit(topic := self._rng.choice(topics), self._origin)
        bounds = set()
        while len(bounds) < 2:
            bounds = set(self._draw_tuple(lambda: limit - self._draw_integer(limit), 2, max_count))
        return topic, tuple(sorted(bounds, reverse=True))

    def _draw_summary(self):
        has_counts = self._rng.random() < 0.5
        topic, bounds = self._draw_range(8)
        count = len(bounds) - 1
        if count == 1 and topic >= 0:
            count += self._draw_integer(repair_codec.MAX_RANGE_COUNT - 1)
        hashes = tuple(self._rng.getrandbits(frames.SUMMARY_HASH_BITS) for _ in range(count))
        topics = tuple(range(topic, topic + count // (len(bounds) - 1)))
        if len(topics) > 1 and self._rng.random() < 0.5:
            topics = (topic, *(self._draw_recipient() for _ in topics[1:]))
        counts = tuple(self._draw_integer(1000) for _ in hashes if has_counts)
        hashes = tuple(count and x for x, count in zip(hashes, counts, strict=False)) or hashes
        return frames.Summary(topics, bounds, hashes, counts)

    def _draw_filter(self):
        (topic, (end, start)), unit_bits = self._draw_range(2), repair_codec.FILTER_SIZE_UNIT_BITS
        size_bits = unit_bits * self._draw_integer(repair_codec.MAX_FILTER_SIZE_BITS // unit_bits)
        return frames.Filter(topic, start, end, size_bits, self._rng.getrandbits(size_bits))

    def _draw_row(self, address):
        cells = tuple(self._draw_optional_cell(address, kind) for kind in (POSITION, TELEMETRY))
        created_us = tuple(self._rng.choice((-1, 1 << 60)) for _ in cells)
        form = self._rng.choice(list(Form))
        call_hash = self._rng.choice((0, self._draw_integer((1 << CALL_HASH_BITS) - 1)))
        text_hash = call_hash << records.TEXT_HASH_BITS | self._draw_text_hash()
        return build_row(address, form, self._draw_tick(), cells, created_us, text_hash)

    def _draw_rows(self):
        if not self._origin.is_turn:
            sender = self._origin.sender
            predecessors = range(max(0, sender - frames.PREDECESSOR_COUNT), sender)
            addresses = [each for each in predecessors if self._rng.getrandbits(1)]
            return frames.Rows(tuple(map(self._draw_row, [*addresses, sender])))
        rows = tuple(map(self._draw_row, sorted(set(self._draw_tuple(self._draw_address, 1, 8)))))
        return frames.Rows(rows)
