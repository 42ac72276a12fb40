"""The legal duty cycle limit of a frequency.

The limits are Europe's for non-specific short-range devices, as tabulated in the Dutch "Regeling
gebruik van frequentieruimte zonder vergunning en zonder meldingsplicht 2015", annex 11,
subcategory 1. Where a sub-band has several rows, that with the highest power applies here.
"""

from typing import NamedTuple


class SubBand(NamedTuple):
    start_mhz: float
    end_mhz: float
    max_duty_cycle: float
    is_listed: bool = True  # Otherwise it lies between two rows, and gets the band's lowest limit.


SUB_BANDS = (
    SubBand(433.05, 434.79, 0.1),  # Row G.
    SubBand(863, 865, 0.001),  # H1.
    SubBand(865, 868.6, 0.01),  # H2.
    SubBand(868.6, 868.7, 0.001, is_listed=False),
    SubBand(868.7, 869.2, 0.001),  # H3.
    SubBand(869.2, 869.4, 0.001, is_listed=False),
    SubBand(869.4, 869.65, 0.1),  # H4.
    SubBand(869.65, 869.7, 0.001, is_listed=False),
    SubBand(869.7, 870, 0.01),  # H7.
)


def find_sub_band(frequency_mhz: float) -> SubBand | None:
    """On a boundary, a listed sub-band precedes a gap, and then the lower limit applies."""
    return min(
        (band for band in SUB_BANDS if band.start_mhz <= frequency_mhz <= band.end_mhz),
        key=lambda band: (not band.is_listed, band.max_duty_cycle),
        default=None,
    )
