"""Every protocol on one scenario, each baseline at its best."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from cellmesh.planning.cases import Case, CaseResult, Variant, run_cases, validate_cases
from cellmesh.scenario.model import Scenario
from cellmesh.sweep.executor import Executor


class Row(NamedTuple):
    label: str
    result: CaseResult


def measure_variants(
    scenario: Scenario,
    variants: Sequence[Variant],
    executor: Executor,
    report_result: Callable[[CaseResult], None],
) -> list[CaseResult]:
    """Return the results in the order of `variants`."""
    cases = [Case(scenario, variant) for variant in variants]
    validate_cases({case.variant.protocol: case for case in cases}.values())
    results = {}
    for result in run_cases(cases, executor):
        results[result.case.variant] = result
        report_result(result)
    return [results[case.variant] for case in cases]


def select_rows(results: Sequence[CaseResult]) -> list[Row]:
    """Return one row for a protocol with one variant, and else its best for each kind of traffic.

    A baseline delivers the most messages when it sends few positions, so no one setting is its
    best. The best for messages delivers the most to all recipients, and then the most in 60 s.
    Ties go to the variant that is better at the other kind.
    """
    rows = []
    for protocol in dict.fromkeys(result.case.variant.protocol for result in results):
        candidates = [result for result in results if result.case.variant.protocol == protocol]
        for_messages = min(candidates, key=_compute_message_costs)
        for_positions = min(candidates, key=_compute_position_costs)
        if len(candidates) == 1:
            rows.append(Row(protocol, for_messages))
        elif for_messages is for_positions:
            rows.append(Row(f"{protocol}, best", for_messages))
        else:
            rows.append(Row(f"{protocol}, best for messages", for_messages))
            rows.append(Row(f"{protocol}, best for positions", for_positions))
    return rows


def _compute_message_costs(result: CaseResult) -> list[float]:
    costs = (
        1 - result.intended_delivery_ratio,
        1 - result.on_time_ratio,
        result.position_staleness_p95_s,
    )
    return [math.inf if math.isnan(cost) else cost for cost in costs]


def _compute_position_costs(result: CaseResult) -> list[float]:
    *message_costs, staleness_s = _compute_message_costs(result)
    return [staleness_s, *message_costs]
