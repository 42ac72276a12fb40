"""Send times, late marks, reset notices and expiry, from a protocol's events to the commands."""

import contextlib
import itertools
import time

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.client.model import SentMessage
from cellmesh.live.node_store import NodeStore
from tests.support.live_mesh import TIMEOUT_S, LiveMesh
from tests.support.notice_node import AGE_S, EPOCH_OFFSET, PROTOCOL, STALL_S

SPEED = 20


@pytest.fixture
def mesh(tmp_path, monkeypatch, pytestconfig):
    monkeypatch.chdir(pytestconfig.rootpath)
    with LiveMesh(tmp_path, speed=SPEED, arguments=("--protocol", PROTOCOL)) as mesh:
        yield mesh


def run_command(mesh, *arguments):
    target = ("--data-directory", str(mesh.data_directory), "--node", "ana")
    return CliRunner().invoke(main, [*arguments, *target])


def test_stall_before_the_store_does_not_delay_the_stated_send_time(mesh):
    with mesh.connect("ana") as ana:
        ana.send_message("ben", "emit after a stall")
        (message,) = ana.read_inbox()
    assert message.sent_at < float(message.text) + STALL_S / 100


def test_wall_clock_does_not_go_back_at_a_boot_or_a_launch(mesh):
    def read_wall_clock_s():
        with mesh.connect("ana") as ana:
            ana.send_message("ben", "emit wall clock")
            return float(ana.read_inbox()[-1].text)

    for is_relaunch in False, True:
        time.sleep(2)
        earlier_s = read_wall_clock_s()
        if is_relaunch:
            mesh.restart()
        else:
            mesh.run_drill("kill", "ana")
            mesh.run_drill("start", "ana")
        assert read_wall_clock_s() > earlier_s


def test_inbox_states_send_time_lateness_and_reset(mesh):
    with mesh.connect("ana") as ana:
        ana.send_message("ben", "emit inbox entries")
        with ana.subscribe(["inbox"]) as subscription:
            ana.send_message("ben", "emit reset")
            streamed_item = subscription.read_change(TIMEOUT_S)
        gap, old, undated, reset = items = ana.read_inbox()
    assert (gap.first_number, gap.last_number, gap.is_reset) == (3, 170, False)
    assert (old.delay_s, old.is_late) == (AGE_S, True)
    assert old.received_at - old.sent_at == pytest.approx(AGE_S / SPEED)
    assert (undated.sent_at, undated.delay_s, undated.is_late) == (None, None, False)
    assert (reset.sender, reset.session_id, reset.is_reset) == ("ben", 8, True)
    assert reset.first_number > reset.last_number
    assert streamed_item == reset

    lines = run_command(mesh, "inbox").output.splitlines()
    assert "[LATE, sent " in lines[1]
    assert lines[1].endswith("delay 4 min]  ben -> #all: old")
    assert "[send time unknown]" in lines[2]
    assert "RESET: ben lost its disk" in lines[3]

    mesh.arguments = ["--speed", 1]
    mesh.restart()
    with mesh.connect("ana") as ana:
        assert ana.read_inbox() == items


def test_sender_is_told_of_expiry_and_of_later_receipt(mesh):
    with mesh.connect("ana") as ana:
        message_id = ana.send_message("ben", "first").message_id
        with ana.subscribe(["writes"]) as subscription:
            ana.send_message("ben", "expire previous")
            change = next(each for each in subscription if getattr(each, "text", "") == "first")
        assert change.is_expired
        assert ana.wait_for_message(message_id, "delivered", None) == change

    result = run_command(mesh, "send", "ben", "expire", "--wait", "delivered")
    assert result.exit_code == 1
    assert "EXPIRED" in result.output
    assert "without a receipt" in result.output

    with mesh.connect("ana") as ana:
        ana.send_message("ben", "confirm previous")
        ana.send_message("ben", "evict at next boot")
        ana.send_message("#all", "evict at next boot")
    mesh.run_drill("kill", "ana")
    mesh.run_drill("start", "ana")
    with mesh.connect("ana") as ana:
        messages = ana.list_sent_messages()
    assert [(each.recipient, each.text) for each in messages if each.is_expired] == [
        ("ben", "first"),
        ("ben", "evict at next boot"),
        ("#all", "evict at next boot"),
    ]


def test_channel_message_expires_only_while_it_is_pending(tmp_path):
    with contextlib.closing(NodeStore(tmp_path / "0")) as store:
        store.open()
        for state in ("pending", "acknowledged"):
            store.add_sent_message(SentMessage(state, 0.0, "#all", "text", state))
            assert store.expire_message(state) == (state == "pending")


@pytest.mark.parametrize(
    "text", ["emit last status and gone", "emit last status, and gone at the next timer"]
)
def test_subscriber_sees_last_status_that_arrives_with_the_gone_report(mesh, text):
    with mesh.connect("ana") as ana, ana.subscribe(["nodes"]) as subscription:
        ana.send_message("ben", text)
        views = (view for view in subscription if view.name == "ben")
        *_, final_view = itertools.takewhile(lambda view: view.state != "gone", views)
    assert (final_view.state, final_view.status.value) == ("alive", "leaving")


def test_subscriber_gets_a_late_status_without_a_return_of_its_owner(mesh):
    with mesh.connect("ana") as ana:
        ana.send_message("ben", "emit last status and gone")
        with ana.subscribe(["nodes"]) as subscription:
            ana.send_message("ben", "emit late status")
            change = next(each for each in subscription if each.name == "ben")
        assert ana.get_node("ben").status is None
    assert (change.state, change.late_cells.status.value) == ("gone", "need help")


def test_large_epoch_passes_through_api(mesh):
    with mesh.connect("ana") as ana:
        write = ana.set_status("on scene")
        assert write.version.epoch == EPOCH_OFFSET + 1
        assert ana.get_cell_state(write) == "pending"


def test_sender_whose_name_was_not_heard_has_its_provisioned_name(mesh):
    with mesh.connect("ana") as ana:
        ana.send_message("ben", "emit unnamed sender")
        assert [(item.sender, item.text) for item in ana.read_inbox()] == [("cho", "mayday")]
