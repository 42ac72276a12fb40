"""What a user must know about a valid scenario before it is played."""

import logging

from cellmesh.scenario.model import NodeKind, RadioConfig, Scenario
from cellmesh.scenario.sub_bands import find_sub_band

logger = logging.getLogger(__name__)


def log_duty_cycle_source(radio: RadioConfig) -> None:
    band = find_sub_band(radio.frequency_mhz)
    if band is None or band.max_duty_cycle != radio.max_duty_cycle:
        return
    span = f"{band.start_mhz:g} to {band.end_mhz:g} MHz"
    logger.warning(
        "note: max_duty_cycle=%g, because frequency_mhz=%g is in %s; "
        "set the key in scenario.toml where other rules apply",
        *(radio.max_duty_cycle, radio.frequency_mhz),
        f"the European sub-band {span}, which allows {band.max_duty_cycle * 100:g}%"
        if band.is_listed
        else f"{span}, which is between two European sub-bands and gets the band's lowest limit",
    )
    margin_mhz = min(radio.frequency_mhz - band.start_mhz, band.end_mhz - radio.frequency_mhz)
    if band.is_listed and round(margin_mhz * 2000, 3) < radio.bandwidth_khz:
        logger.warning(
            "warning: with bandwidth_khz=%g, the signal extends beyond %s, so the legal limit "
            "may be lower than max_duty_cycle=%g",
            *(radio.bandwidth_khz, span, radio.max_duty_cycle),
        )


def warn_of_unlisted_repeaters(scenario: Scenario) -> None:
    """Among surveyed sites, one that only the model describes tends to look the best."""
    listed_nodes = {index for link in scenario.links for index in link[:2]}
    repeaters = {i for i, node in enumerate(scenario.nodes) if node.kind is NodeKind.REPEATER}
    if 0 < len(unlisted := repeaters - listed_nodes) <= len(repeaters) / 2:
        logger.warning(
            "warning: links.csv has no row for %s, whose links are only modelled, and are not "
            "comparable with the listed links of the other repeaters",
            ", ".join(repr(scenario.nodes[index].name) for index in sorted(unlisted)),
        )


def log_notices(scenario: Scenario) -> None:
    log_duty_cycle_source(scenario.settings.radio)
    warn_of_unlisted_repeaters(scenario)
