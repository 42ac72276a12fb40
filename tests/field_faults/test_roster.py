"""Roster changes through faults, judged from outside the nodes."""

import pytest

from cellmesh.node.writes import RosterWrite, StatusWrite
from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.core.records import MEMBER, REVOCATION, ROSTER
from cellmesh.protocol.core.revocations import open_revocation
from cellmesh.protocol.core.roster import Roster
from cellmesh.protocol.core.signed_cells import Entry
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.interface import OwnerState, WriteState
from cellmesh.protocol.roster_interface import RosterChange
from cellmesh.protocol.values import CellKind, WriteRefusedError
from cellmesh.protocol.wire.envelope import has_clock_header, open_frame
from cellmesh.scenario.generator import GeneratorSettings, Shape, generate_scenario
from tests.field_faults.test_fire_day import restart_node
from tests.support.valley import start_valley

SWITCH_TIMEOUT_S = 310


def change_roster(mesh, action, name, value=None, writer="ana"):
    mesh.apply_action(f"roster_{action}", [writer, name], value)
    mesh.advance(0.1)


def list_texts(mesh, name):
    events = (entry.event for entry in mesh.read_inbox(name))
    return [event.text if isinstance(event, MessageDelivered) else event for event in events]


def view_roster(mesh, name):
    return mesh.get_node(name).view_roster(mesh._read_monotonic_us(name))


def wait_for_text(mesh, name, text, timeout_s=300):
    mesh.wait_until(lambda: text in list_texts(mesh, name), timeout_s)


def ignore_revocations(mesh, name):
    """Make the running node a stolen radio with other firmware, which keeps transmitting."""
    mesh.get_node(name)._state.roster.merge_cell = lambda *arguments: False


def test_changes_stay_in_force_while_the_administrator_is_off(start_mesh):
    mesh = start_mesh(walk_in_names=("dev",), duration_s=2000)
    change_roster(mesh, "add", "dev")
    change_roster(mesh, "name", "ben", "Ben Ortiz")
    change_roster(mesh, "channels", "ben", "#all #task-force")
    mesh.wait_until(lambda: not any(e.is_pending for e in view_roster(mesh, "ana").entries), 120)
    mesh.apply_action("crash", ["ana"])
    mesh.advance(1000)
    restart_node(mesh, "cho", "wipe")
    mesh.wait_until(lambda: mesh.get_owner("cho", "dev"), 200)
    mesh.wait_until(lambda: mesh.get_owner("cho", "ben").roster_name == "Ben Ortiz", 200)
    mesh.send_message("cho", "#task-force", "assemble")
    mesh.send_message("cho", "dev", "welcome")  # Encrypted for a radio that has never run.
    mesh.apply_action("start", ["dev"])
    wait_for_text(mesh, "ben", "assemble")
    wait_for_text(mesh, "dev", "welcome")
    assert mesh.finish().violations == []


def test_sender_with_an_older_roster_skips_no_message_of_a_new_channel(start_mesh):
    mesh = start_mesh()
    change_roster(mesh, "channels", "ana", "#crew")
    mesh.wait_until(lambda: mesh.get_owner("cho", "ana").member.channels == ("#crew",), 120)
    mesh.apply_action("partition", ["ben"])
    change_roster(mesh, "channels", "ben", "#all #crew", writer="ben")
    mesh.send_message("cho", "#crew", "first")
    second_id = mesh.send_message("cho", "ben", "second")
    second = mesh.get_node("cho")._state.store.get_record(second_id)
    assert second.skip_count == 1
    mesh.get_node("ben")._state.merge_record(second, -1, mesh._read_monotonic_us("ben"))
    mesh.advance(20)
    assert list_texts(mesh, "ben") == []
    mesh.apply_action("heal")
    wait_for_text(mesh, "ben", "second")
    assert list_texts(mesh, "ben") == ["first", "second"]


def test_new_member_gets_the_channels_earlier_messages_once_and_a_former_one_none(start_mesh):
    mesh = start_mesh()
    change_roster(mesh, "channels", "ana", "#crew")
    mesh.send_message("ana", "#crew", "earlier")
    mesh.send_message("ana", "#all", "later")
    wait_for_text(mesh, "ben", "later")
    change_roster(mesh, "channels", "ben", "#crew")
    wait_for_text(mesh, "ben", "earlier")
    restart_node(mesh, "ben")
    mesh.send_message("ana", "#all", "not for ben")
    assert mesh.finish().violations == []
    inbox = [(entry.event.text, entry.event.is_late) for entry in mesh.read_inbox("ben")]
    assert inbox == [("later", False), ("earlier", True)]


def test_revoked_radio_is_refused_at_once_and_reads_nothing_after_the_switch(start_mesh):
    mesh = start_mesh(duration_s=1500)
    ignore_revocations(mesh, "cho")
    pending_id = mesh.send_message("ana", "#all", "evacuate", confirm=True)
    change_roster(mesh, "revoke", "cho")
    mesh.wait_until(lambda: mesh.get_owner("ben", "cho").is_revoked, 60)
    assert mesh.get_owner("ben", "cho").state is OwnerState.GONE
    mesh.send_message("cho", "#all", "forged order")
    mesh.write_cell("cho", StatusWrite("forged status"))
    with pytest.raises(WriteRefusedError, match="'cho' is revoked"):
        mesh.send_message("ben", "cho", "hello")
    mesh.wait_until(lambda: not view_roster(mesh, "ben").key_switch_in_us, SWITCH_TIMEOUT_S)
    mesh.advance(2)
    frames = mesh.capture_frames()
    mesh.send_message("ana", "#all", "secret")
    wait_for_text(mesh, "ben", "secret", 60)
    assert mesh.get_message_state(pending_id) is WriteState.DELIVERED
    assert mesh.finish().violations == []
    assert list_texts(mesh, "ben") == ["evacuate", "secret"]
    assert "secret" not in list_texts(mesh, "cho")
    assert mesh.read_cell("ben", "cho", CellKind.STATUS) is None
    old_key = mesh.provisionings[0].network.key
    turns = [each.payload for each in frames if each.sender == mesh.get_index("ridge")]
    assert any(map(has_clock_header, turns))
    assert not any(open_frame(old_key, payload, 0) for payload in turns)


@pytest.mark.parametrize("disk_actions", [(), ("wipe",)])
@pytest.mark.parametrize("is_clock_unset", [False, True])
def test_radio_that_missed_two_revocations_rejoins(disk_actions, is_clock_unset, start_mesh):
    mesh = start_mesh(("ana", "ben", "cho", "dev"), duration_s=1800)
    mesh.send_message("ana", "ben", "before")
    wait_for_text(mesh, "ben", "before")
    for action in (*["clock_unset"] * is_clock_unset, "crash", *disk_actions):
        mesh.apply_action(action, ["ben"])
    for name in ("cho", "dev"):
        change_roster(mesh, "revoke", name)
        mesh.advance(SWITCH_TIMEOUT_S)
    mesh.send_message("ana", "ben", "meanwhile")
    mesh.apply_action("start", ["ben"])
    mesh.send_message("ben", "ana", "back")
    wait_for_text(mesh, "ben", "meanwhile")
    wait_for_text(mesh, "ana", "back")
    assert mesh.finish().violations == []
    assert list_texts(mesh, "ben") == ["before", "meanwhile"]


@pytest.mark.slow
def test_radio_that_returns_a_day_later_rejoins(start_mesh):
    mesh = start_mesh(duration_s=88_000)
    mesh.apply_action("crash", ["ben"])
    change_roster(mesh, "revoke", "cho")
    mesh.send_message("ana", "ben", "yesterday")
    mesh.advance(86_400)
    mesh.apply_action("start", ["ben"])
    wait_for_text(mesh, "ben", "yesterday")
    assert mesh.finish().violations == []


def test_revoked_radio_that_keeps_sending_takes_an_eighth_of_the_turns(start_mesh):
    mesh = start_mesh(duration_s=4000)
    ignore_revocations(mesh, "cho")
    change_roster(mesh, "revoke", "cho")
    mesh.advance(1000)  # Beyond the switch and the burst.
    frames, keys = mesh.capture_frames(), mesh.get_node("ana")._gossip._framer.keys
    mesh.advance(2000)
    payloads = [each.payload for each in frames if each.sender == mesh.get_index("ridge")]
    announcements = [each for each in payloads if open_frame(keys.announcement_key, each, 0)]
    grid = mesh.get_node("ridge")._gossip.grid
    turn_count = sum(len(each) > grid.sizes_bytes[SlotKind.WINDOW] for each in announcements)
    assert 0 < turn_count <= 2000e6 / grid.lap_us / 8 + 1
    assert len(announcements) < len(payloads) / 3


def read_key(mesh, name):
    node = mesh.get_node(name)
    mesh_us = mesh._read_monotonic_us(name) + node._state.clock.offset_us
    return node._gossip._framer.keys.split_keys(mesh_us)[1][0]


def can_derive_key(mesh, name, holder):
    """Return whether the labels of `name` open every revocation that makes the key of `holder`."""
    address, period = mesh.get_index(name), mesh.get_node(holder)._state.roster.key_periods[-1]
    labels = mesh.provisionings[address].key_tree_labels
    return all(open_revocation(each.version, labels, address).secret for each in period.revocations)


def test_concurrent_revocations_both_hold_and_the_exposed_key_is_reported(start_mesh):
    mesh = start_mesh(("ana", "ben", "cho", "dev", "eve"), duration_s=2200)
    mesh.apply_action("partition", ["ben", "eve"])
    change_roster(mesh, "revoke", "cho")
    mesh.advance(5)
    change_roster(mesh, "revoke", "dev", writer="ben")
    mesh.advance(SWITCH_TIMEOUT_S)
    mesh.apply_action("heal")
    exposed = (mesh.get_index("cho"),)
    mesh.wait_until(lambda: view_roster(mesh, "eve").exposed_addresses == exposed, 300)
    mesh.wait_until(lambda: view_roster(mesh, "ana").exposed_addresses == exposed, 300)
    derivers = [name for name in ("cho", "dev", "eve") if can_derive_key(mesh, name, "ana")]
    assert derivers == ["eve"]
    change_roster(mesh, "revoke", "cho")
    mesh.wait_until(lambda: not view_roster(mesh, "eve").exposed_addresses, 300)
    mesh.advance(SWITCH_TIMEOUT_S)
    mesh.send_message("eve", "ana", "one mesh")
    wait_for_text(mesh, "ana", "one mesh")
    assert mesh.finish().violations == []


def test_groups_that_revoked_overlapping_sets_end_on_one_key(start_mesh):
    members, lost = ("ana", "ben", "eve"), ("lost-1", "lost-2", "lost-3", "lost-4")
    mesh = start_mesh((*members, *lost), duration_s=2200)
    mesh.apply_action("crash", lost)
    mesh.apply_action("partition", ["ben", "eve"])
    for writer, names in (("ana", lost[:3]), ("ben", lost[2:])):
        for name in names:
            change_roster(mesh, "revoke", name, writer=writer)
            mesh.advance(10)
    mesh.advance(SWITCH_TIMEOUT_S)
    mesh.apply_action("heal")
    mesh.send_message("ana", "ben", "one mesh")
    wait_for_text(mesh, "ben", "one mesh")
    mesh.wait_until(lambda: len({read_key(mesh, name) for name in members}) == 1, 300)
    assert not any(can_derive_key(mesh, name, "ben") for name in lost)
    assert mesh.finish().violations == []


def test_second_revocation_of_a_radio_does_not_bring_the_earlier_key_back(start_mesh):
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("crash", ["cho"])
    mesh.apply_action("partition", ["ben"])
    change_roster(mesh, "revoke", "cho")
    mesh.advance(SWITCH_TIMEOUT_S)
    change_roster(mesh, "revoke", "cho", writer="ben")
    key, second = read_key(mesh, "ana"), mesh.get_node("ben")._state.store.cells[REVOCATION][3]
    assert mesh.get_node("ana")._state.merge_record(second, -1, mesh._read_monotonic_us("ana"))
    assert read_key(mesh, "ana") == key
    restart_node(mesh, "ana")
    mesh.advance(1)
    assert read_key(mesh, "ana") == key


@pytest.mark.parametrize("disk_action", ["wipe", "restore"])
@pytest.mark.parametrize("is_rename_last", [False, True])
def test_change_through_an_old_disk_keeps_the_changes_that_it_lacks(
    disk_action, is_rename_last, start_mesh
):
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("snapshot", ["ana"])
    change_roster(mesh, "name", "cho", "Engine 7")
    change_roster(mesh, "channels", "cho", "#all #task")
    mesh.wait_until(lambda: "#task" in mesh.get_owner("cho", "cho").member.channels, 120)
    mesh.apply_action("partition", ["ana"])
    restart_node(mesh, "ana", disk_action)
    mesh.advance(60)
    if is_rename_last:
        change_roster(mesh, "name", "cho", "Engine 8")
        expected = (("Engine 7", "Engine 8"), ("#all", "#task"))
    else:
        change_roster(mesh, "channels", "cho", "#other")
        expected = (("Engine 7",), ("#other",))
    mesh.apply_action("heal")
    assert mesh.finish().violations == []
    for name in ("ridge", "ana", "ben", "cho"):
        entry = view_roster(mesh, name).entries[3]
        assert (entry.names, entry.member.channels, entry.is_pending) == (*expected, False)


def test_revoked_walk_in_that_was_never_heard_is_listed(start_mesh):
    mesh = start_mesh(walk_in_names=("dev",))
    change_roster(mesh, "revoke", "dev")
    entry = view_roster(mesh, "ana").entries[-1]
    assert (entry.member.address, entry.is_revoked, entry.is_pending) == (4, True, True)


def test_key_crosses_a_chain_of_radios_that_was_cut_off():
    settings = GeneratorSettings(6, Shape.NO_REPEATERS, messages_per_hour=0, duration_s=2400)
    mesh = start_valley(generate_scenario(settings))
    mesh.apply_action("partition", [0, 1])
    mesh.apply_action("roster_revoke", [0, 1])
    mesh.advance(SWITCH_TIMEOUT_S)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: all(mesh.get_owner(i, 1).is_revoked for i in range(2, 6)), 600)


def test_change_needs_the_administrators_signature(start_mesh):
    mesh = start_mesh()
    with pytest.raises(WriteRefusedError, match="administrator_key is not that of this mesh"):
        mesh._complete_write("ana", RosterWrite(RosterChange(bytes(32), 2, revoked=(2,))))
    mesh.apply_action("partition", ["ana"])
    change_roster(mesh, "name", "ben", "Ben")
    change_roster(mesh, "revoke", "cho")
    cells, ridge = mesh.get_node("ana")._state.store.cells, mesh.get_node("ridge")._state
    entry, revocation = cells[ROSTER][2], cells[REVOCATION][3]
    for altered in (
        entry._replace(owner=1),
        entry._replace(stamp=entry.stamp + 1),
        entry._replace(value=(("Eve",), *entry.value[1:])),
        revocation._replace(value=((1,), *revocation.value[1:])),
    ):
        assert not ridge.merge_record(altered, -1, 0)
    assert ridge.merge_record(entry, -1, 0)


def test_checker_finds_a_node_that_accepts_a_revoked_radio(start_mesh):
    mesh = start_mesh()
    ignore_revocations(mesh, "cho")
    mesh.get_node("ben")._gossip._framer._revoked_addresses = set()
    change_roster(mesh, "revoke", "cho")
    mesh.wait_until(lambda: mesh.get_owner("ben", "cho").is_revoked, 60)
    mesh.get_node("ben")._state.directory.revoked_addresses = set()
    mesh.send_message("cho", "ben", "forged")
    violations = mesh.finish().violations
    assert {(each.kind, each.node) for each in violations} == {("revoked_radio_accepted", "ben")}
    assert {each.detail.partition(",")[0] for each in violations} >= {
        "a frame is accepted",
        "a message is delivered",
    }


def test_checker_finds_an_entry_that_nobody_signed(start_mesh, monkeypatch):
    mesh = start_mesh()
    monkeypatch.setattr(Roster, "_build_entry", lambda *_: Entry((), ("#other",), None))
    change_roster(mesh, "channels", "ben", "#crew")
    assert {each.kind for each in mesh.finish().violations} == {"unsigned_roster_change"}


def test_checker_finds_a_delivery_on_a_former_channel(start_mesh):
    mesh = start_mesh()
    inbox = mesh.get_node("ben")._state._inbox
    inbox.recipient_names = dict(inbox.recipient_names)
    change_roster(mesh, "channels", "ben", "#crew")
    mesh.wait_until(lambda: mesh.get_owner("ben", "ben").member.channels == ("#crew",), 120)
    mesh.send_message("ana", "#all", "not for ben")
    assert {each.kind for each in mesh.finish().violations} == {"message_misdelivered"}


def miss_addition_and_message(start_mesh, **flags):
    """Return the sender's name at a reader that boots after both, and hears no identity alone."""
    mesh = start_mesh(walk_in_names=("dev",))
    mesh.apply_action("crash", ["ben"])
    mesh.apply_action("start", ["dev"])
    mesh.wait_until(lambda: mesh.get_owner("ridge", "dev"), 120)
    mesh.send_message("dev", "#all", "help", **flags)
    wait_for_text(mesh, "ana", "help")
    mesh.apply_action("crash", ["dev"])
    mesh.advance(200)
    ridge = mesh.get_node("ridge")._gossip.relay
    request_record = ridge.queue.request_record
    ridge.queue.request_record = lambda record, *arguments: (
        record.key == (4, MEMBER) or request_record(record, *arguments)
    )
    mesh.apply_action("crash", ["ana", "cho"])
    mesh.apply_action("start", ["ben"])
    wait_for_text(mesh, "ben", "help")
    return mesh.read_inbox("ben")[-1].event.sender_name


def test_call_of_an_unknown_radio_brings_its_name(start_mesh):
    assert miss_addition_and_message(start_mesh, urgent=True) == "dev"


def test_routine_message_of_an_unknown_radio_brings_its_name(start_mesh):
    assert miss_addition_and_message(start_mesh) == "dev"


class PlaceholderNameError(AssertionError):
    pass


@pytest.mark.xfail(
    strict=True, raises=PlaceholderNameError, reason="journal/bug-added-radio-misnamed.md"
)
def test_message_heard_from_an_unknown_radio_itself_has_its_name(start_mesh):
    mesh = start_mesh(walk_in_names=("dev",))
    mesh.apply_action("crash", ["ben"])
    mesh.apply_action("start", ["dev"])
    mesh.wait_until(lambda: mesh.get_owner("ridge", "dev"), 120)
    mesh.advance(100)
    for name in ("ridge", "ana", "cho"):
        mesh.set_link_blocked(name, "ben", True)
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: view_roster(mesh, "ben").has_clock, 120)
    mesh.send_message("dev", "#all", "hello")
    wait_for_text(mesh, "ben", "hello")
    name = mesh.read_inbox("ben")[-1].event.sender_name
    assert name in ("dev", "address-4")
    if name != "dev":
        raise PlaceholderNameError(name)


class RevokedReaderError(AssertionError):
    pass


@pytest.mark.xfail(
    strict=True, raises=RevokedReaderError, reason="journal/bug-revoked-radio-keeps-reading.md"
)
def test_revoked_radio_reads_nothing_that_is_sent_after_all_have_the_revocation(start_mesh):
    mesh = start_mesh(duration_s=1200)
    ignore_revocations(mesh, "cho")
    change_roster(mesh, "revoke", "cho")
    mesh.wait_until(lambda: mesh.get_owner("ben", "cho").is_revoked, 60)
    mesh.send_message("ana", "#all", "before the key change")
    mesh.advance(SWITCH_TIMEOUT_S)
    mesh.send_message("ana", "#all", "after it")
    assert mesh.finish().violations == []
    assert "after it" not in list_texts(mesh, "cho")
    if list_texts(mesh, "cho"):
        raise RevokedReaderError


def test_stored_revocation_without_a_gone_report_is_gone_at_the_boot(start_mesh, monkeypatch):
    """`cellmesh restore` adds a revocation to a disk that has no report of it."""
    mesh = start_mesh()
    change_roster(mesh, "revoke", "cho")
    mesh.wait_until(lambda: mesh.get_owner("ben", "cho").is_revoked, 60)
    mesh.apply_action("crash", ["ben"])
    monkeypatch.setattr("cellmesh.protocol.core.presence.GONE_KEY", "absent")
    mesh.apply_action("partition", ["ben"])
    mesh.apply_action("start", ["ben"])
    mesh.advance(1)
    assert mesh.get_owner("ben", "cho").state is OwnerState.GONE
