"""Delivery, shutdowns and catching up in generated valleys."""

from dataclasses import replace
from functools import partial

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.values import CellKind
from tests.support.inbox import read_texts
from tests.support.valley import generate_valley, list_nodes, start_valley

# (radio count, repeater count)
VALLEY_SIZES = [(42, 6), (80, 7)]


def deliver_writes(mesh, text, timeout_s):
    """Wait until every running radio has a message and a status from the first one."""
    sender, *readers = (each for each in list_nodes(mesh, False) if mesh.get_host(each).node)
    mesh.send_message(sender, "#all", text)
    wait_for_writes(mesh, readers, mesh.write_cell(sender, StatusWrite(text)), timeout_s)


def wait_for_writes(mesh, readers, copy, timeout_s):
    """Wait until each reader has the status `copy` and a message with the same text."""

    def has_writes(reader):
        status = mesh.read_cell(reader, copy.owner, CellKind.STATUS)
        return status == copy and copy.value in read_texts(mesh, reader)

    mesh.wait_until(lambda: all(map(has_writes, readers)), timeout_s, step_s=5)


def find_root(mesh):
    """The first repeater is the root of the spanning tree that selects the relays."""
    return list_nodes(mesh, is_repeater=True)[0]


def test_valley_delivers_and_survives_the_root(tmp_path):
    mesh = start_valley(generate_valley(duration_s=780), tmp_path / "run")
    deliver_writes(mesh, "before", timeout_s=120)
    root = find_root(mesh)
    mesh.apply_action("crash", [root])
    deliver_writes(mesh, "after", timeout_s=180)
    summary = mesh.finish().summary
    assert summary["safety_violation_count"] == 0
    assert summary["message_delivery_ratio"] == 1


@pytest.fixture(params=VALLEY_SIZES, ids=str)
def valley(request):
    return generate_valley(*request.param, duration_s=1800)


def test_shutdown_of_a_radio_and_of_the_root_is_reported_within_two_minutes(valley):
    mesh = start_valley(valley, settling_time_s=300)
    radio, *readers = list_nodes(mesh, is_repeater=False)
    for owner in (radio, find_root(mesh)):
        mesh.apply_action("shutdown", [owner])
        mesh.advance(120)
        states = {reader: mesh.get_owner(reader, owner).state for reader in readers}
        assert [reader for reader in readers if states[reader] is not OwnerState.GONE] == []
    deliver_writes(mesh, "after", timeout_s=180)


def test_late_joiner_gets_earlier_messages_and_every_row(valley):
    mesh = start_valley(valley, settling_time_s=1)
    sender, *others, joiner = list_nodes(mesh, is_repeater=False)
    mesh.apply_action("crash", [joiner])
    mesh.advance(400)
    mesh.send_message(sender, "#all", "before the join")
    copy = mesh.write_cell(sender, StatusWrite("on scene"))
    mesh.advance(200)
    mesh.apply_action("start", [joiner])
    mesh.wait_until(lambda: "before the join" in read_texts(mesh, joiner), 300, step_s=5)
    mesh.wait_until(
        lambda: all(view.state is OwnerState.ALIVE for view in mesh.list_owners(joiner)), 600, 5
    )
    assert mesh.read_cell(joiner, sender, CellKind.STATUS) == copy
    assert all(mesh.read_cell(each, joiner, CellKind.POSITION) for each in others)


@pytest.mark.parametrize("pause_s", [60, 400])
def test_paused_radios_get_the_status_and_the_message_that_they_missed(valley, pause_s):
    mesh = start_valley(valley, settling_time_s=300)
    sender, *readers = list_nodes(mesh, is_repeater=False)
    mesh.apply_action("pause", readers[::8])
    mesh.send_message(sender, "#all", "missed")
    copy = mesh.write_cell(sender, StatusWrite("missed"))
    mesh.advance(pause_s)
    mesh.apply_action("resume", readers[::8])
    wait_for_writes(mesh, readers, copy, timeout_s=300)


def exchange_messages(mesh, first, second, timeout_s):
    """Require that two radios get each other's position, direct message and receipt."""
    for sender, reader in ((first, second), (second, first)):
        name = mesh.provisionings[reader].member.name
        mesh.wait_until(partial(mesh.read_cell, sender, reader, CellKind.POSITION), timeout_s, 5)
        message_id = mesh.send_message(sender, name, f"for {name}")
        mesh.wait_until(partial(is_delivered, mesh, message_id), timeout_s, 5)
        assert f"for {name}" in read_texts(mesh, reader)


def is_delivered(mesh, message_id):
    return mesh.get_message_state(message_id) is WriteState.DELIVERED


def test_walk_in_radio_exchanges_direct_messages(valley):
    *nodes, walk_in = valley.nodes
    valley = replace(valley, nodes=(*nodes, replace(walk_in, on_roster=False)))
    mesh = start_valley(valley, settling_time_s=300)
    exchange_messages(mesh, len(nodes), list_nodes(mesh, is_repeater=False)[0], timeout_s=300)


def test_radio_that_no_repeater_hears_works_through_other_radios(valley):
    mesh = start_valley(valley, settling_time_s=1)
    reader, *_, remote = list_nodes(mesh, is_repeater=False)
    for repeater in list_nodes(mesh, is_repeater=True):
        mesh.set_link_blocked(remote, repeater, True)
        mesh.set_link_blocked(repeater, remote, True)
    mesh.advance(300)
    exchange_messages(mesh, remote, reader, timeout_s=300)


@pytest.mark.parametrize("spreading_factor", [7, 12])
def test_other_spreading_factors_deliver(spreading_factor):
    """The sensitivity is unchanged, so that only the timing differs."""
    scenario = generate_valley(42, 6, duration_s=2000, spreading_factor=spreading_factor)
    deliver_writes(start_valley(scenario, settling_time_s=150), "hello", timeout_s=1500)


@pytest.mark.slow
@pytest.mark.parametrize("modem", [(7, 500, 5), (7, 125, 8), (12, 125, 8)], ids=str)
def test_fastest_and_slowest_modem_settings_are_safe(modem, tmp_path):
    settings = dict(zip(("spreading_factor", "bandwidth_khz", "coding_rate"), modem, strict=True))
    mesh = start_valley(generate_valley(42, 6, 600, **settings), tmp_path / "run")
    assert mesh.finish().summary["safety_violation_count"] == 0
