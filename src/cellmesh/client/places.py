"""The places in nodes' views."""

from collections.abc import Iterable

from cellmesh.client.model import NodeView, PlaceCellName, PlaceCells, PublishedPlace, Version


def get_version_order(version: Version) -> tuple[int, int]:
    return version.epoch, version.sequence


def get_place_cells(view: NodeView) -> PlaceCells:
    """Return the readable and the last known cells, deleted ones included."""
    return {**view.last_known.places, **view.places} if view.last_known else view.places


def list_places(views: Iterable[NodeView]) -> list[PublishedPlace]:
    """Return the places that are not deleted, by owner and name."""
    return [place for view in views for place in publish_cells(view, get_place_cells(view))]


def publish_cells(view: NodeView, cells: PlaceCells) -> list[PublishedPlace]:
    """After a lost disk two of an owner's `cells` may have one `place_id`. The later one counts."""
    places = {
        cell.value.place_id: PublishedPlace(
            view.name,
            view.address,
            name,
            cell.value,
            cell.version,
            cell.age_s,
            is_last_known=name not in view.places or view.places[name].version != cell.version,
        )
        for name in sort_cell_names(cells)
        if (cell := cells[name]).value is not None
    }
    return sorted(places.values(), key=lambda each: (each.place.name, each.place.place_id))


def sort_cell_names(cells: PlaceCells) -> list[PlaceCellName]:
    """Return the names in the order of the writes."""
    return sorted(cells, key=lambda name: get_version_order(cells[name].version))
