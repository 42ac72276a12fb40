"""The roster changes that a returning neighbour has missed. They need no summary to be found."""

from cellmesh.protocol.access.slots import SlotGrid
from cellmesh.protocol.core.columns import iterate_column
from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.records import SIGNED_KINDS, Cell

ABSENCE_CYCLES = 3  # A neighbour that runs is heard in that time.


def list_missed_changes(grid: SlotGrid, state: NodeState, sender: int, now_us: int) -> list[Cell]:
    """Call this at a frame of `sender`, before its evidence is merged."""
    heard_us, store = state.presence.heard_us[sender], state.store
    if not 0 <= heard_us < now_us - ABSENCE_CYCLES * max(grid.cycle_us, grid.turn_interval_us):
        return []
    cells = (cell for kind in SIGNED_KINDS for cell in iterate_column(store.cells[kind]))
    # It may also have missed the sends of a change from just before its absence.
    return [cell for cell in cells if store.get_created_us(cell) > heard_us - grid.spread_us]
