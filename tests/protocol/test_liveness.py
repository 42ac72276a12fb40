"""Evidence of every running owner of a large mesh reaches its readers long before the timeout."""

import random

import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import TELEMETRY
from cellmesh.protocol.core.rows import TICK_US, Form, Row
from cellmesh.protocol.sync.reporter import MAX_UNECHOED_COUNT, Reporter
from cellmesh.protocol.wire.frames import Rows
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation

OWNERS = range(10, 640)
NOW_US = 3600 * SECOND_US


def list_turns(relay, fresh_owners, turn_count, message_bits=0):
    """Return turns with only a liveness set. The other owners were heard 11 to 14 minutes ago."""
    state, rng = relay.state, random.Random(1)
    for owner in OWNERS:
        age_s = 120 if owner in fresh_owners else rng.randrange(660, 840)
        state.note_alive([owner], NOW_US - age_s * SECOND_US, NOW_US)
    liveness = relay.create_liveness(NOW_US)
    bodies = [relay.create_body(now_us=NOW_US) for _ in range(turn_count)]
    for body in bodies:
        liveness.add_set(body, NOW_US, message_bits)
    return bodies


@pytest.mark.parametrize("fresh_share", [0.5, 0.8, 0.95])
def test_three_minutes_of_turns_renew_every_fresh_owner(ridge, ben, fresh_share):
    fresh_owners = set(random.Random(2).sample(OWNERS, round(fresh_share * len(OWNERS))))
    liveness = ben.create_liveness(NOW_US)
    for body in list_turns(ridge, fresh_owners, 60):
        for item in body.items:
            liveness.merge_set(item, NOW_US)
    heard_us = ben.state.presence.heard_us
    assert max(NOW_US - heard_us[owner] for owner in fresh_owners) <= 450 * SECOND_US
    assert all(heard_us[owner] <= ridge.state.presence.heard_us[owner] for owner in OWNERS)


def test_long_set_leaves_room_for_a_long_message_in_many_turns(ridge):
    bodies = list_turns(ridge, set(OWNERS[::2]), 100, message_bits=650)
    assert sum(body.free_bits >= 650 for body in bodies) >= 30


@pytest.mark.slow
def test_cold_start_of_millbrook_reports_no_radio_gone(tmp_path):
    scenario = truncate_scenario(load_scenario("millbrook"), 1500)
    assert Simulation(RunSetup(scenario), tmp_path).finish().violations == []


@pytest.mark.parametrize("echo_form", [Form.FIX, Form.FULL])
def test_full_report_is_retried_if_only_its_fix_is_ever_echoed(ana, echo_form):
    state, reporter = ana.state, Reporter(ana.context, ana.grid, ana.state)
    for index in range(MAX_UNECHOED_COUNT + 1):
        ana.write_position(45 + index / 100)
        state.write_cell(TELEMETRY, index, 0)
        reporter.unechoed_row = state.get_row(ana.address, Form.FULL, 0)
        reporter.note_echo(state.get_row(ana.address, echo_form, 0))
    assert reporter.needs_retry() == (echo_form is Form.FIX)


def test_evidence_from_a_set_without_ages_is_forwarded_in_the_next_minute(ridge, ben, cho):
    fresh_owners, later_us = set(OWNERS[::2]), NOW_US + 60 * SECOND_US
    forwarder, reader = (each.create_liveness(NOW_US) for each in (ben, cho))
    ben.state.note_alive(OWNERS, NOW_US - 720 * SECOND_US, NOW_US)
    for body in list_turns(ridge, fresh_owners, 60):
        for item in body.items:
            forwarder.merge_set(item, NOW_US)
    for _ in range(60):
        body = ben.create_body(now_us=later_us)
        forwarder.add_set(body, later_us)
        for item in body.items:
            reader.merge_set(item, later_us)
    heard_us = cho.state.presence.heard_us
    assert max(later_us - heard_us[owner] for owner in fresh_owners) <= 450 * SECOND_US


@pytest.mark.parametrize(("turn_count", "is_heartbeat_due"), [(5, True), (10, False)])
def test_sets_renew_a_weak_reader_while_another_partition_ages(
    ridge, ben, turn_count, is_heartbeat_due
):
    """The rows of those turns have served the next relays, but not a reader that hears few."""
    state, rng = ridge.state, random.Random(1)
    fresh_owners = set(rng.sample(OWNERS, len(OWNERS) // 2))
    for owner in OWNERS:
        age_s = 120 if owner in fresh_owners else rng.randrange(480, 600)
        state.note_alive([owner], NOW_US - age_s * SECOND_US, NOW_US)
    liveness = ridge.create_liveness(NOW_US)
    liveness.has_many_repeaters, mesh_us = True, ridge.mesh_us + NOW_US
    rows = tuple(
        Row(owner, Form.HEARTBEAT, mesh_us // TICK_US - 4) for owner in sorted(fresh_owners)
    )
    liveness.has_parallel_paths = True
    for _ in range(turn_count):
        liveness.risks.note_sent_items([Rows(rows)], mesh_us)
    assert (liveness.compute_gains(NOW_US)[sorted(fresh_owners)].max() >= 1) == is_heartbeat_due
    reader = ben.create_liveness(NOW_US)
    for _ in range(400):
        body = ridge.create_body(now_us=NOW_US)
        liveness.add_set(body, NOW_US)
        for item in body.items:
            reader.merge_set(item, NOW_US)
    heard_us = ben.state.presence.heard_us
    assert max(NOW_US - heard_us[owner] for owner in fresh_owners) <= 360 * SECOND_US
    assert all(heard_us[owner] <= state.presence.heard_us[owner] for owner in OWNERS)
