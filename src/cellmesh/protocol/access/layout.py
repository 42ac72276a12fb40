"""The sizes of a polled round's parts, from the size of the mesh."""

from typing import NamedTuple

MIN_LARGE_MESH_COLLECTOR_COUNT = 15
SLOT_YIELD = 0.85
STARTUP_SLOT_COUNT = 46


class Layout(NamedTuple):
    slot_count: int
    report_slot_count: int  # Wide slots included.
    min_wide_slot_count: int
    repair_period: int
    rows_per_slot: float  # The load at which most reports still reach a collector.


def choose_layout(collector_count: int, is_starting: bool) -> Layout:
    """Fewer collectors separate fewer concurrent reports, so they need more slots.

    A starting mesh logs whole rows, which are six times as long as deltas: its rounds are long
    enough for the largest block.
    """
    rows_per_slot = SLOT_YIELD * (1 + collector_count) ** 0.52
    is_small = collector_count < MIN_LARGE_MESH_COLLECTOR_COUNT
    repair_period = 2 if is_small else 4
    if is_starting:
        return Layout(
            STARTUP_SLOT_COUNT + 2 * is_small,
            8,
            4 if is_small else 3,
            repair_period,
            rows_per_slot,
        )
    slot_count = min(28 + collector_count // 3, 40)
    return Layout(
        slot_count,
        (12 if is_small else 8),
        1,
        repair_period,
        rows_per_slot,
    )
