"""The settings at which each protocol is tried.

A protocol that makes promises runs with its defaults only. The baselines' settings come from
benchmarks/tune_baselines.py; see journal/flooding-baselines.md.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace

from cellmesh.errors import InputError
from cellmesh.node.protocols import get_protocol_entry
from cellmesh.planning.cases import DEFAULT_VARIANT_NAME, Variant
from cellmesh.scenario.model import NodeKind, Scenario

Options = Mapping[str, int | str]

_SHARED_OPTIONS: Options = {
    "position_interval_s": 300,
    "telemetry_interval_s": 3600,
    "smart_distance_m": 0,
    "interval_scaling": "false",
    "utilization_gate_percent": 100,
    "direct_attempts": 4,
    "link_attempts": 3,
}
_PROTOCOL_OPTIONS: Mapping[str, Options] = {
    "flood": {"radio_role": "client_mute", "hop_limit": 7},
    "flood-repeaters": {"airtime_factor": 0, "relay_delay_airtimes": 10},
}
# Routers that cancel on a duplicate save airtime where they hear each other.
_CANCELLING_ROUTERS: Mapping[str, Options] = {
    "flood": {"router_role": "client", "text_cancel_count": 2},
    "flood-repeaters": {},
}
# For radios beyond the repeaters' range, and for chains of more than 7 repeaters.
_RELAYING_RADIOS: Options = {"radio_role": "client", "zero_cost_hops": "true"}
_TEXTS_ONLY: Options = {"utilization_gate_percent": 0, "link_attempts": 6}
_FREQUENT_REPEATS: Options = {"position_interval_s": 120}
_ONE_HOP: Options = {"hop_limit": 1}
_OVERLOADED: Options = {**_ONE_HOP, "utilization_gate_percent": 40, "direct_attempts": 1}


def select_comparison_variants(
    protocols: Iterable[str], scenario: Scenario, names: Sequence[str]
) -> list[Variant]:
    """Return the variants of `protocols`; of the baselines only those in `names`, if it has any."""
    variants = [
        variant
        for protocol in dict.fromkeys(protocols)
        for variant in list_comparison_variants(protocol, scenario)
    ]
    known_names = dict.fromkeys(variant.name for variant in variants)
    for name in names:
        if name not in known_names:
            raise InputError(f"variant={name!r} is not one of {', '.join(known_names)}")
    return [each for each in variants if not names or each.name in (*names, DEFAULT_VARIANT_NAME)]


def list_comparison_variants(protocol: str, scenario: Scenario) -> list[Variant]:
    """Return settings for small, large and long meshes, the slowest to simulate first."""
    if get_protocol_entry(protocol).makes_promises:
        return [Variant(protocol)]
    cancelling = _CANCELLING_ROUTERS[protocol]
    variants = []
    if protocol == "flood":
        gated: Options = {"utilization_gate_percent": 25}
        variants += [
            _create_variant(protocol, 60, "-radios-relay", _RELAYING_RADIOS, gated),
            _create_variant(protocol, None, "-radios-relay", _RELAYING_RADIOS),
        ]
    variants += [
        _create_variant(protocol, 30, "", _FREQUENT_REPEATS, cancelling),
        _create_variant(protocol, 60, "", _FREQUENT_REPEATS, cancelling),
        _create_variant(protocol, None, ""),
    ]
    repeater_count = sum(node.kind is NodeKind.REPEATER for node in scenario.nodes)
    for router_count, variant in (
        (7, _create_variant(protocol, 120, "-1-hop", _OVERLOADED, cancelling)),
        (4, _create_variant(protocol, 60, "-1-hop", _OVERLOADED, _FREQUENT_REPEATS)),
        (5, _create_variant(protocol, 300, "-1-hop", _OVERLOADED)),
        (7, _create_variant(protocol, None, "")),
        (5, _create_variant(protocol, None, "", {"direct_timeout_s": 8})),
    ):
        if router_count < repeater_count:
            name = f"{variant.name}-{router_count}-routers"
            variants.append(replace(variant, name=name, router_count=router_count))
        elif all(variant.name != other.name for other in variants):
            variants.append(variant)
    return variants


def list_capacity_variants(protocol: str) -> list[Variant]:
    """Return the settings that are best near the size at which the protocol fails."""
    if get_protocol_entry(protocol).makes_promises:
        return [Variant(protocol)]
    cancelling = _CANCELLING_ROUTERS[protocol]
    return [
        _create_variant(protocol, 60, "", cancelling),
        _create_variant(protocol, 60, "-1-hop", cancelling, _ONE_HOP),
        _create_variant(protocol, 60, "-1-hop-repeats", cancelling, _ONE_HOP, _FREQUENT_REPEATS),
        _create_variant(protocol, 90, "-1-hop", cancelling, _ONE_HOP),
    ]


def _create_variant(
    protocol: str, moving_interval_s: int | None, name_suffix: str, *overrides: Options
) -> Variant:
    """`moving_interval_s` is a moving radio's report interval; None turns all reports off."""
    if moving_interval_s is None:
        name, reports = "texts", _TEXTS_ONLY
    else:
        name, reports = f"{moving_interval_s}s", {"smart_interval_s": moving_interval_s}
    layers = (_SHARED_OPTIONS, _PROTOCOL_OPTIONS[protocol], reports, *overrides)
    options = {key: str(value) for layer in layers for key, value in layer.items()}
    return Variant(protocol, name + name_suffix, options)
