"""Two writes of record format 1 that the migration gives one stamp, and a restore of the first."""

import pytest

from cellmesh.protocol.cells.rows import POSITION, STATUS, SUBTICK_BITS
from tests.protocol.test_migration import SESSION_ID, boot_from_values
from tests.protocol.test_shown_rows import show_position

EPOCH = 100
SEQUENCE = 2880 << SUBTICK_BITS


def boot_from_cell(stack, kind, sequence, value):
    cell = ((EPOCH, SESSION_ID, sequence), value)
    return boot_from_values(stack, {"format": 1, "epoch": EPOCH, f"cell/{kind}": cell})


def test_restored_position_with_an_equal_stamp_yields_to_the_shown_one(ana, ben):
    upgraded = boot_from_cell(ana, POSITION, SEQUENCE + (1 << SUBTICK_BITS), (20, 20))
    assert show_position(ben, upgraded) == (20, 20)
    restored, ben = boot_from_cell(ana, POSITION, SEQUENCE, (10, 10)), ben.boot_successor()
    restored.merge_entries(upgraded.session)
    old_cell = restored.state.owner.cells[POSITION]
    assert old_cell.sequence == upgraded.state.owner.cells[POSITION].sequence
    assert show_position(ben, restored) is None
    restored.merge_entries(ben.state.store.get_entry(("cell", ana.session.owner, POSITION)))
    assert show_position(ben, restored) == (20, 20)
    assert restored.state.owner.cells[POSITION].sequence > old_cell.sequence


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-upgrade-backup-revives-cells.md"
)
def test_restored_status_yields_to_a_later_one_of_the_same_tick(ana, ben):
    upgraded = boot_from_cell(ana, STATUS, SEQUENCE + 1, "need help")
    restored = boot_from_cell(ana, STATUS, SEQUENCE, "all fine")
    restored.merge_entries(upgraded.session)
    key = ("cell", ana.session.owner, STATUS)
    ben.merge_entries(upgraded.state.store.get_entry(key), restored.state.store.get_entry(key))
    assert ben.state.store.get_entry(key).value == "need help"
