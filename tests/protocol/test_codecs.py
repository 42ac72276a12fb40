"""Round trips of every wire structure. `repr` compares them, because rows compare by identity."""

import contextlib
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cellmesh.protocol.cells.rows import (
    CELL_KINDS,
    MAX_TICK,
    SUBTICK_BITS,
    Cell,
    apply_delta,
    compute_delta,
    update_row,
)
from cellmesh.protocol.wire.batch_codec import read_batch
from cellmesh.protocol.wire.bits import MAX_UNSIGNED, BitReader, BitWriter, MalformedFrameError
from cellmesh.protocol.wire.frame_codec import decode_body
from cellmesh.protocol.wire.frames import FrameType
from cellmesh.protocol.wire.item_codec import decode_preface, encode_item, encode_preface, read_item
from cellmesh.protocol.wire.row_codec import (
    ROW_AGE_UNIT_US,
    encode_delta,
    encode_row,
    read_age,
    read_delta,
    read_row,
    write_age,
)
from cellmesh.protocol.wire.schedule_codec import read_schedule, write_schedule
from tests.support.wire_generator import WireGenerator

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


@property_settings
@given(rng=random_generators)
def test_row_round_trips(network, rng):
    aged_row = WireGenerator(rng, network).draw_row()
    decoded = read_whole(encode_row(network, aged_row), read_row, network, aged_row.row.address)
    assert repr(decoded) == repr(aged_row)


@settings(property_settings, max_examples=300)
@given(rng=random_generators)
def test_delta_rebuilds_the_later_row_from_its_base(network, rng):
    generator = WireGenerator(rng, network)
    base = generator.draw_row().row
    base = update_row(network, base, base.tick, base.cells, is_ended=False)
    tick = base.tick + generator.draw_integer(MAX_TICK - base.tick)
    cells = list(base.cells)
    for kind in rng.sample(CELL_KINDS, rng.randint(0, 2)):
        sequence = max(rng.randint(base.tick, tick) << SUBTICK_BITS, base.order[2 + kind] + 1)
        if sequence >> SUBTICK_BITS <= tick:
            origin = generator.draw_optional(generator.draw_stamp, 0.2)
            cells[kind] = Cell(sequence, generator.draw_value(kind), origin)
    row = update_row(network, base, tick, tuple(cells), generator.draw_flag(0.2))
    delta = read_whole(encode_delta(compute_delta(base, row)), read_delta, row.address)
    assert repr(apply_delta(network, base, delta)) == repr(row)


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


@property_settings
@given(rng=random_generators, max_size_bytes=st.integers(1, 255))
def test_batch_round_trips_within_its_size(network, rng, max_size_bytes):
    batch, builder = WireGenerator(rng, network).draw_batch(max_size_bytes)
    writer = builder.encode()
    assert writer.size_bits == builder.size_bits <= 8 * max_size_bytes
    assert repr(read_whole(writer, read_batch, network)) == repr(batch)


@property_settings
@given(rng=random_generators)
def test_schedule_round_trips(network, rng):
    schedule = WireGenerator(rng, network).draw_schedule()
    write_schedule(writer := BitWriter(), schedule)
    assert read_whole(writer, read_schedule) == schedule


@pytest.mark.parametrize("frame_type", FrameType, ids=lambda frame_type: frame_type.name)
@property_settings
@given(rng=random_generators)
def test_frame_body_round_trips(network, frame_type, rng):
    body, writer = WireGenerator(rng, network).draw_body(frame_type, 0, 0)
    assert repr(decode_body(network, frame_type, 0, 0, writer.to_bytes())) == repr(body)


@pytest.mark.parametrize("frame_type", [each for each in FrameType if each is not FrameType.PARITY])
def test_truncated_or_extended_body_is_malformed(network, frame_type):
    """A parity frame's data has no length of its own, so only the tag protects its end."""
    generator = WireGenerator(random.Random(1), network)
    for _ in range(10):
        data = generator.draw_body(frame_type, 0, 0)[1].to_bytes()
        for damaged in (data + b"\0", data[:-1], data[: len(data) // 2], b""):
            with pytest.raises(MalformedFrameError):
                decode_body(network, frame_type, 0, 0, damaged)


@settings(property_settings, max_examples=500)
@given(frame_type=st.sampled_from(FrameType), data=st.binary(max_size=248))
def test_decoder_raises_no_other_error(network, frame_type, data):
    with contextlib.suppress(MalformedFrameError):
        assert decode_body(network, frame_type, 0, 0, data) is not None
