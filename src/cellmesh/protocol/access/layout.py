"""The sizes of a polled round's parts, from the size of the mesh."""

from typing import NamedTuple

from cellmesh.protocol.options import Options


class Layout(NamedTuple):
    slot_count: int
    report_slot_count: int  # Wide slots included.
    min_wide_slot_count: int
    rows_per_slot: float  # The load at which most reports still reach a collector.


def choose_layout(collector_count: int, is_starting: bool, options: Options) -> Layout:
    """Fewer collectors separate fewer concurrent reports, so they need more slots.

    A starting mesh logs whole rows, which are six times as long as deltas: its rounds are long
    enough for the largest block.
    """
    rows_per_slot = options.slot_yield * (1 + collector_count) ** 0.52
    is_small = collector_count < 15
    if is_starting:
        return Layout(
            options.startup_slot_count + 2 * is_small,
            8 if is_small else 7,
            4 if is_small else 3,
            rows_per_slot,
        )
    slot_count = options.slot_count or min(26 + collector_count // 3, 38)
    return Layout(
        slot_count, options.uplink_slot_count or (13 if is_small else 7), 1, rows_per_slot
    )
