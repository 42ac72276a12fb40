"""Alternatives of one scenario side by side, each with its range over several seeds."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import NamedTuple

from cellmesh.analysis.conclusions import describe_removal
from cellmesh.planning.capacity import MIN_DELIVERY_RATIO, MIN_ON_TIME_RATIO, PROMISED_STALENESS_S
from cellmesh.planning.cases import Case, CaseResult, Variant, run_cases, validate_cases
from cellmesh.planning.conditions import list_condition_differences
from cellmesh.planning.tables import NO_SAMPLES, format_ratio, format_seconds
from cellmesh.scenario.model import NodeKind, RadioConfig, Scenario
from cellmesh.scenario.notices import describe_idle_time
from cellmesh.scenario.presets import apply_preset, describe_modem
from cellmesh.scenario.sub_bands import find_sub_band
from cellmesh.sweep.executor import Executor

FCC_BAND_MHZ = (902, 928)
FCC_MIN_BANDWIDTH_KHZ = 500  # 47 CFR 15.247(a)(2). The other route is frequency hopping.
DELIVERY_TOLERANCE = 0.01  # Plans that deliver and connect this close to the best compete in speed.
MIN_CONNECTED_SHARE = 0.99


class Plan(NamedTuple):
    label: str  # Unique among the plans.
    scenario: Scenario
    names_modem: bool = False  # `label` ends in a preset's name.


class PlanResult(NamedTuple):
    plan: Plan
    results: list[CaseResult]  # By seed.


def list_preset_plans(plan: Plan, preset_names: Iterable[str]) -> list[Plan]:
    settings = plan.scenario.settings
    return [
        Plan(
            f"{plan.label}, {name}",
            replace(
                plan.scenario, settings=replace(settings, radio=apply_preset(settings.radio, name))
            ),
            names_modem=True,
        )
        for name in preset_names
    ]


def measure_plans(
    plans: Sequence[Plan],
    protocol: str,
    seeds: Sequence[int],
    executor: Executor,
    report_result: Callable[[CaseResult], None],
) -> list[PlanResult]:
    """Each case's variant is named after its plan."""
    cases = [
        Case(plan.scenario.replace_seed(seed), Variant(protocol, plan.label))
        for plan in plans
        for seed in seeds
    ]
    validate_cases(cases[:: len(seeds)])
    results = {}
    for result in run_cases(cases, executor):
        results[result.case.variant.name, result.case.scenario.settings.seed] = result
        report_result(result)
    return [PlanResult(plan, [results[plan.label, seed] for seed in seeds]) for plan in plans]


def format_range(values: Iterable[float], format_value: Callable[[float], str]) -> str:
    """Return "least to most", without the values that are NaN for lack of samples."""
    if not (samples := [value for value in values if not math.isnan(value)]):
        return NO_SAMPLES
    return " to ".join(dict.fromkeys(map(format_value, (min(samples), max(samples)))))


def list_plan_rows(outcomes: Sequence[PlanResult]) -> list[Sequence[str]]:
    columns: dict[str, tuple[Callable[[CaseResult], float], Callable[[float], str]]] = {
        "DELIVERED": (lambda each: each.intended_delivery_ratio, format_ratio),
        "IN 60 S": (lambda each: each.intended_on_time_ratio, format_ratio),
        "DELAY P99": (lambda each: each.get_percentile("intended_delay_s", "p99"), format_seconds),
        "CONNECTED": (lambda each: each.connected_radio_share, format_ratio),
        "POSITION P95": (lambda each: each.position_staleness_p95_s, format_seconds),
        "POSITION MAX": (
            lambda each: each.get_percentile("position_staleness_s", "max"),
            format_seconds,
        ),
    }
    return [
        ("PLAN", *columns),
        *(
            (
                plan.label,
                *(
                    format_range(map(get_value, results), format_value)
                    for get_value, format_value in columns.values()
                ),
            )
            for plan, results in outcomes
        ),
    ]


class _Score(NamedTuple):
    """Each figure is that of the plan's worst seed."""

    plan: Plan
    delivery_ratio: float
    connected_share: float
    costs: tuple[float, ...]  # In order of precedence.


def _compute_score(outcome: PlanResult) -> _Score:
    """If over 1% are undelivered, the first cost is infinite, and the later ones decide."""
    costs_by_seed = [
        (
            result.get_percentile("intended_delay_s", "p99"),
            1 - result.intended_on_time_ratio,
            1 - result.intended_delivery_ratio,
            result.get_percentile("message_delay_s", "p99"),
        )
        for result in outcome.results
    ]
    return _Score(
        outcome.plan,
        min(result.intended_delivery_ratio for result in outcome.results),
        min(result.connected_radio_share for result in outcome.results),
        tuple(
            max(math.inf if math.isnan(cost) else cost for cost in costs)
            for costs in zip(*costs_by_seed, strict=True)
        ),
    )


def select_best_plan(outcomes: Sequence[PlanResult]) -> Plan | None:
    """Judge each plan over all its radios. Return None if no samples distinguish the best ones."""
    scores = [
        _compute_score(outcome)
        for outcome in outcomes
        if not any(math.isnan(result.intended_delivery_ratio) for result in outcome.results)
    ]
    if not scores:
        return None
    min_ratio = max(score.delivery_ratio for score in scores) - DELIVERY_TOLERANCE
    finalists = [score for score in scores if score.delivery_ratio >= min_ratio]
    min_share = max(score.connected_share for score in finalists) - DELIVERY_TOLERANCE
    finalists = [score for score in finalists if score.connected_share >= min_share]
    plan = min(finalists, key=lambda score: score.costs).plan
    has_samples = any(map(_has_delay_samples, outcomes))
    return plan if has_samples or len(finalists) == 1 else None


def _has_delay_samples(outcome: PlanResult) -> bool:
    return not all(math.isnan(result.intended_on_time_ratio) for result in outcome.results)


def describe_rule_conflict(radio: RadioConfig) -> str | None:
    if FCC_BAND_MHZ[0] <= radio.frequency_mhz <= FCC_BAND_MHZ[1]:
        if radio.bandwidth_khz >= FCC_MIN_BANDWIDTH_KHZ:
            return None
        return (
            f"In the USA, one fixed channel under {FCC_MIN_BANDWIDTH_KHZ} kHz fits neither route "
            "of FCC rule 15.247"
        )
    band, half_width_mhz = find_sub_band(radio.frequency_mhz), radio.bandwidth_khz / 2000
    if band and not (
        band.start_mhz <= round(radio.frequency_mhz - half_width_mhz, 6)
        and round(radio.frequency_mhz + half_width_mhz, 6) <= band.end_mhz
    ):
        return (
            f"In Europe, the channel exceeds the sub-band {band.start_mhz:g} to "
            f"{band.end_mhz:g} MHz"
        )
    return None


def _meets_timing_limits(result: CaseResult) -> bool:
    return (
        result.intended_delivery_ratio >= MIN_DELIVERY_RATIO
        and result.intended_on_time_ratio >= MIN_ON_TIME_RATIO
        and result.connected_radio_share >= MIN_CONNECTED_SHARE
        and result.get_percentile("position_staleness_s", "max") <= PROMISED_STALENESS_S
    )


def describe_workload(scenario: Scenario) -> str:
    radios = [node for node in scenario.nodes if node.kind is not NodeKind.REPEATER]
    moving_count = sum(bool(radio.track) for radio in radios)
    idle_text = describe_idle_time(scenario)
    text = (
        f"{len(radios)} radios, of which {moving_count} move, send {len(scenario.messages)} "
        f"messages in {scenario.settings.duration_s:g} s{idle_text and f'; {idle_text}'}. "
        f"The modem setting is {describe_modem(scenario.settings.radio)} "
        "unless a plan names another."
    )
    if moving_count:
        return text
    return (
        f"{text} Without movement, positions stay fresh and the channel is nearly idle; "
        "`cellmesh generate NEW --nodes SCENARIO` adds movement."
    )


def list_plan_conclusions(outcomes: Sequence[PlanResult]) -> list[str]:
    """The first plan is the user's scenario. Only plans under its conditions are judged."""
    scenario = outcomes[0].plan.scenario
    lines = [describe_workload(scenario)]
    if scenario.removed_nodes:
        removal = describe_removal(scenario.removed_nodes, scenario.removed_message_count)
        lines.append(f"Removed from {scenario.name}: {removal}.")
    lines.append(
        "CONNECTED is the radios' share of time in the main group. POSITION covers radios in "
        "contact; the other columns count every addressed recipient."
    )
    comparable_outcomes = []
    for outcome in outcomes:
        label, other, names_modem = outcome.plan
        if other.settings.radio != scenario.settings.radio and not names_modem:
            lines.append(f"{label}: The modem setting is {describe_modem(other.settings.radio)}.")
        if differences := list_condition_differences(scenario, other):
            lines.append(f"{label}: Not ranked, because it has {'; '.join(differences)}.")
        else:
            comparable_outcomes.append(outcome)
    if any(map(_has_delay_samples, outcomes)):
        timely_labels = [
            plan.label
            for plan, results in comparable_outcomes
            if all(map(_meets_timing_limits, results))
        ]
        lines.append(
            f"At least {MIN_DELIVERY_RATIO:.0%} delivered, {MIN_ON_TIME_RATIO:.0%} in 60 s, "
            f"{MIN_CONNECTED_SHARE:.0%} connected, and no position over {PROMISED_STALENESS_S} s "
            f"stale, in every seed: {'; '.join(timely_labels) or 'no plan'}."
        )
    else:
        lines.append(
            "No delay was measured, so no plan can be judged by it: the runs need messages after "
            f"warmup_s={scenario.settings.warmup_s:g}."
        )
    best = select_best_plan(comparable_outcomes) if len(comparable_outcomes) > 1 else None
    if best:
        lines.append(
            f"Best in its worst seed: {best.label}. Of the plans that deliver and connect within "
            f"{DELIVERY_TOLERANCE:.0%} of the most, it has the lowest delay. It uses "
            f"{describe_modem(best.scenario.settings.radio)}."
        )
    labels_by_conflict: dict[str, list[str]] = {}
    permitted_outcomes = []
    for outcome in outcomes:
        if conflict := describe_rule_conflict(outcome.plan.scenario.settings.radio):
            labels_by_conflict.setdefault(conflict, []).append(outcome.plan.label)
        elif any(outcome is each for each in comparable_outcomes):
            permitted_outcomes.append(outcome)
    lines += [f"{text}: {'; '.join(labels)}." for text, labels in labels_by_conflict.items()]
    has_conflict = best and describe_rule_conflict(best.scenario.settings.radio)
    if has_conflict and (best_permitted := select_best_plan(permitted_outcomes)):
        lines.append(f"Best without such a conflict: {best_permitted.label}.")
    return lines
