"""Round trips of every item and record, and the decoder's response to other input."""

import contextlib

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellmesh.protocol.core.clock import MAX_WALL_CLOCK_US, MIN_CLOCK_US
from cellmesh.protocol.core.records import SESSION_ID_BITS, compute_fingerprint
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frame_codec import (
    AGE_UNIT_US,
    FrameBody,
    decode_items,
    decode_record,
    encode_record,
)
from cellmesh.protocol.wire.frames import FrameOrigin, Update
from tests.support.item_generator import ITEM_TYPES, RECORD_TYPES, ItemGenerator, encode_items

reproducible = settings(max_examples=60, deadline=None, derandomize=True, database=None)
origins = st.builds(
    FrameOrigin,
    st.integers(0, MAX_NODE_COUNT - 1),
    st.integers(0, (1 << SESSION_ID_BITS) - 1),
    st.integers(MIN_CLOCK_US, MAX_WALL_CLOCK_US),
    st.booleans(),
)
rngs = st.randoms(use_true_random=True)
item_type_lists = st.lists(st.sampled_from(ITEM_TYPES), min_size=1, max_size=5)


def assert_equivalent(decoded_items, expected_items):
    """Only a creation time may differ, by being rounded down."""
    for decoded, expected in zip(decoded_items, expected_items, strict=True):
        assert type(decoded) is type(expected)
        if not isinstance(expected, Update):
            assert decoded == expected
            continue
        assert decoded.content == expected.content
        if expected.created_us < 0:
            assert decoded.created_us < 0
        else:
            assert 0 <= expected.created_us - decoded.created_us < AGE_UNIT_US


@reproducible
@given(
    st.lists(st.tuples(st.integers(0, MAX_UNSIGNED), st.integers(0, 9))), st.binary(max_size=255)
)
def test_integer_codes_and_bytes_round_trip(fields, data):
    writer = BitWriter()
    for value, order in fields:
        writer.write_unsigned(value, order)
        writer.write_signed(value - (1 << 30), order)
        writer.write_rice(value % 1024, order)
    writer.write_sized_bytes(data)
    reader = BitReader(writer.to_bytes())
    for value, order in fields:
        assert reader.read_unsigned(order) == value
        assert reader.read_signed(order) == value - (1 << 30)
        assert reader.read_rice(order) == value % 1024
    assert reader.read_sized_bytes() == data
    reader.expect_end()


@pytest.mark.parametrize("item_type", ITEM_TYPES)
@reproducible
@given(origin=origins, rng=rngs)
def test_item_round_trips(network, item_type, origin, rng):
    items = [ItemGenerator(rng, origin).draw_item(item_type) for _ in range(3)]
    assert_equivalent(decode_items(network, origin, encode_items(network, origin, items)), items)


@pytest.mark.parametrize("record_type", RECORD_TYPES)
@reproducible
@given(origin=origins, rng=rngs)
def test_record_round_trips_without_a_frame(network, record_type, origin, rng):
    record = ItemGenerator(rng, origin).draw_content(record_type)
    decoded = decode_record(network, encode_record(network, record))
    assert (decoded, compute_fingerprint.__wrapped__(decoded)) == (
        record,
        compute_fingerprint(record),
    )


@reproducible
@given(origin=origins, rng=rngs, delays_us=st.lists(st.integers(0, 10**9), min_size=2))
def test_relaying_adds_no_error_to_a_creation_time(network, origin, rng, delays_us):
    items = expected = [ItemGenerator(rng, origin).draw_item(rng.choice(RECORD_TYPES))]
    for delay_us in delays_us:
        origin = origin._replace(time_us=origin.time_us + delay_us)
        items = decode_items(network, origin, encode_items(network, origin, items))
    assert_equivalent(items, expected)


@reproducible
@given(origin=origins, rng=rngs, item_types=item_type_lists, size_bytes=st.integers(0, 255))
def test_body_holds_only_the_items_that_fit(network, origin, rng, item_types, size_bytes):
    body = FrameBody(network, origin, size_bytes)
    items = list(filter(body.add_item, map(ItemGenerator(rng, origin).draw_item, item_types)))
    assert len(body.writer.to_bytes()) <= size_bytes
    assert body.purpose_sizes_bits.total() == body.writer.size_bits
    assert_equivalent(decode_items(network, origin, body.writer.to_bytes()), items)


@reproducible
@given(origin=origins, rng=rngs, item_types=item_type_lists)
def test_truncated_body_is_malformed_or_a_prefix_of_the_items(network, origin, rng, item_types):
    items = list(map(ItemGenerator(rng, origin).draw_item, item_types))
    data = encode_items(network, origin, items)
    for size_bytes in range(len(data)):
        with contextlib.suppress(MalformedFrameError):
            decoded = decode_items(network, origin, data[:size_bytes])
            assert len(decoded) < len(items)
            assert_equivalent(decoded, items[: len(decoded)])
    with pytest.raises(MalformedFrameError):
        decode_items(network, origin, data + b"\0")


def assert_malformed_or_encodable(network, origin, data):
    """A relay encodes again what it has decoded."""
    try:
        items = decode_items(network, origin, data)
    except MalformedFrameError:
        return
    assert decode_items(network, origin, encode_items(network, origin, items)) == items


@settings(reproducible, max_examples=1000)
@given(origin=origins, data=st.binary(max_size=255))
def test_arbitrary_body_is_malformed_or_can_be_encoded_again(network, origin, data):
    assert_malformed_or_encodable(network, origin, data)


@pytest.mark.parametrize("item_type", ITEM_TYPES)
@settings(reproducible, max_examples=15)
@given(origin=origins, rng=rngs)
def test_altered_body_is_malformed_or_can_be_encoded_again(network, item_type, origin, rng):
    data = encode_items(network, origin, [ItemGenerator(rng, origin).draw_item(item_type)])
    for bit_index in range(min(8 * len(data), 200)):
        altered = bytearray(data)
        altered[bit_index // 8] ^= 1 << bit_index % 8
        assert_malformed_or_encodable(network, origin, bytes(altered))
