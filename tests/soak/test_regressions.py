"""Failures that the fault search found, each reduced to its cause."""

import random
import string

import pytest

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.truth.run import Run
from cellmesh.node.writes import EmergencyWrite, StatusWrite, TelemetryWrite
from cellmesh.protocol.access.backbone import Backbone
from cellmesh.protocol.core.records import END
from cellmesh.protocol.effects import GapNoticed, HistoryReset
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.node import CellNode
from cellmesh.protocol.sync.repair import Repair
from cellmesh.protocol.values import CellKind, unpack_telemetry
from cellmesh.protocol.wire.frames import Filter, Update
from tests.support.frame_loss import drop_frames, list_cell_kinds
from tests.support.inbox import read_texts
from tests.support.inbox_events import get_lateness
from tests.support.small_mesh import wait_for_non_relay


def restart_node(mesh, node, *disk_actions):
    for action in ("crash", *disk_actions, "start"):
        mesh.apply_action(action, [node])


def send_until_acknowledged(mesh, sender, recipient, text):
    message_id = mesh.send_message(sender, recipient, text)
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is not WriteState.PENDING, 180)
    return message_id


def describe_inbox(mesh, node):
    names = {GapNoticed: "gap", HistoryReset: "reset"}
    return [names.get(type(entry.event)) or entry.event.text for entry in mesh.read_inbox(node)]


def assert_ordered_or_announced(mesh, reader, is_fork_visible=True):
    """A reset notice precedes "second" if a node on its path holds "first", or else follows it.

    The checker requires it first too if the sender knew of its lost disk.
    """
    entries = describe_inbox(mesh, reader)
    notice_end = (
        entries.index("second") if is_fork_visible else max(map(entries.index, ("first", "second")))
    )
    assert "reset" in entries[:notice_end]
    assert sorted(entry for entry in entries if entry != "reset") == ["first", "second"]
    last_event = mesh.read_inbox(reader)[-1].event
    assert mesh.finish().violations == []
    # The history, and not the message's own links, says whether their order has a proof.
    messages = {each.text: each for each in Run(History(mesh._output_directory)).ledger.messages}
    first, second = messages["first"], messages["second"]
    is_proven = second.knows_message(first) or (
        first.delivered_us[mesh.get_index(reader)] < second.sent_us
    )
    assert get_lateness(last_event) is (False if is_proven and entries[-1] == "second" else None)


def open_stream(mesh):
    """Send number 1 to "cho". Only number 2 tells "ben" that number 1 was not addressed to it."""
    send_until_acknowledged(mesh, "ana", "cho", "first")
    mesh.advance(30)


def send_through_lost_holder(mesh, text):
    """Send from "ana" to "ben" so that only "cho" gets the message; then stop "cho"."""
    mesh.apply_action("partition", ["ana", "cho"])
    message_id = send_until_acknowledged(mesh, "ana", "ben", text)
    mesh.apply_action("crash", ["cho"])
    return message_id


def send_later_message_and_crash(mesh):
    """Heal, and stop "ana" once "ridge" holds "later". It must not supply the lost message."""
    mesh.advance(120)  # Until "ana", if it relays, has stopped repeating that message.
    for node in ("ridge", "ben"):  # So "ana" does not learn that they lack it.
        mesh.set_link_blocked(node, "ana", True)
    mesh.apply_action("heal")
    message_id = mesh.send_message("ana", "ben", "later")
    mesh.wait_until(lambda: mesh.get_node("ridge")._state.store.get_record(message_id), 180)
    mesh.apply_action("crash", ["ana"])
    for node in ("ridge", "ben"):
        mesh.set_link_blocked(node, "ana", False)


def test_message_behind_a_lost_one_arrives_although_its_sender_is_dead(start_mesh):
    mesh = start_mesh(duration_s=1800)
    open_stream(mesh)
    lost_id = send_through_lost_holder(mesh, "lost")
    send_later_message_and_crash(mesh)
    mesh.wait_until(lambda: read_texts(mesh, "ben") == ["later"], 480)
    gap = mesh.read_inbox("ben")[0].event
    assert gap == GapNoticed(1, "ana", lost_id.session_id, lost_id.number, lost_id.number)
    assert mesh.finish().violations == []


def test_message_behind_a_lost_one_arrives_after_its_sender_is_wiped(start_mesh):
    mesh = start_mesh()
    open_stream(mesh)
    lost_id = send_through_lost_holder(mesh, "lost")
    send_later_message_and_crash(mesh)
    restart_node(mesh, "ana", "wipe")
    mesh.wait_until(lambda: read_texts(mesh, "ben") == ["later"], 120)
    gap = mesh.read_inbox("ben")[0].event
    assert gap == GapNoticed(1, "ana", lost_id.session_id, lost_id.number, lost_id.number)
    assert mesh.finish().violations == []


def test_message_of_a_returning_holder_follows_its_gap_notice(start_mesh):
    mesh = start_mesh(["ana", "ben", "cho", "dee"], duration_s=1500)
    open_stream(mesh)
    mesh.apply_action("partition", ["dee"])
    earlier_id = send_through_lost_holder(mesh, "earlier")
    mesh.apply_action("partition", ["cho", "dee"])
    mesh.advance(120)  # Until "ana" has stopped repeating "earlier".
    for node in ("ridge", "ben"):  # So "ana" does not learn that they lack "earlier".
        mesh.set_link_blocked(node, "ana", True)
    mesh.apply_action("heal", ["ana"])
    mesh.send_message("ana", "ben", "later")
    mesh.advance(90)
    mesh.apply_action("crash", ["ana"])
    for node in ("ridge", "ben"):
        mesh.set_link_blocked(node, "ana", False)
    mesh.advance(180)
    restart_node(mesh, "ana", "wipe")
    mesh.advance(300)
    assert describe_inbox(mesh, "ben") == ["gap", "later"]
    mesh.apply_action("start", ["cho"])
    mesh.apply_action("heal")
    mesh.wait_until(lambda: describe_inbox(mesh, "ben") == ["gap", "later", "earlier"], 120)
    gap, later, earlier = (entry.event for entry in mesh.read_inbox("ben"))
    assert gap == GapNoticed(1, "ana", earlier_id.session_id, earlier_id.number, earlier_id.number)
    assert (get_lateness(later), get_lateness(earlier)) == (False, True)
    assert mesh.finish().violations == []


def test_message_of_a_holder_behind_a_lossy_link_follows_its_gap_notice(start_mesh):
    """No reader can tell a holder whose frames are all lost from none."""
    mesh = start_mesh(duration_s=1800)
    open_stream(mesh)
    send_through_lost_holder(mesh, "lost")
    send_later_message_and_crash(mesh)
    for node in ("ridge", "ben"):
        mesh.set_link_blocked("cho", node, True)
    mesh.apply_action("start", ["cho"])
    mesh.advance(600)
    for node in ("ridge", "ben"):
        mesh.set_link_blocked("cho", node, False)
    mesh.advance(300)
    assert describe_inbox(mesh, "ben") == ["gap", "later", "lost"]
    assert [get_lateness(entry.event) for entry in mesh.read_inbox("ben")[1:]] == [False, True]


def test_silent_holder_looks_dead_and_its_message_is_shown_later(start_mesh, monkeypatch):
    receptions_by_run, receive_frame = [], CellNode.receive_frame

    def record_reception(node, *arguments):
        if node._context.member.name in ("ridge", "ben"):
            receptions_by_run[-1].append((node._context.address, *arguments))
        return receive_frame(node, *arguments)

    monkeypatch.setattr(CellNode, "receive_frame", record_reception)
    for is_holder_running in (False, True):
        receptions_by_run.append([])
        mesh = start_mesh(duration_s=1800)
        open_stream(mesh)
        send_through_lost_holder(mesh, "lost")
        send_later_message_and_crash(mesh)
        for node in ("ridge", "ben"):
            mesh.set_link_blocked("cho", node, True)
        if is_holder_running:
            mesh.apply_action("start", ["cho"])
        mesh.advance(600)
    assert receptions_by_run[0] == receptions_by_run[1] != []
    for node in ("ridge", "ben"):
        mesh.set_link_blocked("cho", node, False)
    mesh.wait_until(lambda: "lost" in read_texts(mesh, "ben"), 300)


def test_new_parent_passes_on_a_message_that_it_had_overheard(start_mesh):
    """A sender that has just started names no parent, so "ben" first hears it as a leaf."""
    mesh = start_mesh()
    for node in ("ridge", "cho"):
        mesh.set_link_blocked("ana", node, True)
        mesh.set_link_blocked(node, "ana", True)
    restart_node(mesh, "ana")
    send_until_acknowledged(mesh, "ana", "cho", "early")
    mesh.advance(10)
    assert describe_inbox(mesh, "cho") == ["early"]
    assert mesh.finish().violations == []


def test_message_waits_for_its_predecessor_from_a_restarted_holder(start_mesh):
    mesh = start_mesh()
    send_through_lost_holder(mesh, "first")
    mesh.apply_action("heal")
    send_until_acknowledged(mesh, "ana", "ben", "later")
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["cho"])
    mesh.wait_until(lambda: describe_inbox(mesh, "ben") == ["first", "later"], 60)
    assert [get_lateness(entry.event) for entry in mesh.read_inbox("ben")] == [False, False]
    assert mesh.finish().violations == []


def test_order_survives_the_loss_of_a_whole_stream(start_mesh):
    """Only "cho" holds the first stream, and only "dee" the second, which links to it."""
    mesh = start_mesh(["ana", "ben", "cho", "dee"], duration_s=2400)
    for holder in ("cho", "dee"):
        mesh.apply_action("partition", ["ana", holder])
        send_until_acknowledged(mesh, "ana", "ben", f"through {holder}")
        mesh.apply_action("crash", [holder])
        restart_node(mesh, "ana")
    send_later_message_and_crash(mesh)
    mesh.wait_until(lambda: "later" in read_texts(mesh, "ben"), 480)
    mesh.apply_action("start", ["cho"])
    assert mesh.finish().violations == []
    assert describe_inbox(mesh, "ben") == ["gap", "later", "through cho"]
    assert [get_lateness(entry.event) for entry in mesh.read_inbox("ben")[1:]] == [False, True]


def test_wiped_radio_acknowledges_the_full_backlog_of_its_only_neighbour(start_mesh):
    mesh = start_mesh(["ana", "ben"])
    mesh.apply_action("crash", ["ridge"])
    restart_node(mesh, "ben", "wipe")
    message_ids = [mesh.send_message("ana", "ben", f"number {index}") for index in range(60)]
    mesh.wait_until(lambda: mesh.get_message_state(message_ids[-1]) is not WriteState.PENDING, 240)


def test_isolated_sender_keeps_its_duty_cycle_for_the_heal(start_mesh):
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("partition", ["ana"])
    texts = [f"number {index}" for index in range(100)]
    for text in texts:
        mesh.send_message("ana", "#all", text)
    frames = mesh.capture_frames()
    mesh.advance(600)
    airtime_us = sum(frame.end_us - frame.start_us for frame in frames if frame.sender == 1)
    assert airtime_us / 600e6 < 0.08
    mesh.apply_action("heal")
    mesh.wait_until(lambda: read_texts(mesh, "ben") == texts, 120)


@pytest.mark.parametrize("boot_count", range(1, 5))
def test_value_written_after_a_wipe_wins_after_any_number_of_wipes(start_mesh, boot_count):
    mesh = start_mesh()
    mesh.write_cell("ana", StatusWrite("old"))
    mesh.advance(60)
    mesh.apply_action("partition", ["ana"])
    for _ in range(boot_count):  # Each boot draws another session id.
        restart_node(mesh, "ana", "wipe")
    mesh.write_cell("ana", StatusWrite("new"))
    restart_node(mesh, "ana")
    mesh.apply_action("heal")
    assert mesh.finish().violations == []
    for reader in ("ana", "ben"):
        assert mesh.read_cell(reader, "ana", CellKind.STATUS).value == "new"


def test_message_follows_those_that_its_wiped_sender_has_since_heard_of(start_mesh):
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("partition", ["ben", "cho", "ridge"])
    mesh.apply_action("partition", ["ana", "ben"])
    first_id = mesh.send_message("ana", "cho", "first")
    mesh.wait_until(lambda: mesh.get_message_state(first_id) is WriteState.ACKNOWLEDGED, 180)
    mesh.apply_action("partition", ["ana", "cho", "ridge"])
    restart_node(mesh, "ana", "wipe")
    mesh.advance(150)
    mesh.send_message("ana", "ridge", "opens a stream that has no link")
    mesh.advance(60)
    mesh.apply_action("partition", ["ana", "ben", "ridge"])
    mesh.advance(240)
    mesh.send_message("ana", "cho", "last")
    mesh.advance(30)
    mesh.apply_action("heal")
    assert mesh.finish().violations == []
    assert read_texts(mesh, "cho") == ["first", "last"]


@pytest.mark.parametrize("is_relayed", [True, False])
@pytest.mark.parametrize("disk_action", ["wipe", "restore"])
def test_message_from_a_lost_disk_is_not_silently_overtaken_at_a_returning_reader(
    start_mesh, disk_action, is_relayed
):
    mesh = start_mesh()
    mesh.apply_action("snapshot", ["ana"])
    restart_node(mesh, "ana")
    mesh.advance(60)
    mesh.apply_action("partition", ["cho"])
    restart_node(mesh, "cho")
    send_until_acknowledged(mesh, "ana", "cho", "first")
    mesh.advance(30)
    mesh.apply_action("partition", ["ana"])
    restart_node(mesh, "ana", disk_action)
    mesh.send_message("ana", "cho", "second")
    mesh.advance(30)
    if is_relayed:  # Then a node on the path of "second" holds "first".
        mesh.set_link_blocked("ana", "cho", True)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: len(read_texts(mesh, "cho")) == 2, 120)
    assert_ordered_or_announced(mesh, "cho", is_fork_visible=is_relayed)


def test_message_from_a_lost_disk_is_not_silently_overtaken_without_a_relay(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("partition", ["cho"])
    send_until_acknowledged(mesh, "ana", "cho", "first")
    mesh.advance(30)
    restart_node(mesh, "cho")
    mesh.advance(10)  # An age is rounded, and must still show that "second" follows this boot.
    restart_node(mesh, "ana", "wipe")
    links = [("ana", "ridge"), ("ana", "ben"), ("cho", "ridge"), ("cho", "ben")]
    for link in links:
        mesh.set_link_blocked(*link, True)
    mesh.apply_action("heal")
    mesh.send_message("ana", "cho", "second")
    mesh.advance(30)
    for link in links:
        mesh.set_link_blocked(*link, False)
    mesh.wait_until(lambda: len(read_texts(mesh, "cho")) == 2, 120)
    assert_ordered_or_announced(mesh, "cho", is_fork_visible=False)


def test_radios_cut_off_from_their_repeater_acknowledge_each_other(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("partition", ["ana", "ben"])
    message_id = mesh.send_message("ana", "ben", "on our own")
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 120)


def test_restarted_recipient_supplies_a_message_that_only_it_holds(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("partition", ["cho"])
    mesh.send_message("ana", "#all", "one holder")
    mesh.wait_until(lambda: read_texts(mesh, "ben"), 60)
    mesh.apply_action("crash", ["ana", "ridge"])
    restart_node(mesh, "ben")
    mesh.apply_action("heal")
    mesh.wait_until(lambda: read_texts(mesh, "cho") == ["one holder"], 240)


@pytest.mark.parametrize("wipe_count", range(1, 4))
def test_write_of_a_wiped_owner_is_acknowledged_by_a_recorded_holder(start_mesh, wipe_count):
    mesh = start_mesh()
    restart_node(mesh, "ana")
    mesh.advance(60)
    for _ in range(wipe_count):
        restart_node(mesh, "ana", "wipe")
    mesh.write_cell("ana", StatusWrite("wiped"))
    assert mesh.finish().violations == []
    assert mesh.read_cell("ben", "ana", CellKind.STATUS).value == "wiped"


def test_mute_recipient_confirms_more_than_a_ring_of_messages(start_mesh):
    mesh = start_mesh(duration_s=2400)
    for node in ("ridge", "ana", "cho"):
        mesh.set_link_blocked("ben", node, True)
    texts = [f"m{index}" for index in range(140)]
    for text in texts:
        send_until_acknowledged(mesh, "ana", "ben", text)
    for node in ("ridge", "ana", "cho"):
        mesh.set_link_blocked("ben", node, False)
    mesh.wait_until(lambda: set(read_texts(mesh, "ben")) >= set(texts[-128:]), 120)
    assert mesh.finish().violations == []


def test_cells_converge_when_reader_and_relay_hold_different_versions(start_mesh):
    mesh = start_mesh()
    mesh.write_cell("ana", StatusWrite("old"))
    mesh.advance(60)
    mesh.apply_action("pause", ["cho"])
    for index in range(12):  # More versions than a bucket remembers.
        mesh.write_cell("ana", StatusWrite(f"new {index}"))
        mesh.advance(15)
    mesh.advance(60)
    mesh.apply_action("resume", ["cho"])
    mesh.wait_until(lambda: mesh.read_cell("cho", "ana", CellKind.STATUS).value == "new 11", 120)


@pytest.mark.parametrize("clock_actions", [(), ("clock_unset",)])
def test_telemetry_written_on_a_new_mesh_clock_wins_after_a_restart(start_mesh, clock_actions):
    mesh = start_mesh()
    mesh.write_cell("ana", TelemetryWrite(11, 11))
    mesh.advance(60)
    mesh.apply_action("partition", ["ana"])
    restart_node(mesh, "ana", "wipe", *clock_actions)
    mesh.write_cell("ana", TelemetryWrite(22, 22))
    restart_node(mesh, "ana")
    mesh.apply_action("heal")
    assert mesh.finish().violations == []
    view = mesh.get_owner("ana", "ana")
    own_cells = view.last_known if clock_actions else view.cells  # Without a date it is a guess.
    for cells in (own_cells, mesh.get_owner("ben", "ana").cells):
        assert unpack_telemetry(cells[CellKind.TELEMETRY].copy.value) == (22, 22)


def test_single_replay_delivers_nothing_to_a_wiped_reader(start_mesh):
    mesh = start_mesh()
    frames = mesh.capture_frames()
    mesh.send_message("ana", "#all", "old news")
    mesh.advance(20)
    payloads = [frame.payload for frame in frames]
    assert read_texts(mesh, "cho") == ["old news"]
    mesh.apply_action("partition", ["cho"])
    for payload in payloads:
        restart_node(mesh, "cho", "wipe")
        mesh.advance(1)
        mesh.inject_frame("cho", payload)
        mesh.advance(1)
        assert mesh.read_inbox("cho") == []


def test_radio_supplies_a_message_that_every_relay_has_lost(start_mesh):
    mesh = start_mesh()
    mesh.send_message("ana", "#all", "one holder")
    mesh.advance(60)
    mesh.apply_action("pause", ["ana"])
    for node in ("ridge", "ben", "cho"):
        restart_node(mesh, node, "wipe")
    mesh.advance(240)
    mesh.apply_action("resume", ["ana"])
    mesh.wait_until(lambda: read_texts(mesh, "cho") == ["one holder"], 120)


def test_relay_sends_every_fragment_of_an_old_message(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("partition", ["ridge"])
    text = "".join(random.Random(1).choices(string.printable, k=200))
    mesh.send_message("ridge", "#all", text)
    mesh.advance(200)
    restart_node(mesh, "ridge")
    mesh.apply_action("heal")
    mesh.wait_until(lambda: read_texts(mesh, "cho") == [text], 120)


def test_no_gap_notice_while_the_sender_is_in_contact(start_mesh):
    """The relays hear "ana", but she does not hear that they lack her message."""
    mesh = start_mesh(duration_s=1500)
    send_through_lost_holder(mesh, "first")
    links = [("ridge", "ana"), ("ben", "ana")]
    for link in links:
        mesh.set_link_blocked(*link, True)
    mesh.apply_action("heal")
    mesh.send_message("ana", "ben", "second")
    mesh.advance(400)
    for link in links:
        mesh.set_link_blocked(*link, False)
    mesh.wait_until(lambda: describe_inbox(mesh, "ben") == ["first", "second"], 120)


@pytest.mark.parametrize("recipient", ["ben", "#all"])
@pytest.mark.parametrize(
    ("reader_actions", "is_sender_restarted"),
    [(None, False), (None, True), ((), False), (("wipe",), False)],
    ids=str,
)
def test_reader_waits_an_hour_for_a_sender_that_holds_the_message(
    start_mesh, recipient, reader_actions, is_sender_restarted
):
    mesh = start_mesh(duration_s=5000)
    if reader_actions is not None:
        restart_node(mesh, "ben", *reader_actions)
        mesh.advance(120)
    mesh.send_message("ana", "#all", "opening")
    mesh.advance(60)
    mesh.apply_action("partition", ["ana", "cho"])
    send_until_acknowledged(mesh, "ana", recipient, "first")
    if is_sender_restarted:
        restart_node(mesh, "ana")
    mesh.advance(120)  # Until "ana" has stopped repeating "first".
    mesh.apply_action("crash", ["cho"])
    links = [("ridge", "ana"), ("ben", "ana")]
    for link in links:
        mesh.set_link_blocked(*link, True)
    mesh.apply_action("heal")
    mesh.send_message("ana", recipient, "second")
    mesh.advance(3600)
    for link in links:
        mesh.set_link_blocked(*link, False)
    mesh.wait_until(lambda: describe_inbox(mesh, "ben") == ["opening", "first", "second"], 120)


def test_restarted_reader_shows_no_telemetry_from_an_older_disk(start_mesh):
    mesh = start_mesh()
    mesh.apply_action("snapshot", ["ana"])
    later_value = mesh.write_cell("ana", TelemetryWrite(22, 22)).value
    mesh.advance(90)
    nodes = ["ridge", "ana", "ben", "cho"]
    mesh.apply_action("crash", nodes)
    mesh.apply_action("restore", ["ana"])
    mesh.apply_action("start", nodes)
    mesh.advance(120)
    assert mesh.read_cell("ben", "ana", CellKind.TELEMETRY).value == later_value
    copy = mesh.write_cell("ana", TelemetryWrite(33, 33))
    mesh.wait_until(lambda: mesh.read_cell("ben", "ana", CellKind.TELEMETRY) == copy, 60)
    assert mesh.finish().violations == []


@pytest.mark.parametrize("restart_count", [1, 2, 3])
def test_senders_supply_confirmed_messages_that_reader_and_relay_lost(start_mesh, restart_count):
    senders, restored_nodes = ["ana", "ben", "cho", "dee"], ["eve", "ridge"]
    mesh = start_mesh([*senders, "eve"], duration_s=2400)
    mesh.apply_action("snapshot", restored_nodes)
    for index in range(restart_count + 1):
        for sender in senders if index else ():
            restart_node(mesh, sender)
        for sender in 2 * senders:
            send_until_acknowledged(mesh, sender, "eve", "old")
        mesh.advance(120)
    for node in restored_nodes:
        restart_node(mesh, node, "restore")
    mesh.advance(60)
    for sender in senders:
        mesh.send_message(sender, "eve", "new")
    mesh.wait_until(lambda: read_texts(mesh, "eve").count("new") == len(senders), 600)
    assert sorted(describe_inbox(mesh, "eve")) == ["new"] * 4 + ["old"] * 8 * (restart_count + 1)


def test_radio_returns_telemetry_that_its_wiped_owner_and_the_relay_lack(start_mesh):
    mesh = start_mesh(["ana", "ben"], duration_s=1500)
    mesh.apply_action("partition", ["ana", "ben"])
    later = mesh.write_cell("ana", TelemetryWrite(22, 22))
    mesh.wait_until(lambda: mesh.read_cell("ben", "ana", CellKind.TELEMETRY) == later, 180)
    mesh.apply_action("partition", ["ben"])
    restart_node(mesh, "ana", "wipe")
    mesh.apply_action("heal", ["ana"])
    mesh.advance(400)

    def get_adopted_copy():
        return mesh.get_owner("ana", "ana").last_known[CellKind.TELEMETRY].copy

    assert get_adopted_copy().value != later.value
    mesh.apply_action("heal")
    mesh.wait_until(lambda: get_adopted_copy() == later, 120)


def test_text_from_the_next_boot_does_not_complete_a_shutdown_notice(start_mesh, monkeypatch):
    """The reader has the notice but not its status, which is the first item that it hears next."""
    mesh = start_mesh(["ana", "ben"])
    owner = wait_for_non_relay(mesh, ["ana", "ben"])  # A turn would hold the notice and the status.

    def is_lost(frame, _):
        has_status = CellKind.STATUS in list_cell_kinds(frame)
        return frame.origin.sender == mesh.get_index(owner) and has_status != is_restarted

    is_restarted = False
    drop_frames(monkeypatch, is_lost)
    mesh.write_cell(owner, StatusWrite("".join(random.Random(1).choices(string.printable, k=30))))
    mesh.apply_action("shutdown", [owner])
    mesh.advance(45)
    assert mesh.get_owner("ridge", owner).is_last_write_missing
    restart_node(mesh, owner)
    mesh.set_link_blocked(owner, "ben" if owner == "ana" else "ana", True)  # No node forwards it.
    is_restarted = True
    mesh.wait_until(lambda: not mesh.get_owner("ridge", owner).is_last_write_missing, 30, 0.1)
    assert mesh.get_owner("ridge", owner).state is not OwnerState.GONE


def test_message_follows_its_gap_notice_if_the_holder_starts_just_before_the_timeout(start_mesh):
    """The holder has sent nothing by then, so the reader has the inputs of a run without it."""

    def block_reader():
        mesh = start_mesh(duration_s=1800)
        open_stream(mesh)
        send_through_lost_holder(mesh, "lost")
        send_later_message_and_crash(mesh)
        return mesh

    reference, mesh = block_reader(), block_reader()
    reference.wait_until(lambda: reference.read_inbox("ben"), 480, 0.5)
    mesh.advance_to(reference.now_us - 1_000_000)
    mesh.apply_action("start", ["cho"])
    frames = mesh.capture_frames()
    mesh.advance_to(reference.now_us)
    assert mesh.get_index("cho") not in {frame.sender for frame in frames}
    assert describe_inbox(mesh, "ben") == describe_inbox(reference, "ben") == ["gap", "later"]
    mesh.wait_until(lambda: "lost" in read_texts(mesh, "ben"), 300)
    assert mesh.read_inbox("ben")[-1].event.is_late


def test_late_identity_of_a_shown_walk_in_does_not_postpone_its_gone_report(
    start_mesh, monkeypatch
):
    """The wiped walk-in has written its identity again."""
    mesh = start_mesh(walk_in_names=["dee"], duration_s=2000)
    mesh.apply_action("start", ["dee"])
    mesh.write_cell("dee", StatusWrite("on the ridge"))
    mesh.advance(180)
    with monkeypatch.context() as patch:
        drop_frames(patch, lambda frame, _: Update in map(type, frame.items), mesh.get_index("ben"))
        restart_node(mesh, "dee", "wipe")
        mesh.advance(120)
        mesh.apply_action("crash", ["dee"])
        mesh.advance(120)
    assert mesh.finish().violations == []


def test_wiped_owner_gets_its_emergency_back_although_its_filters_are_lost(start_mesh, monkeypatch):
    """Until then its rows name other texts, so a restarted reader cannot show the emergency."""
    mesh = start_mesh(duration_s=1500)
    mesh.write_cell("ana", StatusWrite("at the creek"))
    emergency = mesh.write_cell("ana", EmergencyWrite("trapped"))
    mesh.advance(120)
    drop_frames(monkeypatch, lambda frame, _: Filter in map(type, frame.items))
    restart_node(mesh, "ana", "wipe")
    restart_node(mesh, "ben")
    mesh.wait_until(lambda: mesh.read_cell("ben", "ana", CellKind.EMERGENCY) == emergency, 180)
    view = mesh.get_owner("ana", "ana")
    assert {**view.last_known, **view.cells}[CellKind.EMERGENCY].copy == emergency


def test_radio_passes_on_a_shutdown_notice_that_only_a_radio_has_relayed(start_mesh, monkeypatch):
    """The repeater misses the owner's frames, and those of the relay, which then crashes."""
    mesh = start_mesh(duration_s=1500)
    relay, repeater = mesh.get_index("ben"), mesh.get_index("ridge")
    senders, holder = {mesh.get_index("ana"), relay}, mesh.get_index("cho")
    choose_route = Backbone.choose_route

    def choose_route_and_role(backbone, now_us):
        choose_route(backbone, now_us)
        backbone.is_relay = backbone._context.address in (relay, repeater)

    monkeypatch.setattr(Backbone, "choose_route", choose_route_and_role)
    mesh.advance(60)
    drop_frames(
        monkeypatch,
        lambda frame, _: frame.origin.sender in senders and END in list_cell_kinds(frame),
        repeater,
    )
    drop_frames(monkeypatch, lambda frame, _: not frame.origin.is_turn, holder)
    monkeypatch.setattr(Repair, "receive_filter", lambda *_: None)
    mesh.apply_action("shutdown", ["ana"])
    mesh.wait_until(lambda: mesh.get_owner("cho", "ana").state is OwnerState.GONE, 60)
    mesh.advance(15)
    mesh.apply_action("crash", ["ben"])
    mesh.wait_until(lambda: mesh.get_owner("ridge", "ana").has_shut_down, 90)


def test_each_turn_of_a_stopping_relay_has_its_shutdown_notice(start_mesh, monkeypatch):
    """Under heavy loss, a reader may hear no other turn within the 120 s."""
    mesh, turn_kinds = start_mesh(), []
    mesh.advance(120)

    def record_turn(frame, _):
        if frame.origin.is_turn and frame.origin.sender == 0:
            turn_kinds.append(list_cell_kinds(frame))

    mesh.apply_action("shutdown", ["ridge"])
    mesh.advance(5)
    drop_frames(monkeypatch, record_turn, receiver=1)
    mesh.advance(30)
    assert len(turn_kinds) >= 3 and all(END in kinds for kinds in turn_kinds)
