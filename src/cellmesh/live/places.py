"""Turns the requests for places into writes of the node's place cells."""

import itertools
import zlib
from collections.abc import Sequence

from cellmesh.client.model import PLACE_CELL_NAMES, NodeView, PlaceCells, PublishedPlace
from cellmesh.client.places import get_place_cells, list_places, sort_cell_names
from cellmesh.client.requests import DeletePlace, SetPlace
from cellmesh.errors import InputError
from cellmesh.node.writes import PlaceWrite
from cellmesh.protocol.places import PlaceValue, quantize_points
from cellmesh.protocol.values import WriteRefusedError


class PlaceEditor:
    """`views` are those of the owners that have place cells."""

    def __init__(self, address: int, views: Sequence[NodeView]) -> None:
        self._address = address
        self._places = list_places(views)
        self._own_places = [each for each in self._places if each.owner_address == address]
        self._cells: PlaceCells = next(
            (get_place_cells(view) for view in views if view.address == address), {}
        )

    def plan_change(self, request: SetPlace) -> PlaceWrite:
        try:
            points = quantize_points((each.latitude, each.longitude) for each in request.points)
        except WriteRefusedError as error:
            raise InputError(str(error)) from error
        category, note = "marker", ""
        if existing := self._find_own_place(request.name, request.place_id):
            category, note = existing.place.category, existing.place.note
            place_id, index = existing.place.place_id, PLACE_CELL_NAMES.index(existing.cell)
        else:
            place_id = request.place_id or self._derive_id(request.name)
            index = self._find_free_index(place_id)
        note = note if request.note is None else request.note
        place = PlaceValue(place_id, request.category or category, request.name, note, points)
        return PlaceWrite(index, place)

    def plan_deletion(self, request: DeletePlace) -> list[PlaceWrite]:
        """The shown cell is last, so that no reader shows a duplicate from a lost disk."""
        if (request.name is None) == (request.place_id is None):
            raise InputError("delete_place takes either name or place_id")
        if (existing := self._find_own_place(request.name, request.place_id)) is None:
            self._refuse_foreign_place(request.name, None)
            key = f"named {request.name!r}" if request.name else f"with place_id={request.place_id}"
            raise InputError(f"this node has no place {key}")
        return [
            PlaceWrite(PLACE_CELL_NAMES.index(name), None)
            for name in sort_cell_names(self._cells)
            if (place := self._cells[name].value) and place.place_id == existing.place.place_id
        ]

    def _find_own_place(self, name: str | None, place_id: int | None) -> PublishedPlace | None:
        matches = [each for each in self._own_places if _is_match(each, name, place_id)]
        if len(matches) > 1:
            place_ids = [each.place.place_id for each in matches]
            raise InputError(f"several places are named {name!r}; give a place_id of {place_ids}")
        if not matches and place_id is not None:
            self._refuse_foreign_place(None, place_id)
        return matches[0] if matches else None

    def _refuse_foreign_place(self, name: str | None, place_id: int | None) -> None:
        for each in self._places:
            if _is_match(each, name, place_id):
                raise InputError(
                    f"place {each.place.name!r} belongs to {each.owner}, which alone can change it"
                )

    def _derive_id(self, name: str) -> int:
        """A name gets the same id and cell again after a lost disk, and so replaces its place."""
        used_ids = {0, *(each.place.place_id for each in self._places)}
        keys = (f"{self._address}/{attempt}/{name.casefold()}" for attempt in itertools.count())
        place_ids = (zlib.crc32(key.encode()) for key in keys)
        return next(each for each in place_ids if each not in used_ids)

    def _find_free_index(self, place_id: int) -> int:
        """The start varies, because a lost disk's places may still occupy cells that seem free."""
        cell_count = len(PLACE_CELL_NAMES)
        for offset in range(cell_count):
            index = (place_id + offset) % cell_count
            cell = self._cells.get(PLACE_CELL_NAMES[index])
            if cell is None or cell.value is None:
                return index
        raise InputError(f"a node may have {cell_count} places; delete one first")


def _is_match(published: PublishedPlace, name: str | None, place_id: int | None) -> bool:
    if place_id is not None:
        return published.place.place_id == place_id
    return name is not None and published.place.name.casefold() == name.casefold()
