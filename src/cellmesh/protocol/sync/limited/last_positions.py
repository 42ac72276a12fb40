"""The position of an owner that has fallen silent. No row replaces it, so it travels as a cell."""

from cellmesh.protocol.core.node_state import NodeState
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import END, POSITION, Cell, is_end

SILENCE_US = GONE_TIMEOUT_US * 5 // 6  # Renewals keep the evidence of a running owner newer.


def list_last_positions(state: NodeState, address: int, now_us: int) -> list[Cell]:
    """Return those of the other owners that this boot has had evidence of, without a notice."""
    cells, heard_us = state.store.cells, state.presence.heard_us
    return [
        cell
        for member in state.directory.list_members()
        if (owner := member.address) != address
        and 0 <= heard_us[owner] < now_us - SILENCE_US
        and (cell := cells[POSITION][owner]) is not None
        and not ((end := cells[END][owner]) and is_end(end))
    ]
