"""What the gateways remember of places."""

import pytest

from cellmesh.client.model import LateCells
from cellmesh.gateways.place_log import PlaceLog
from tests.support.stub_node import create_place_cell, create_view

OLD, NEW = (create_place_cell(number, f"v{number}", (39.4, -121.0)) for number in (1, 2))
DELETED = create_place_cell(3, "")


@pytest.fixture
def log(tmp_path):
    return PlaceLog(tmp_path / "places.json")


def record_cells(log, is_polled=True, last_known=None, **cells):
    view = create_view(1, "ana", places=cells, last_known=LateCells(places=last_known or {}))
    changes = log.record_view(view, (lambda age_s: 100 - age_s) if is_polled else None)
    return [(each.place.name, each.is_deleted) for each in changes]


def list_entries(log):
    return [(each.place.name, each.is_last_known) for each in log.list_places()]


def test_wiped_or_restored_node_neither_deletes_nor_reverts_a_place(log):
    assert record_cells(log, place_0=NEW) == [("v2", False)]
    assert record_cells(log) == []
    assert record_cells(log, last_known={"place_0": OLD}) == []
    assert record_cells(log, False, place_0=OLD) == []
    assert list_entries(log) == [("v2", True)]
    assert log.list_places()[0].written_at == 70


def test_lower_version_counts_once_the_node_vouches_for_it(log):
    record_cells(log, place_0=DELETED)
    assert record_cells(log, last_known={"place_0": OLD}) == []
    assert record_cells(log, place_0=OLD) == [("v1", False)]


def test_restarted_gateway_notices_that_a_cell_has_another_place(log, tmp_path):
    record_cells(log, place_0=OLD)
    log.flush()
    log = PlaceLog(tmp_path / "places.json")
    other = create_place_cell(4, "other", (39.4, -121.0), place_id=8)
    assert record_cells(log, place_0=other) == [("v1", True), ("other", False)]
    assert [each.place.name for each in log.list_deletions()] == ["v1"]
    assert record_cells(log, place_0=other, place_1=NEW) == [("v2", False)]
    assert log.list_deletions() == []


def test_later_of_two_cells_with_one_id_counts(log):
    assert record_cells(log, place_0=NEW, place_1=OLD) == [("v2", False)]
    assert record_cells(log, place_0=NEW, place_1=DELETED) == []


def test_only_a_last_known_place_is_dismissed_until_its_owner_returns(log):
    record_cells(log, place_0=OLD)
    log.dismiss_place(1, 7)
    record_cells(log, last_known={"place_0": OLD})
    assert list_entries(log) == [("v1", True)]
    log.dismiss_place(1, 7)
    record_cells(log, last_known={"place_0": OLD})
    assert list_entries(log) == []
    record_cells(log, place_0=OLD)
    assert list_entries(log) == [("v1", False)]


def test_failed_or_withheld_write_is_made_later(tmp_path):
    path, is_mesh_present = tmp_path / "places.json", False
    log = PlaceLog(path, lambda: is_mesh_present)
    log.record_view(create_view(1, "ana", places={"place_0": create_place_cell(1, "A", (39, 1))}))
    log.flush()
    assert not path.exists()
    is_mesh_present = True
    path.mkdir()
    log.flush()
    path.rmdir()
    path.write_text("{}")
    log.flush()
    assert len(PlaceLog(path).list_places()) == 1
