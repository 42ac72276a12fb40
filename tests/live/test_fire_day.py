"""Urgent messages, orders and emergencies through the commands and the client of a live mesh."""

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.client import RequestRefusedError
from cellmesh.client.model import Call, Confirmation, Emergency
from tests.support.live_mesh import TIMEOUT_S, LiveMesh, wait_until


@pytest.fixture(scope="module")
def mesh(tmp_path_factory):
    with LiveMesh(tmp_path_factory.mktemp("fire-day")) as mesh:
        yield mesh


def run_command(mesh, node_name, *arguments, expected_status=0):
    options = ["--node", node_name, "--data-directory", str(mesh.data_directory)]
    result = CliRunner().invoke(main, [*arguments, *options])
    assert result.exit_code == expected_status, result.output
    return result.output


def test_urgent_message_shows_its_position_and_is_bounded(mesh):
    run_command(mesh, "ana", "set", "position", "39.369", "-121.021")
    arguments = ("send", "ben", "MAYDAY", "--urgent", "--confirm", "--wait", "delivered")
    assert "delivered, confirmed by 1 of 1, URGENT" in run_command(mesh, "ana", *arguments)
    assert "[URGENT, from 39.3" in run_command(mesh, "ben", "inbox")
    with mesh.connect("ben") as ben, mesh.connect("ana") as ana:
        entry = ben.read_inbox()[-1]
        assert entry.urgent and entry.confirm
        assert entry.position.longitude == pytest.approx(-121.021, abs=3e-4)
        routine = ana.send_message("ben", "routine", "key")
        with pytest.raises(RequestRefusedError, match="another urgent or confirm"):
            ana.send_message("ben", "routine", "key", urgent=True)
        with pytest.raises(RequestRefusedError, match=r"allowed in \d+ s"):
            for _ in range(10):
                ana.send_message("ben", "MAYDAY", urgent=True)
        assert not ana.get_sent_message(routine.message_id).urgent


def test_order_lists_who_is_missing_until_all_have_it(mesh):
    mesh.run_drill("kill", "cho")
    arguments = ("send", "#all", "evacuate", "--confirm", "--wait", "delivered", "--timeout", "0")
    output = run_command(mesh, "ben", *arguments, expected_status=1)
    assert "confirmed by 0 of 2" in output
    assert [line.split()[0] for line in output.splitlines()[1:4]] == ["MISSING", "ana", "cho"]
    expected = Confirmation(1, 2, ("cho",))
    with mesh.connect("ben") as ben:
        wait_until(lambda: ben.list_sent_messages()[-1].confirmation == expected)
    mesh.run_drill("kill", "ben")
    mesh.run_drill("start", "ben")
    with mesh.connect("ben") as ben:
        order = ben.list_sent_messages()[-1]
        assert (order.confirmation, order.is_expired) == (expected, False)
        mesh.run_drill("start", "cho")
        order = ben.wait_for_message(order.message_id, "delivered", TIMEOUT_S)
    assert (order.state, order.confirmation) == ("delivered", Confirmation(2, 2, ()))


def test_emergency_outlasts_its_radio_until_that_clears_it(mesh):
    assert "41 bytes" in run_command(mesh, "cho", "sos", "x" * 41, expected_status=2)
    assert "no TEXT" in run_command(mesh, "cho", "sos", "x", "--clear", expected_status=2)
    assert "acknowledged" in run_command(mesh, "cho", "sos", "trapped", "--wait")
    wait_until(lambda: "[EMERGENCY: trapped]" in run_command(mesh, "ana", "nodes"))
    mesh.run_drill("stop", "cho")
    wait_until(lambda: "[EMERGENCY, last known: trapped]" in run_command(mesh, "ana", "nodes"))
    mesh.run_drill("start", "cho")
    with mesh.connect("cho") as cho, mesh.connect("ana") as ana:
        call_id = ana.get_node("cho").calls[-1].call_id
        assert cho.get_node("cho").emergency.value == Emergency(True, "trapped", call_id)
        refusal = run_command(mesh, "cho", "sos", "--clear", "--call-id", "0-1", expected_status=2)
        assert "not this radio's present call" in refusal
        run_command(mesh, "cho", "sos", "--clear", "--call-id", call_id)
        wait_until(lambda: (cell := ana.get_node("cho").emergency) and not cell.value.active)
        assert ana.get_node("cho").emergency.value == Emergency(False, "", call_id)
        assert ana.get_node("cho").calls == (Call(call_id, "trapped", False),)
