"""A write made after a disk loss survives a restart, and a write on an old disk never returns."""

import pytest

from cellmesh.node.writes import PositionWrite, StatusWrite
from cellmesh.protocol.values import CellKind

POSITIONS = [PositionWrite(45.001 + index / 1000, -120.002) for index in range(3)]
STATUSES = [StatusWrite("all clear"), StatusWrite("need evacuation")]
READERS = ["ridge", "ben", "cho"]


def restart_nodes(mesh, nodes, *disk_actions):
    for action in ("crash", *disk_actions, "start"):
        mesh.apply_action(action, nodes)


def read_values(mesh, kind, nodes=("ana", *READERS)):
    """The owner's is last known if the value is a guess."""
    adopted = mesh.get_owner("ana", "ana").last_known.get(kind)
    copies = [
        adopted.copy if adopted and node == "ana" else mesh.read_cell(node, "ana", kind)
        for node in nodes
    ]
    return {copy and copy.value for copy in copies}


def publish_write(mesh, write):
    copy = mesh.write_cell("ana", write)
    mesh.wait_until(lambda: read_values(mesh, copy.kind) == {copy.value}, 180)
    assert mesh.read_cell("ana", "ana", copy.kind).value == copy.value
    return copy


def write_before_rejoin(mesh, disk_action, write):
    """Lose the disk, write and restart, all out of range; then rejoin."""
    mesh.advance(120)
    mesh.apply_action("partition", ["ana"])
    restart_nodes(mesh, ["ana"], disk_action)
    copy = mesh.write_cell("ana", write)
    mesh.advance(1)
    restart_nodes(mesh, ["ana"])
    mesh.apply_action("heal")
    mesh.advance(300)
    return copy


@pytest.mark.parametrize("writes", [POSITIONS, STATUSES], ids=["position", "status"])
@pytest.mark.parametrize("is_clock_set", [True, False])
@pytest.mark.parametrize("disk_action", ["restore", "wipe"])
def test_write_survives_a_restart_before_the_rejoin(start_mesh, disk_action, is_clock_set, writes):
    mesh = start_mesh(duration_s=1300)
    if not is_clock_set:
        mesh.apply_action("clock_unset", ["ana"])
    mesh.apply_action("snapshot", ["ana"])
    for write in (POSITIONS[2], writes[0]):
        restart_nodes(mesh, ["ana"])
        publish_write(mesh, write)
    expected = write_before_rejoin(mesh, disk_action, writes[1])
    assert read_values(mesh, expected.kind) == {expected.value}
    assert mesh.finish().violations == []


@pytest.mark.parametrize("is_stored_write_later", [True, False])
def test_position_with_the_later_wall_clock_time_wins_across_a_restore(
    start_mesh, is_stored_write_later
):
    """The stored write precedes any contact of its boot. Later clock steps change nothing."""
    mesh = start_mesh(duration_s=1500)
    mesh.apply_action("partition", ["ana"])
    mesh.apply_action("snapshot", ["ana"])
    restart_nodes(mesh, ["ana"])
    mesh.write_cell("ana", POSITIONS[1])
    mesh.advance(1)
    if not is_stored_write_later:
        mesh.apply_action("snapshot", ["ana"])
    restart_nodes(mesh, ["ana"])
    mesh.apply_action("heal")
    expected = publish_write(mesh, POSITIONS[0])
    if is_stored_write_later:
        expected = write_before_rejoin(mesh, "restore", POSITIONS[1])
    else:
        mesh.apply_action("clock_step", ["ana"], -3600)
        restart_nodes(mesh, ["ana"], "restore")
        mesh.advance(300)
    for _ in range(2):
        assert read_values(mesh, CellKind.POSITION) == {expected.value}
        mesh.apply_action("clock_step", ["ana"], 7200)
        restart_nodes(mesh, ["ana"])
        mesh.advance(240)
    publish_write(mesh, POSITIONS[2])
    assert mesh.finish().violations == []


@pytest.mark.parametrize("are_reader_clocks_set", [True, False])
@pytest.mark.parametrize("disk_action", ["restore", "wipe"])
def test_outage_of_all_nodes_does_not_favour_the_earlier_position(
    start_mesh, disk_action, are_reader_clocks_set
):
    mesh = start_mesh(duration_s=2400)
    if not are_reader_clocks_set:
        mesh.apply_action("clock_unset", READERS)
        restart_nodes(mesh, READERS)
    mesh.apply_action("snapshot", ["ana"])
    for _ in range(2):
        restart_nodes(mesh, ["ana"])
        mesh.advance(0.1)
    mesh.advance(200)
    publish_write(mesh, POSITIONS[0])
    mesh.advance(120)
    mesh.apply_action("partition", ["ana"])
    restart_nodes(mesh, ["ana"], disk_action)
    later = mesh.write_cell("ana", POSITIONS[1])
    mesh.apply_action("crash", ["ana", *READERS])
    mesh.apply_action("heal")
    mesh.advance(600)
    mesh.apply_action("start", ["ana", *READERS])
    mesh.advance(300)
    assert read_values(mesh, later.kind) == {later.value}


def test_restored_position_yields_to_its_successor_after_an_outage_of_all_nodes(start_mesh):
    mesh = start_mesh(duration_s=1800)
    mesh.apply_action("partition", ["ana"])
    restart_nodes(mesh, ["ana"])
    mesh.write_cell("ana", POSITIONS[0])
    mesh.apply_action("snapshot", ["ana"])
    restart_nodes(mesh, ["ana"])
    mesh.apply_action("heal")
    mesh.advance(120)
    expected = publish_write(mesh, POSITIONS[1])
    mesh.apply_action("crash", ["ana", *READERS])
    mesh.apply_action("restore", ["ana"])
    mesh.advance(600)
    mesh.apply_action("start", ["ana", *READERS])
    mesh.advance(300)
    assert read_values(mesh, expected.kind) == {expected.value}


def test_restored_status_without_a_clock_yields_to_its_successor_with_one(start_mesh):
    mesh, step_s = start_mesh(duration_s=1200), 30 * 365 * 86400
    mesh.apply_action("clock_step", ["ana"], -step_s)
    restart_nodes(mesh, ["ana"])
    publish_write(mesh, STATUSES[0])
    mesh.apply_action("snapshot", ["ana"])
    mesh.apply_action("clock_step", ["ana"], step_s)
    restart_nodes(mesh, ["ana"])
    expected = publish_write(mesh, STATUSES[1])
    restart_nodes(mesh, ["ana"], "restore")
    mesh.advance(240)
    assert read_values(mesh, expected.kind) == {expected.value}
    assert mesh.finish().violations == []


@pytest.mark.parametrize("writes", [POSITIONS, STATUSES], ids=["position", "status"])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("isolation_s", [0, 600])
def test_restored_write_without_a_clock_or_contact_yields_to_its_successor(
    start_mesh, writes, is_restarted, isolation_s
):
    """Its disk equals the one in `test_write_survives_a_restart_before_the_rejoin`."""
    mesh = start_mesh(duration_s=2400)
    mesh.apply_action("partition", ["ana"])
    restart_nodes(mesh, ["ana"], "wipe", "clock_unset")
    mesh.write_cell("ana", writes[0])
    mesh.apply_action("snapshot", ["ana"])
    if is_restarted:
        restart_nodes(mesh, ["ana"])
    mesh.write_cell("ana", writes[1])
    mesh.apply_action("heal")
    expected = publish_write(mesh, writes[1])
    for _ in range(2):
        mesh.apply_action("partition", ["ana", "ben"])
        restart_nodes(mesh, ["ben"], "wipe")
        restart_nodes(mesh, ["ana"], "restore")
        mesh.advance(isolation_s)
        mesh.apply_action("heal")
        shown_values = set()
        for _ in range(480):
            mesh.advance(0.5)
            if copy := mesh.read_cell("ben", "ana", expected.kind):
                shown_values.add(copy.value)
        assert read_values(mesh, expected.kind, ("ana", "ridge", "cho")) == {expected.value}
        view = mesh.get_owner("ben", "ana")
        # A wiped reader withholds a text that is a guess, unless it has shown the restored one.
        is_withheld = expected.kind == CellKind.STATUS and not isolation_s
        is_withheld &= STATUSES[0].text not in shown_values
        cells = view.last_known if is_withheld else view.cells
        assert cells[expected.kind].copy.value == expected.value
    assert mesh.finish().violations == []


def test_longest_status_leaves_a_radio_after_many_boots_without_a_clock(start_mesh):
    """With the receipts of the overwritten statuses, it needs several windows."""
    mesh = start_mesh(duration_s=1200)
    mesh.apply_action("partition", ["ana"])
    for index in range(5):
        restart_nodes(mesh, ["ana"], "clock_unset")
        mesh.write_cell("ana", StatusWrite(str(index)))
    mesh.apply_action("heal")
    publish_write(mesh, StatusWrite("|{}^Q#~@" * 4))


def test_burst_of_statuses_does_not_outrank_a_later_status_on_a_wiped_disk(start_mesh):
    mesh = start_mesh(duration_s=1200)
    for index in range(400):
        mesh.write_cell("ana", StatusWrite(str(index)))
        mesh.advance(0.02)
    publish_write(mesh, STATUSES[0])
    expected = write_before_rejoin(mesh, "wipe", STATUSES[1])
    assert read_values(mesh, expected.kind) == {expected.value}
    assert mesh.finish().violations == []


def test_reader_on_a_lagging_clock_shows_a_position_from_after_a_wipe(start_mesh):
    mesh = start_mesh(duration_s=2000)
    mesh.advance(600)
    mesh.apply_action("partition", ["ana", "ben"])
    restart_nodes(mesh, ["ana", "ben"], "wipe")
    mesh.write_cell("ana", POSITIONS[0])
    mesh.wait_until(lambda: mesh.read_cell("ben", "ana", CellKind.POSITION), 300)
    mesh.apply_action("heal", ["ana"])
    restart_nodes(mesh, ["ana"], "wipe")
    mesh.advance(120)
    expected = mesh.write_cell("ana", POSITIONS[1])
    mesh.advance(120)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: read_values(mesh, expected.kind) == {expected.value}, 600)


def test_wiped_owner_adopts_the_last_status_that_left_it(start_mesh):
    """This equals the run without the write that was pending on the lost disk."""
    mesh = start_mesh(duration_s=1200)
    old_copy = publish_write(mesh, STATUSES[0])
    mesh.write_cell("ana", STATUSES[1])
    restart_nodes(mesh, ["ana"], "wipe")
    mesh.advance(400)
    assert read_values(mesh, old_copy.kind) == {old_copy.value}
    assert mesh.read_cell("ana", "ana", old_copy.kind) is None
    assert mesh.finish().violations == []


def test_reader_that_lost_the_later_status_with_its_owner_gets_it_back_at_the_heal(start_mesh):
    """Until then, this equals a power cycle at the time of the snapshot."""
    mesh = start_mesh(duration_s=1200)
    old_copy = publish_write(mesh, STATUSES[0])
    mesh.apply_action("snapshot", ["ana", "ben"])
    publish_write(mesh, STATUSES[1])
    mesh.apply_action("partition", ["ana", "ben"])
    restart_nodes(mesh, ["ana", "ben"], "restore")
    mesh.advance(400)
    assert read_values(mesh, old_copy.kind, ["ana", "ben"]) == {old_copy.value}
    assert read_values(mesh, old_copy.kind, ["ridge", "cho"]) == {STATUSES[1].text}
    mesh.apply_action("heal")
    mesh.wait_until(lambda: read_values(mesh, old_copy.kind) == {STATUSES[1].text}, 120)
    assert mesh.finish().violations == []


def test_status_survives_a_restart_before_the_rejoin_if_the_clock_went_back(start_mesh):
    mesh = start_mesh(duration_s=1200)
    publish_write(mesh, STATUSES[0])
    mesh.apply_action("clock_step", ["ana"], -3600)
    expected = write_before_rejoin(mesh, "wipe", STATUSES[1])
    assert read_values(mesh, expected.kind) == {expected.value}


def test_position_on_a_new_mesh_clock_survives_a_second_disk_loss(start_mesh):
    mesh = start_mesh(duration_s=1800)
    mesh.advance(600)
    old_copy = publish_write(mesh, POSITIONS[0])
    mesh.apply_action("snapshot", ["ana"])
    mesh.apply_action("partition", ["ana", "ben"])
    restart_nodes(mesh, ["ana", "ben"], "wipe")
    mesh.write_cell("ana", POSITIONS[1])
    mesh.wait_until(lambda: mesh.read_cell("ben", "ana", CellKind.POSITION), 300)
    restart_nodes(mesh, ["ana"], "restore")
    mesh.advance(300)
    assert read_values(mesh, CellKind.POSITION, ["ben"]) != {old_copy.value}
