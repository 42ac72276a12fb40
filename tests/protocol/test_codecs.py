"""Round trips of every wire structure. `repr` compares them, because some compare by identity."""

import contextlib
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellmesh.protocol.cells.records import Form, describe_row
from cellmesh.protocol.cells.rows import MAX_COORDINATE, Cell, create_row
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frame_codec import Body, decode_body
from cellmesh.protocol.wire.frames import Role
from cellmesh.protocol.wire.header_codec import encode_header, read_header
from cellmesh.protocol.wire.item_codec import decode_preface, encode_item, encode_preface, read_item
from cellmesh.protocol.wire.record_codec import (
    encode_own_record,
    encode_records,
    read_own_record,
    read_records,
)
from cellmesh.protocol.wire.value_codec import ROW_AGE_UNIT_US, read_age, write_age
from tests.support.valley import Sender, get_author
from tests.support.wire_generator import WireGenerator

COUNTER = 1000
AUTHOR = get_author(0, 0, COUNTER)

property_settings = settings(max_examples=60, deadline=None, derandomize=True, database=None)
random_generators = st.randoms(use_true_random=True)
orders = st.integers(0, 9)
codes = st.one_of(
    st.tuples(st.just("unsigned"), st.integers(0, MAX_UNSIGNED), orders),
    st.tuples(st.just("signed"), st.integers(-(1 << 30), (1 << 30) - 1), orders),
    st.tuples(st.just("rice"), st.integers(0, 1023), orders),
    st.tuples(st.just("bits"), st.integers(0, 127), st.integers(7, 40)),
)


def read_whole(writer, read_value, *arguments):
    reader = BitReader(writer.to_bytes())
    value = read_value(reader, *arguments)
    reader.expect_end()
    return value


@property_settings
@given(st.lists(codes), st.binary(max_size=255))
def test_integer_codes_and_bytes_round_trip(fields, data):
    writer = BitWriter()
    for code, value, parameter in fields:
        getattr(writer, f"write_{code}")(value, parameter)
    writer.write_sized_bytes(data)
    reader = BitReader(writer.to_bytes())
    for code, value, parameter in fields:
        assert getattr(reader, f"read_{code}")(parameter) == value
    assert reader.read_sized_bytes() == data
    reader.expect_end()


@property_settings
@given(st.integers(-ROW_AGE_UNIT_US, 1 << 62))
def test_age_rounds_up_and_saturates(age_us):
    write_age(writer := BitWriter(), age_us)
    expected_us = min(max(age_us, 0), MAX_UNSIGNED * ROW_AGE_UNIT_US)
    assert expected_us <= read_whole(writer, read_age) < expected_us + ROW_AGE_UNIT_US


@settings(property_settings, max_examples=200)
@given(rng=random_generators)
def test_records_round_trip(network, rng):
    generator = WireGenerator(rng, network)
    records = generator.draw_records(12) or (generator.draw_record(0),)
    assert repr(read_whole(encode_records(network, records), read_records, network)) == repr(
        records
    )


@property_settings
@given(rng=random_generators, frame_tick=st.integers(0, 140_000))
def test_own_record_round_trips(network, rng, frame_tick):
    record = WireGenerator(rng, network).draw_own_record((9, 1))
    writer = encode_own_record(network, record, frame_tick)
    assert repr(read_whole(writer, read_own_record, network, 9, frame_tick)) == repr(record)


@property_settings
@given(rng=random_generators, ages_us=st.lists(st.integers(0, 10**10), min_size=1, max_size=8))
def test_no_record_arrives_younger_than_it_was_sent(network, rng, ages_us):
    generator = WireGenerator(rng, network)
    records = [generator.draw_record(0) for _ in ages_us]
    for address, (record, age_us) in enumerate(zip(records, ages_us, strict=True)):
        record.address, record.age_us = address, age_us
    decoded = read_whole(encode_records(network, records), read_records, network)
    assert all(each.age_us >= age_us for each, age_us in zip(decoded, ages_us, strict=True))


def test_position_difference_that_leaves_the_coordinate_range_is_malformed(network):
    rows = [
        create_row(network, address, 1, 1, 0, (None, Cell(0, (east, 0)), None, None))
        for address, east in enumerate((MAX_COORDINATE, MAX_COORDINATE + 1))
    ]
    writer = encode_records(network, [describe_row(row, Form.FIX) for row in rows])
    with pytest.raises(MalformedFrameError):
        read_whole(writer, read_records, network)


@settings(property_settings, max_examples=200)
@given(rng=random_generators)
def test_item_round_trips_with_any_implied_stream(network, rng):
    generator = WireGenerator(rng, network)
    item, implied = generator.draw_item(), generator.draw_optional(generator.draw_session)
    decoded = read_whole(
        encode_item(item, implied),
        lambda reader: read_item(reader, network, reader.read_rice(0), implied),
    )
    assert repr(decoded) == repr(item)


@property_settings
@given(rng=random_generators)
def test_preface_round_trips(network, rng):
    preface = WireGenerator(rng, network).draw_preface(9)
    assert decode_preface(network, 9, encode_preface(network, preface)) == preface


@settings(property_settings, max_examples=200)
@given(rng=random_generators, role=st.sampled_from(Role))
def test_header_round_trips(network, rng, role):
    header = WireGenerator(rng, network).draw_header(role)
    assert read_whole(encode_header(network, header), read_header, network) == header


def draw_body(network, rng, role):
    """Return a body of the sender `AUTHOR`, and its bytes."""
    generator = WireGenerator(rng, network)
    epoch, header = generator.draw_integer(), generator.draw_header(role)
    content = generator.draw_content(role, AUTHOR[:2])
    data = Sender(network, *AUTHOR[:2], epoch).encode_body(COUNTER, header, content)
    return Body(epoch, header, content), data


@pytest.mark.parametrize("role", Role, ids=lambda role: role.name)
@property_settings
@given(rng=random_generators)
def test_body_round_trips(network, role, rng):
    body, data = draw_body(network, rng, role)
    assert repr(decode_body(network, AUTHOR, data)) == repr(body)


@pytest.mark.parametrize("role", Role, ids=lambda role: role.name)
def test_truncated_or_extended_body_is_malformed(network, role):
    rng = random.Random(1)
    for _ in range(10):
        data = draw_body(network, rng, role)[1]
        for damaged in (data + b"\0", data + b"\x80", *(data[:end] for end in range(len(data)))):
            with pytest.raises(MalformedFrameError):
                decode_body(network, AUTHOR, damaged)


@settings(property_settings, max_examples=500)
@given(data=st.binary(max_size=243))
def test_decoder_raises_no_other_error(network, data):
    with contextlib.suppress(MalformedFrameError):
        assert decode_body(network, AUTHOR, data) is not None


@settings(property_settings, max_examples=300)
@given(rng=random_generators, role=st.sampled_from(Role))
def test_altered_body_is_malformed_or_can_be_encoded_again(network, rng, role):
    """A relay encodes what it has decoded."""
    data = draw_body(network, rng, role)[1]
    data = (int.from_bytes(data) ^ 1 << rng.randrange(8 * len(data))).to_bytes(len(data))
    try:
        epoch, header, content = decode_body(network, AUTHOR, data)
    except MalformedFrameError:
        return
    data = Sender(network, *AUTHOR[:2], epoch).encode_body(COUNTER, header, content)
    assert decode_body(network, AUTHOR, data).header == header
