"""The records of the own cells, of which a host may keep a copy that a restore does not replace.

The host passes that copy at boot, under `MIRROR_KEY_PREFIX`, and only to a store that descends from
the same empty one. A cell's stamp never decreases on such stores, so the higher one is the later.
"""

from alternatives.sessions.cells.lost_histories import PRECEDING_HISTORIES_KEY_PREFIX
from alternatives.sessions.cells.owner import ORIGIN_KEY_PREFIX, WRITE_KEY_PREFIX
from alternatives.sessions.context import NodeContext
from alternatives.sessions.entries import CellWrite

MIRROR_KEY_PREFIX = "mirror/"
CELL_KEY_PREFIXES = (WRITE_KEY_PREFIX, ORIGIN_KEY_PREFIX, PRECEDING_HISTORIES_KEY_PREFIX)


def recover_mirrored_cells(context: NodeContext) -> None:
    """Replace the records of each cell that the mirror has a later write of."""
    for kind, write in context.load_records(MIRROR_KEY_PREFIX + WRITE_KEY_PREFIX, CellWrite):
        stored = context.load_record(WRITE_KEY_PREFIX + kind, None, CellWrite)
        if stored is None or stored.stamp < write.stamp:
            for key in (prefix + kind for prefix in CELL_KEY_PREFIXES):
                context.migrate_record(key, context.load_record(MIRROR_KEY_PREFIX + key, None))
