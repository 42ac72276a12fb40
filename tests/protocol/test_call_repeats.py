"""An active call for help does not wait behind the other cells that a reader lacks."""

from itertools import pairwise

import pytest

from cellmesh.node.writes import EmergencyWrite
from cellmesh.protocol.core.records import EMERGENCY
from cellmesh.protocol.sync.call_repeats import CallRepeats
from cellmesh.protocol.sync.repair import Repair
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.support.open_bugs import finish_without_violation

INTERVAL_US = 200_000_000


@pytest.fixture
def stop_repair(monkeypatch):
    """Return a function after which no filter gets an answer, as behind an endless backlog."""
    return lambda: monkeypatch.setattr(Repair, "receive_filter", lambda *_: None)


@pytest.mark.parametrize("reader", ["dee", "ben"])
def test_new_or_wiped_radio_gets_a_call_without_repair(start_mesh, stop_repair, reader):
    mesh = start_mesh(walk_in_names=["dee"])
    mesh.write_cell("ana", EmergencyWrite("two trapped"))
    mesh.advance(400)
    stop_repair()
    for action in ("start",) if reader == "dee" else ("crash", "wipe", "start"):
        mesh.apply_action(action, [reader])
    mesh.wait_until(lambda: mesh.get_owner(reader, "ana").calls, 120)
    finish_without_violation(mesh)


def test_repeat_of_a_call_waits_for_a_shutdown_notice(start_mesh, stop_repair):
    mesh = start_mesh(walk_in_names=["dee"])
    mesh.write_cell("ana", EmergencyWrite("two trapped"))
    mesh.advance(400)
    stop_repair()
    mesh.apply_action("shutdown", ["cho"])
    mesh.wait_until(lambda: mesh.get_owner("ridge", "cho").has_shut_down, 60)
    mesh.apply_action("start", ["dee"])
    mesh.advance(60)
    assert not mesh.get_owner("dee", "ana").calls
    mesh.wait_until(lambda: mesh.get_owner("dee", "ana").calls, 120)
    finish_without_violation(mesh)


def test_radio_that_starts_to_relay_passes_on_a_call_without_repair(stop_repair, tmp_path):
    stop_repair()
    names = ["ana", "ben", "cho", "dee"]
    mesh = start_linked_mesh(names, list(pairwise(names)), tmp_path, duration_s=1800)
    mesh.apply_action("partition", ["dee"])
    mesh.advance(300)
    mesh.write_cell("ana", EmergencyWrite("two trapped"))
    mesh.advance(600)
    assert mesh.get_owner("cho", "ana").calls
    mesh.apply_action("heal")
    mesh.wait_until(lambda: mesh.get_owner("dee", "ana").calls, 300)
    finish_without_violation(mesh)


def test_call_is_due_once_and_then_at_most_once_in_an_interval(ana):
    repeats = CallRepeats(ana.state.store, INTERVAL_US)
    ana.state.write_emergency("trapped", ana.now_us)
    call = ana.get_cell(ana, EMERGENCY)
    assert repeats.list_due_calls(1) == [call]
    repeats.note_send(call, 1)
    assert repeats.list_due_calls(10 * INTERVAL_US) == []
    repeats.note_return(2)
    assert repeats.list_due_calls(INTERVAL_US) == []
    assert repeats.list_due_calls(INTERVAL_US + 2) == [call]
    ana.state.write_emergency(None, ana.now_us)
    assert repeats.list_due_calls(INTERVAL_US + 2) == []
