"""The limit of the stamps that the migration from record format 1 gives to row cells."""

import pytest

from cellmesh.protocol.cells.rows import SUBTICK_BITS
from cellmesh.protocol.values import CellKind
from tests.protocol.test_migration import SESSION_ID, VALUES, get_migrated_stamp


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-upgrade-backup-revives-cells.md"
)
def test_positions_of_consecutive_ticks_in_a_high_epoch_get_different_stamps(ana):
    kind, epoch, stamps = CellKind.POSITION, 100, []
    for tick in (2880, 2881):
        cell = ((epoch, SESSION_ID, tick << SUBTICK_BITS), VALUES[kind])
        values = {"format": 1, "epoch": epoch, f"cell/{kind}": cell}
        stamps.append(get_migrated_stamp(ana, values, kind))
    assert stamps[0] < stamps[1]
