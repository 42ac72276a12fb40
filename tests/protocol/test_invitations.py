"""Whom the root invites to report, and in which slots."""

from dataclasses import replace
from itertools import combinations

from cellmesh.node.writes import TelemetryWrite
from cellmesh.protocol.access import inviting, uplink, visiting
from cellmesh.protocol.cells.records import Form, describe_row
from cellmesh.protocol.cells.replica import GONE_TIMEOUT_US
from cellmesh.protocol.context import NEVER_US
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.wire.frames import SUMMONS_SLOT
from cellmesh.scenario.geometry import compute_distance_m
from tests.support.round_log import RoundLog
from tests.support.valley import (
    find_root,
    generate_valley,
    get_node_state,
    list_nodes,
    start_valley,
)


def list_slots(schedules, addresses):
    slots = (schedule.find_slot(address) for schedule in schedules for address in addresses)
    return [slot for slot in slots if slot is not None]


def get_evidence_age_s(mesh, owner):
    return mesh.get_owner(find_root(mesh), owner).last_heard_age_us / 1e6


def start_rounds(radio_count=60, **radio_settings):
    """Return a valley in which the root has a row of every owner."""
    scenario = generate_valley(radio_count, 7, duration_s=4000, **radio_settings)
    nodes = tuple(replace(node, track=()) for node in scenario.nodes)
    mesh = start_valley(replace(scenario, nodes=nodes, messages=()), settling_time_s=120)
    mesh.wait_until(lambda: all(view.cells for view in mesh.list_owners(find_root(mesh))), 1200, 10)
    return mesh, RoundLog(mesh)


def test_distant_owners_share_slots_and_near_owners_do_not():
    mesh, log = start_rounds()
    points = [(node.latitude, node.longitude) for node in mesh.setup.scenario.nodes]
    distances_m = [
        compute_distance_m(points[first.address], points[second.address])
        for schedule in log.collect_schedules(120)
        for first, second in combinations(schedule.invitations, 2)
        if first.slot == second.slot != SUMMONS_SLOT
    ]
    assert len(distances_m) > 20
    assert min(distances_m) > 500


def test_failed_owner_is_invited_again_and_then_summoned():
    mesh, log = start_rounds()
    owner = list_nodes(mesh, is_repeater=False)[0]
    others = [each for each in range(len(mesh.provisionings)) if each != owner]
    for other in others:
        mesh.set_link_blocked(owner, other, True)
    slots = []
    for *_, broadcast in log.iterate_rounds(timeout_s=300):
        slots += list_slots([broadcast.header.schedule], [owner])
        if SUMMONS_SLOT in slots:
            break
    assert len(slots) >= 3
    for other in others:
        mesh.set_link_blocked(owner, other, False)
    assert owner in (frame.sender for frame in log.finish_round())
    log.finish_round()
    assert get_evidence_age_s(mesh, owner) < 45


def test_absent_owners_take_no_report_slots_and_return_after_a_heal():
    mesh, log = start_rounds()
    absent = list_nodes(mesh, is_repeater=False)[:10]
    mesh.apply_action("partition", absent)
    assert min(list_slots(log.collect_schedules(200), absent)) < SUMMONS_SLOT
    assert set(list_slots(log.collect_schedules(100), absent)) == {SUMMONS_SLOT}
    mesh.apply_action("heal")
    mesh.wait_until(lambda: max(get_evidence_age_s(mesh, each) for each in absent) < 200, 180, 5)
    assert min(list_slots(log.collect_schedules(100), absent)) < SUMMONS_SLOT


def test_beats_keep_owners_alive_without_rows(monkeypatch):
    """Without visits and beats, summons and uninvited reports would renew nearly every row."""
    mesh, _ = start_rounds(spreading_factor=12, bandwidth_khz=125)
    monkeypatch.setattr(visiting, "propose_visits", lambda *arguments: [])
    mesh.advance(GONE_TIMEOUT_US / 1e6 + 60)
    root = find_root(mesh)
    now_us = mesh.get_host(root).clock.to_monotonic_us(mesh.now_us)
    records = get_node_state(mesh.get_node(root)).replica.known_records
    for reader in (root, list_nodes(mesh, is_repeater=False)[0]):
        assert {view.state for view in mesh.list_owners(reader)} == {OwnerState.ALIVE}
    assert sum(now_us - each.evidence_us > GONE_TIMEOUT_US for each in records) > 20


def test_repeaters_forward_the_evidence_that_the_root_omits(monkeypatch):
    """No repeater is polled or has a row to forward, so the beats would stay where they are."""
    mesh, _ = start_rounds(radio_count=80)
    monkeypatch.setattr(visiting, "propose_visits", lambda *arguments: [])
    monkeypatch.setattr(inviting, "choose_summoned", lambda *arguments: [])
    monkeypatch.setattr(uplink, "should_volunteer", lambda *arguments: False)
    mesh.advance(GONE_TIMEOUT_US / 1e6 + 60)
    assert {view.state for view in mesh.list_owners(find_root(mesh))} == {OwnerState.ALIVE}


def test_invited_owner_repeats_a_row_that_only_a_repeater_has_confirmed(monkeypatch):
    mesh, _ = start_rounds()
    mesh.apply_action("quiet")
    mesh.advance(150)
    root, owner = find_root(mesh), list_nodes(mesh, is_repeater=False)[0]
    state = get_node_state(mesh.get_node(owner))
    monkeypatch.setattr(state.publisher, "get_due_us", lambda: NEVER_US)  # No heartbeat.
    monkeypatch.setattr(type(state.publisher), "whole_interval_us", NEVER_US)
    copy = mesh.write_cell(owner, TelemetryWrite(3, -20))
    state.publisher.note_echo(describe_row(state.owner.row, Form.BRIEF))
    assert state.publisher.is_settled
    mesh.wait_until(lambda: mesh.get_owner(root, owner).cells[copy.kind].copy == copy, 120, 5)
