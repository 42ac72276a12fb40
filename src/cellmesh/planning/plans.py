"""Alternatives of one scenario side by side, each with its range over several seeds."""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from typing import NamedTuple

from cellmesh.planning.capacity import MIN_DELIVERY_RATIO, MIN_ON_TIME_RATIO, PROMISED_STALENESS_S
from cellmesh.planning.cases import Case, CaseResult, Variant, run_cases
from cellmesh.planning.tables import NO_SAMPLES, format_ratio, format_seconds
from cellmesh.scenario.model import NodeKind, RadioConfig, Scenario
from cellmesh.scenario.presets import apply_preset, describe_modem
from cellmesh.scenario.sub_bands import find_sub_band
from cellmesh.sweep.executor import Executor

FCC_BAND_MHZ = (902, 928)
FCC_MIN_BANDWIDTH_KHZ = 500  # 47 CFR 15.247(a)(2). The other route is frequency hopping.
DELIVERY_TOLERANCE = 0.01  # Plans that deliver this close to the best are ranked by their speed.


class Plan(NamedTuple):
    label: str  # Unique among the plans.
    scenario: Scenario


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
    cases = (
        Case(plan.scenario.replace_seed(seed), Variant(protocol, plan.label))
        for plan in plans
        for seed in seeds
    )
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
        "IN 60 S": (lambda each: each.on_time_ratio, format_ratio),
        "DELAY P99": (lambda each: each.get_percentile("message_delay_s", "p99"), format_seconds),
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


def select_best_plan(outcomes: Sequence[PlanResult]) -> Plan | None:
    """Judge each plan by its worst seed. Return None if no samples distinguish the best ones."""
    scores = []
    for plan, results in outcomes:
        ratios = [each.intended_delivery_ratio for each in results]
        delays_s = [each.get_percentile("message_delay_s", "p99") for each in results]
        if not any(map(math.isnan, ratios)):
            delay_s = max(math.inf if math.isnan(each) else each for each in delays_s)
            scores.append((min(ratios), delay_s, plan))
    if not scores:
        return None
    min_ratio = max(ratio for ratio, _, _ in scores) - DELIVERY_TOLERANCE
    finalists = [each for each in scores if each[0] >= min_ratio]
    plan = min(finalists, key=lambda each: each[1])[2]
    has_samples = any(map(_has_delay_samples, outcomes))
    return plan if has_samples or len(finalists) == 1 else None


def _has_delay_samples(outcome: PlanResult) -> bool:
    return not all(math.isnan(result.on_time_ratio) for result in outcome.results)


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
        and result.on_time_ratio >= MIN_ON_TIME_RATIO
        and result.get_percentile("position_staleness_s", "max") <= PROMISED_STALENESS_S
    )


def describe_workload(scenario: Scenario) -> str:
    radios = [node for node in scenario.nodes if node.kind is not NodeKind.REPEATER]
    moving_count = sum(bool(radio.track) for radio in radios)
    text = (
        f"{len(radios)} radios, of which {moving_count} move, send {len(scenario.messages)} "
        f"messages in {scenario.settings.duration_s:g} s. The modem setting is "
        f"{describe_modem(scenario.settings.radio)} unless a plan names another."
    )
    if moving_count:
        return text
    return (
        f"{text} Without movement, positions stay fresh and the channel is nearly idle; "
        "`cellmesh generate NEW --nodes SCENARIO` adds movement."
    )


def list_plan_conclusions(outcomes: Sequence[PlanResult]) -> list[str]:
    """The first plan is the user's scenario."""
    timely_labels = [
        plan.label for plan, results in outcomes if all(map(_meets_timing_limits, results))
    ]
    lines = [
        describe_workload(outcomes[0].plan.scenario),
        "DELIVERED counts every addressed recipient; the other columns, radios in contact.",
        f"At least {MIN_DELIVERY_RATIO:.0%} delivered, {MIN_ON_TIME_RATIO:.0%} in 60 s, and no "
        f"position over {PROMISED_STALENESS_S} s stale, in every seed: "
        f"{'; '.join(timely_labels) or 'no plan'}.",
    ]
    if not any(map(_has_delay_samples, outcomes)):
        lines[-1] = (
            "No delay was measured, so no plan can be judged by it: the runs need messages between "
            "radios in contact after the warm-up. Use a longer --duration."
        )
    best = select_best_plan(outcomes) if len(outcomes) > 1 else None
    if best:
        lines.append(
            f"Best in its worst seed: {best.label}. Of the plans that deliver within "
            f"{DELIVERY_TOLERANCE:.0%} of the most, it has the lowest delay. It uses "
            f"{describe_modem(best.scenario.settings.radio)}."
        )
    labels_by_conflict: dict[str, list[str]] = {}
    permitted_outcomes = []
    for outcome in outcomes:
        if conflict := describe_rule_conflict(outcome.plan.scenario.settings.radio):
            labels_by_conflict.setdefault(conflict, []).append(outcome.plan.label)
        else:
            permitted_outcomes.append(outcome)
    lines += [f"{text}: {'; '.join(labels)}." for text, labels in labels_by_conflict.items()]
    has_conflict = best and describe_rule_conflict(best.scenario.settings.radio)
    if has_conflict and (best_permitted := select_best_plan(permitted_outcomes)):
        lines.append(f"Best without such a conflict: {best_permitted.label}.")
    return lines
