"""A relay sends the evidence that its readers lack, and stops once they have had it."""

import numpy as np
import pytest

from cellmesh.protocol.access.coverage import Coverage
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import POSITION, Cell
from cellmesh.protocol.core.rows import TICK_MS, Form, Row
from cellmesh.protocol.sync.expiry_risks import HEARTBEAT_GAIN
from cellmesh.protocol.sync.row_selection import RowSelector
from cellmesh.protocol.wire.frames import LIVENESS_STEP_US, LivenessSet

NOW_US = 480 * SECOND_US  # Before the first set with ages.


def list_sets(relay, liveness):
    body = relay.create_body(now_us=NOW_US)
    liveness.add_set(body, NOW_US)
    return body.items


def create_liveness(relay):
    relay.state.note_alive(range(10, 640, 2), 300 * SECOND_US, NOW_US)
    return relay.create_liveness(NOW_US)


def test_sets_of_a_cold_start_cover_every_heard_owner_and_then_stop(ridge):
    liveness = create_liveness(ridge)
    sets = [item for _ in range(40) for item in list_sets(ridge, liveness)]
    assert all(any(item.mask >> owner & 1 for item in sets) for owner in range(10, 640, 2))
    assert list_sets(ridge, liveness) == []


@pytest.mark.parametrize("exposed_span", [range(320), range(320, 640)])
def test_set_covers_the_owners_that_overheard_sets_omitted(ridge, exposed_span):
    liveness = create_liveness(ridge)
    item = LivenessSet(ridge.mesh_us // LIVENESS_STEP_US + 5, exposed_span, ())
    liveness.risks.note_turn([item], 3, ridge.mesh_us + NOW_US)
    (item,) = list_sets(ridge, liveness)
    assert item.span[len(item.span) // 2] not in exposed_span


@pytest.mark.parametrize(("gain", "expected_address"), [(0, 1), (8, 9)])
def test_heartbeat_of_an_expiring_owner_goes_before_a_fix(ridge, gain, expected_address):
    coverage = Coverage(ridge.context, ridge.grid, ridge.state.store)
    selector = RowSelector(ridge.context, ridge.grid, ridge.state, coverage)
    ridge.state.note_alive([1, 9], 0, 0)
    row = Row(1, Form.FIX, 1, Cell(1, POSITION, TICK_MS, (1, 0)))
    selector.note_rows([row], [row], 0, 0)
    selector.set_evidence_gains(np.array([0.0] * 9 + [gain]))
    assert selector.list_rows(1, 0)[0][0].address == expected_address
    assert selector.count_overdue_owners() == bool(gain)


def test_relay_renews_the_readers_that_hear_no_other_relay(ridge, ben, timeline):
    """The relay overhears sets that would suffice, but a ridge hides them from the reader."""
    owners, liveness, reader = range(10, 640), ridge.create_liveness(0), ben.create_liveness(0)
    liveness.has_many_repeaters = liveness.has_parallel_paths = True
    ages_us, set_count = [], 0
    for turn_index in range(120):
        timeline.advance(30)
        now_us, step = ridge.now_us, ridge.mesh_us // LIVENESS_STEP_US
        ridge.state.note_alive(owners, now_us - 150 * SECOND_US, now_us)
        liveness.risks.note_turn([LivenessSet(step - 1, range(640), ())], 10, ridge.mesh_us)
        liveness.add_set(body := ridge.create_body(now_us=now_us), now_us)
        for item in body.items:
            reader.merge_set(item, now_us)
        set_count += len(body.items)
        if turn_index >= 20:
            ages_us.append(now_us - min(ben.state.presence.heard_us[each] for each in owners))
    assert max(ages_us) <= 480 * SECOND_US and set_count <= 20


def test_radio_that_is_switched_on_calls_for_no_heartbeat(ridge, timeline):
    ridge.state.note_alive([11], 1700 * SECOND_US, 1700 * SECOND_US)
    timeline.advance(1800)
    liveness = ridge.create_liveness(ridge.now_us)
    for _ in range(2):  # The turns of this minute.
        liveness.compute_gains(ridge.now_us)
    ridge.state.note_alive([10], ridge.now_us, ridge.now_us)
    assert liveness.compute_gains(ridge.now_us)[10] < HEARTBEAT_GAIN


def test_vouched_heartbeat_of_a_gone_owner_precedes_a_new_position(ridge):
    coverage = Coverage(ridge.context, ridge.grid, ridge.state.store)
    selector = RowSelector(ridge.context, ridge.grid, ridge.state, coverage)
    now_us, tick = 1800 * SECOND_US, 60
    ridge.state.note_alive([1, 9], now_us, now_us)
    earlier, update = (
        Row(1, Form.FIX, tick, Cell(1, POSITION, tick * TICK_MS - age_ms, (age_ms, 0)))
        for age_ms in (1000, 0)
    )
    selector.note_rows([earlier], [earlier], 10, now_us)
    selector.note_rows([update], [update], 0, now_us)
    selector.note_rows([Row(9, Form.HEARTBEAT, tick)], (), 0, now_us)
    assert selector.list_rows(1, now_us)[0][0].address == 9


def test_first_position_of_a_late_owner_is_sent_more_often_than_an_update(ridge):
    """Every reader has that owner as gone, or without a position, until the row arrives."""
    coverage = Coverage(ridge.context, ridge.grid, ridge.state.store)
    selector = RowSelector(ridge.context, ridge.grid, ridge.state, coverage)
    now_us, tick = 1800 * SECOND_US, 60
    ridge.state.note_alive([1, 9], now_us, now_us)

    def create_fix(address, age_ms):
        position = Cell(address, POSITION, tick * TICK_MS - age_ms, (age_ms, 0))
        return Row(address, Form.FIX, tick, position)

    earlier, update, first = create_fix(1, 1000), create_fix(1, 0), create_fix(9, 0)
    selector.note_rows([earlier], [earlier], 10, now_us)
    selector.note_rows([first], [first], 1, now_us)  # One turn has had it.
    selector.note_rows([update], [update], 0, now_us)
    assert selector.list_rows(1, now_us)[0][0].address == 9
