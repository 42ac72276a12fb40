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


def list_activity_ends_s(scenario: Scenario) -> dict[str, float]:
    """Return when movement and messages end, for those that end before `duration_s`."""
    times_s = {
        "movement": [node.track[-1].time_s for node in scenario.nodes if len(node.track) > 1],
        "message": [message.time_s for message in scenario.messages[-1:]],
    }
    return {
        activity: max(ends_s)
        for activity, ends_s in times_s.items()
        if ends_s and max(ends_s) < scenario.settings.duration_s
    }


def describe_idle_time(scenario: Scenario) -> str:
    ends_s = list_activity_ends_s(scenario)
    return " and ".join(f"no {name} follows {end_s:g} s" for name, end_s in ends_s.items())


def warn_of_idle_time(scenario: Scenario, own_duration_s: float) -> None:
    """Warn if most of the time that was added to `own_duration_s` lacks movement or messages."""
    added_s = scenario.settings.duration_s - own_duration_s
    ends_s = list_activity_ends_s(scenario).values()
    if added_s > 0 and any(end_s < own_duration_s + added_s / 2 for end_s in ends_s):
        logger.warning(
            "warning: the duration is extended to %g s, but %s; idle time lowers the staleness "
            "percentiles, so extend the tracks and messages too",
            *(scenario.settings.duration_s, describe_idle_time(scenario)),
        )


def log_notices(scenario: Scenario) -> None:
    log_duty_cycle_source(scenario.settings.radio)
    warn_of_unlisted_repeaters(scenario)
