"""The newest own cells that clients could read, kept outside the database.

A wiped or restored database then shows that it lacks them.
"""

import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from cellmesh.client.model import CellName, CellState, Version
from cellmesh.errors import InputError
from cellmesh.live.views import CELL_NAMES, get_version
from cellmesh.protocol.effects import CellStored
from cellmesh.protocol.interface import OwnerView
from cellmesh.storage.files import write_private_file
from cellmesh.storage.store import StoreError
from cellmesh.versioned_json import decode_versioned_json

FORMAT_VERSION = 1

_logger = logging.getLogger(__name__)


class _Watermark(msgspec.Struct, frozen=True):
    cells: dict[CellName, tuple[Version, int | str]]
    format_version: int = FORMAT_VERSION


class CellWatermark:
    def __init__(self, store_directory: Path) -> None:
        self._path = store_directory.with_name(f"{store_directory.name}.cell-watermark")
        self._cells = self._read_watermark().cells
        self._outdated_kinds: set[int] = set()

    def record_store(
        self, event: CellStored, get_state: Callable[[CellName, Version], CellState]
    ) -> None:
        """Call before a client can read the cell. `get_state` knows the database's writes."""
        copy, name = event.copy, CELL_NAMES[event.copy.kind]
        if event.origin and name in self._cells:
            version, value = self._cells[name]
            if value != copy.value and get_state(name, version) == "unknown":
                self._outdated_kinds.add(copy.kind)
                return
        self._outdated_kinds.discard(copy.kind)
        self._cells[name] = get_version(copy), copy.value
        try:
            write_private_file(self._path, msgspec.json.encode(_Watermark(self._cells)))
        except OSError as error:  # The previous watermark hides no later write.
            _logger.warning("Cannot write %s: %s", self._path, error.strerror)

    def mark_outdated_cells(self, view: OwnerView) -> OwnerView:
        """Return the node's own `view` with the cells that precede the watermark as unverified."""
        kinds = self._outdated_kinds
        cells = {kind: cell for kind, cell in view.cells.items() if kind not in kinds}
        copies = [cell.copy for kind, cell in view.cells.items() if kind in kinds]
        return OwnerView(view.member, view.state, view.last_heard_age_us, cells, copies)

    def _read_watermark(self) -> _Watermark:
        try:
            contents = self._path.read_bytes()
            return decode_versioned_json(self._path, contents, _Watermark, FORMAT_VERSION)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return _Watermark({})
        except InputError as error:
            raise StoreError(str(error)) from error
        except OSError as error:
            raise StoreError(f"cannot read {self._path}: {error.strerror}") from error
