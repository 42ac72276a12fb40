"""Reed-Solomon syndromes, the row sketch and the session parity."""

import random

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from cellmesh.protocol.cells.rows import POSITION, SUBTICK_BITS, TELEMETRY, TICK_US, Cell
from cellmesh.protocol.entries import SESSION_ID_MODULUS, Session
from cellmesh.protocol.gossip.row_sketch import add_sketch, merge_sketch
from cellmesh.protocol.gossip.session_parity import SessionCoder
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.values import pack_telemetry
from cellmesh.protocol.wire import reed_solomon
from cellmesh.protocol.wire.frame_codec import FrameBody, decode_items
from cellmesh.protocol.wire.frames import FrameOrigin
from cellmesh.protocol.wire.reed_solomon import LOCATOR_MODULUS

OWNERS = range(10, 90)
TICK = 100
NOW_US = TICK * TICK_US
BODY_SIZE_BYTES = 120

reproducible = settings(deadline=None, derandomize=True, database=None)
addresses = st.integers(0, MAX_NODE_COUNT - 1)


@reproducible
@given(st.dictionaries(addresses, st.integers(1, LOCATOR_MODULUS - 1)), st.integers(0, 4))
@example({0: 1, MAX_NODE_COUNT - 1: LOCATOR_MODULUS - 1}, 0)
def test_twice_as_many_syndromes_as_errors_locate_them(errors, spare_count):
    syndromes = reed_solomon.compute_locators(errors, 2 * len(errors) + spare_count)
    assert reed_solomon.locate_errors(syndromes) == sorted(errors)


@reproducible
@given(st.dictionaries(addresses, st.integers(0, 2**70), min_size=1), st.integers(1, 70))
def test_as_many_syndromes_as_errors_give_their_values(errors, value_bits):
    modulus = reed_solomon.get_value_modulus(value_bits)
    errors = {address: value % (1 << value_bits) for address, value in errors.items()}
    syndromes = reed_solomon.compute_syndromes(errors, len(errors), modulus)
    assert reed_solomon.solve_errors(list(errors), syndromes, modulus) == list(errors.values())


def test_too_many_errors_are_seldom_located():
    """A random polynomial of degree 6 has 6 roots with a probability of about 1 / 720."""
    rng, false_count = random.Random(0), 0
    for _ in range(500):
        errors = {key: rng.randrange(1, LOCATOR_MODULUS) for key in rng.sample(range(1000), 9)}
        false_count += bool(reed_solomon.locate_errors(reed_solomon.compute_locators(errors, 12)))
    assert false_count <= 5


def create_session(owner, epoch=1):
    session_id = random.Random(f"{owner}/{epoch}").randrange(SESSION_ID_MODULUS)
    return Session(owner, epoch, session_id, 0 if epoch == 1 else owner)


def create_body(sender, frame_number):
    origin = FrameOrigin(sender.session.owner, 1, NOW_US + frame_number, True)
    return FrameBody(sender.context.network, origin, BODY_SIZE_BYTES)


def decode_body(receiver, body):
    return decode_items(receiver.context.network, body.origin, body.writer.to_bytes())


def hold_rows(stack, owners, tick, epoch=1):
    for owner in owners:
        rng, sequence = random.Random(f"{owner}/{tick}"), tick << SUBTICK_BITS | owner % 2
        position = Cell(sequence, (rng.randint(-500, 500), rng.randint(-500, 500)))
        telemetry = Cell(sequence, pack_telemetry(rng.randint(0, 100), 20)) if owner % 7 else None
        stack.merge_entries(create_session(owner, epoch))
        stack.state.replica.merge_cells(owner, position, telemetry, NOW_US)


def read_rows(stack, owners=OWNERS):
    return [(cells[POSITION], cells[TELEMETRY]) for cells in map(stack.state.get_cells, owners)]


def send_sketches(sender, receivers, frame_count):
    rng = random.Random(0)
    for frame_number in range(frame_count):
        add_sketch(body := create_body(sender, frame_number), sender.state, 0, rng)
        for receiver in receivers:
            (sketch,) = decode_body(receiver, body)
            merge_sketch(receiver.state, sketch, body.origin, NOW_US)


def test_the_same_sketches_repair_readers_that_lack_different_rows(ridge, ana, ben):
    hold_rows(ridge, OWNERS, TICK)
    hold_rows(ana, OWNERS[:4], TICK - 50)
    hold_rows(ana, OWNERS[4:], TICK)
    ben.merge_entries(*map(create_session, OWNERS))
    hold_rows(ben, OWNERS[:-4], TICK)
    assert read_rows(ana) != read_rows(ridge) != read_rows(ben)
    send_sketches(ridge, [ana, ben], 30)
    assert read_rows(ana) == read_rows(ridge) == read_rows(ben)


def test_sketch_replaces_no_newer_row(ridge, ana):
    hold_rows(ridge, OWNERS, TICK - 1)
    hold_rows(ana, OWNERS, TICK - 1)
    hold_rows(ana, OWNERS[:2], TICK)
    hold_rows(ridge, OWNERS[2:4], TICK)
    expected = read_rows(ana, OWNERS[:2]) + read_rows(ridge, OWNERS[2:])
    send_sketches(ridge, [ana], 30)
    assert read_rows(ana) == expected


def test_sketch_yields_no_row_of_another_session(ridge, ana):
    hold_rows(ridge, OWNERS, TICK - 1)
    hold_rows(ridge, OWNERS[:1], TICK, epoch=2)
    hold_rows(ana, OWNERS, TICK - 1)
    expected = read_rows(ana)
    send_sketches(ridge, [ana], 100)
    assert read_rows(ana) == expected


@pytest.mark.parametrize("stale_count", [12, 40, 80])
def test_sketch_beyond_its_capacity_yields_no_wrong_row(ridge, ana, stale_count):
    hold_rows(ridge, OWNERS, TICK)
    hold_rows(ana, OWNERS, TICK - 1)
    hold_rows(ana, OWNERS[stale_count:], TICK)
    old_rows = read_rows(ana)
    send_sketches(ridge, [ana], 200)
    for row, old_row, new_row in zip(read_rows(ana), old_rows, read_rows(ridge), strict=True):
        assert row in (old_row, new_row)


def read_sessions(stack, owners=OWNERS):
    return list(map(stack.state.sessions.get_session, owners))


def send_parity(sender, receiver_coder, frame_numbers, owner_count=OWNERS.stop):
    """Return the number of sums sent."""
    sum_count = 0
    for frame_number in frame_numbers:
        body = create_body(sender, frame_number)
        SessionCoder(sender.state, owner_count).add_parity(body, random.Random(frame_number))
        for item in decode_body(sender, body):
            receiver_coder.merge_parity(item, body.origin.salt, NOW_US)
            sum_count += len(item.sums)
    return sum_count


@pytest.mark.parametrize("missing_count", [1, 10, 80])
@pytest.mark.parametrize("epoch", [1, 5])
def test_sums_of_two_relays_yield_the_missing_sessions(ridge, ben, ana, missing_count, epoch):
    sessions = [create_session(owner, epoch) for owner in OWNERS]
    ridge.merge_entries(*sessions)
    ben.merge_entries(*sessions)
    ana.merge_entries(*sessions[missing_count:])
    coder, sum_count = SessionCoder(ana.state, OWNERS.stop), 0
    # With 20 spare equations, a random system over GF(2) is singular with a probability of 2^-20.
    for frame_number, sender in enumerate([ridge, ben] * 20):
        if sum_count < missing_count + 22:
            sum_count += send_parity(sender, coder, [frame_number])
    assert read_sessions(ana) == sessions


def test_sums_transfer_the_sessions_of_a_mesh_with_several_blocks(ridge, ana):
    owners = range(10, 400)
    ridge.merge_entries(*map(create_session, owners))
    send_parity(ridge, SessionCoder(ana.state, owners.stop), range(80), owners.stop)
    assert read_sessions(ana, owners) == list(map(create_session, owners))


@pytest.mark.parametrize("early_frame_count", [1, 2, 3])
def test_restart_during_a_transfer_yields_no_wrong_session(ridge, ana, early_frame_count):
    ridge.merge_entries(*map(create_session, OWNERS))
    coder = SessionCoder(ana.state, OWNERS.stop)
    send_parity(ridge, coder, range(early_frame_count))
    ridge.merge_entries(create_session(OWNERS[0], 2))
    allowed = {None, create_session(OWNERS[0]), *read_sessions(ridge)}
    for frame_number in range(early_frame_count, 30):
        send_parity(ridge, coder, [frame_number])
        assert set(read_sessions(ana)) <= allowed
    assert read_sessions(ana, OWNERS[1:]) == read_sessions(ridge, OWNERS[1:])


def test_sums_replace_the_outdated_sessions_on_a_readers_disk(ridge, ana):
    ana.merge_entries(*map(create_session, OWNERS))
    ana.context.flush_deferred_records()
    ana = ana.boot_successor()
    assert read_sessions(ana) == list(map(create_session, OWNERS))
    ridge.merge_entries(*(create_session(owner, 2) for owner in OWNERS))
    send_parity(ridge, SessionCoder(ana.state, OWNERS.stop), range(15))
    assert read_sessions(ana) == read_sessions(ridge)
