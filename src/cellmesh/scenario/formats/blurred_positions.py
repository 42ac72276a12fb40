"""Meshtastic's reduced position precision.

A radio keeps the first `precision_bits` of each 32-bit angle, and reports the centre of that range.
"""

from cellmesh.scenario.geometry import METRES_PER_DEGREE, Coordinates

UNITS_PER_DEGREE = 10**7
ANGLE_BIT_COUNT = 32
PRECISION_BITS = range(10, 20)  # Grid squares of 47 km to 91 m.
# A rounded angle is at a centre by chance. With this ratio, both are for under 1 radio in 10,000.
MIN_GRID_TO_ROUNDING_RATIO = 125


def compute_grid_size_m(precision_bits: int) -> float:
    """Return a square's extent from south to north; 0 for an exact position."""
    if not 0 < precision_bits <= PRECISION_BITS[-1]:
        return 0
    return (1 << ANGLE_BIT_COUNT - precision_bits) / UNITS_PER_DEGREE * METRES_PER_DEGREE


def infer_grid_size_m(coordinates: Coordinates, decimal_place_count: int = 7) -> float:
    """For an export without `precision_bits`: return the size of a square with this centre."""
    rounding = UNITS_PER_DEGREE / 10**decimal_place_count
    for precision_bits in PRECISION_BITS:
        size = 1 << ANGLE_BIT_COUNT - precision_bits
        if size >= MIN_GRID_TO_ROUNDING_RATIO * rounding and all(
            abs(angle * UNITS_PER_DEGREE % size - size / 2) <= rounding / 2 for angle in coordinates
        ):
            return compute_grid_size_m(precision_bits)
    return 0
