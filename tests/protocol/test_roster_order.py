"""The later of two roster changes wins, also if its signer has booted alone on a lagging clock."""

import pytest

from cellmesh.node.writes import RosterWrite, StatusWrite
from cellmesh.protocol.core.records import STATUS
from cellmesh.protocol.roster_interface import RosterChange
from cellmesh.protocol.values import WriteRefusedError
from cellmesh.simulation.administrator import Administrator
from tests.support.open_bugs import check_limit, expect_miss

NAMES = ("ridge", "ana", "ben", "cho")


def change_roster(mesh, signer, name, previous_stamp=0):
    key = Administrator.from_provisionings(mesh.provisionings).key
    change = RosterChange(
        key, NAMES.index("cho"), name=name, channels=(f"#{name}",), previous_stamp=previous_stamp
    )
    return mesh._complete_write(signer, RosterWrite(change))


def get_entry_fields(mesh, reader):
    entry = mesh.get_node(reader).view_roster(0).entries[NAMES.index("cho")]
    return entry.names[-1:], entry.member.channels


@pytest.mark.parametrize(
    "has_previous_stamp",
    [True, pytest.param(False, marks=expect_miss("journal/bug-roster-change-on-lagging-clock.md"))],
)
def test_change_on_a_lagging_clock_outranks_an_earlier_one(start_mesh, has_previous_stamp):
    mesh = start_mesh(duration_s=1500)
    for action in ("crash", "clock_unset", "partition"):
        mesh.apply_action(action, ["ben"])
    mesh.advance(600)
    earlier = change_roster(mesh, "ana", "earlier")
    mesh.apply_action("start", ["ben"])
    mesh.advance(60)
    change_roster(mesh, "ben", "later", earlier.stamp * has_previous_stamp)
    mesh.apply_action("heal")
    mesh.advance(300)
    fields = {get_entry_fields(mesh, each) for each in NAMES}
    assert fields in ({((name,), (f"#{name}",))} for name in ("earlier", "later"))
    assert mesh.finish().violations == []
    check_limit([len(fields - {(("later",), ("#later",))})], 0, 1)


def test_change_above_the_stamp_of_a_leading_clock_reaches_a_wiped_radio(start_mesh):
    """The node that has signed on the leading clock never returns."""
    mesh = start_mesh(duration_s=1500)
    leading_stamp = change_roster(mesh, "ana", "earlier").stamp + 86_400_000
    mesh.advance(60)
    change_roster(mesh, "ana", "later", leading_stamp)
    mesh.advance(300)
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ben"])
    mesh.advance(300)
    assert {get_entry_fields(mesh, each) for each in NAMES} == {(("later",), ("#later",))}
    assert mesh.finish().violations == []


def test_change_that_would_advance_a_key_change_is_refused(start_mesh):
    mesh = start_mesh(duration_s=1500)
    leading_stamp = change_roster(mesh, "ana", "earlier").stamp + 86_400_000
    mesh.apply_action("roster_revoke", ["ana", "ben"])
    mesh.advance(1)
    with pytest.raises(WriteRefusedError, match="after the pending change of the network key"):
        change_roster(mesh, "ana", "later", leading_stamp)
    assert get_entry_fields(mesh, "ana") == (("earlier",), ("#earlier",))
    mesh.advance(300)
    assert change_roster(mesh, "ana", "later", leading_stamp).stamp > leading_stamp


def test_change_does_not_date_the_later_writes_of_an_undated_clock(start_mesh):
    mesh = start_mesh(duration_s=1500)
    stamp = change_roster(mesh, "ana", "earlier").stamp
    mesh.advance(300)
    mesh.write_cell("ben", StatusWrite("earlier"))
    mesh.advance(60)
    for action in ("crash", "wipe", "clock_unset", "partition", "start"):
        mesh.apply_action(action, ["ben", "cho"])
    mesh.advance(90)
    change_roster(mesh, "ben", "later", stamp)
    mesh.advance(30)
    mesh.write_cell("ben", StatusWrite("later"))
    mesh.advance(60)
    for action in ("crash", "start"):
        mesh.apply_action(action, ["ben"])
    mesh.apply_action("heal")
    mesh.advance(400)
    assert mesh.read_cell("ana", "ben", STATUS).value == "later"
    assert {get_entry_fields(mesh, each) for each in NAMES} == {(("later",), ("#later",))}
