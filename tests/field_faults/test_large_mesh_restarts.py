"""Readers of a mesh of 266 nodes soon show the owners again, after their own or those restart."""

import pytest

from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import CellKind
from tests.support.valley import generate_valley, list_nodes, start_valley

pytestmark = pytest.mark.slow


def test_wiped_nodes_show_nearly_all_owners_within_ten_minutes():
    mesh = start_valley(generate_valley(250, 16, duration_s=1800))
    radios = list_nodes(mesh, is_repeater=False)
    readers = [list_nodes(mesh, is_repeater=True)[0], radios[0], radios[-1]]
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, readers)

    def count_missing_owners(reader):
        views = mesh.list_owners(reader)
        return sum(views[owner].state is not OwnerState.ALIVE for owner in radios)

    mesh.wait_until(lambda: max(map(count_missing_owners, readers)) <= 6, 600, 10)


def test_positions_from_after_restarts_reach_nearly_all_readers_in_three_minutes():
    mesh = start_valley(generate_valley(250, 16, duration_s=1800))
    radios = list_nodes(mesh, is_repeater=False)
    owners, old_epochs = radios[::12], {}
    for owner in owners:
        old_epochs[owner] = mesh.read_cell(owner, owner, CellKind.POSITION).epoch
        mesh.apply_action("crash", [owner])
        mesh.apply_action("start", [owner])
        mesh.advance(5)
    mesh.advance(180)
    readers = set(radios) - set(owners)
    missing_count = sum(
        (copy := mesh.read_cell(reader, owner, CellKind.POSITION)) is None
        or copy.epoch <= old_epochs[owner]
        for reader in readers
        for owner in owners
    )
    assert missing_count < 0.01 * len(readers) * len(owners)
