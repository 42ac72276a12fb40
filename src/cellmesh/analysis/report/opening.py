"""The report's first sentence: whether the valley works, in a volunteer's words."""

import math
from typing import NamedTuple

from cellmesh.analysis.metrics.delays import ON_TIME_S
from cellmesh.analysis.report.formatting import format_count, format_duration, format_share
from cellmesh.analysis.report.results import Summary
from cellmesh.analysis.verdicts import Outcome

WRONG_INFORMATION = "some radios showed wrong information"
FAILURES_BY_PROMISE = {
    "durability": "some writes were not stored as safely as their senders were told",
    "message_order": "some messages were lost, repeated, mislabelled or out of order",
}


class Opening(NamedTuple):
    outcome: Outcome  # Selects the colour.
    sentence: str


def _describe_broken_promises(summary: Summary) -> list[str]:
    failures = [
        FAILURES_BY_PROMISE.get(key, WRONG_INFORMATION)
        for key, verdict in summary.promises.items()
        if verdict.outcome is Outcome.BROKEN and key != "gone_and_convergence"
    ]
    for count, failure in (
        (summary.false_gone_count, "radios that had been in contact were reported gone"),
        (summary.late_gone_count, "radios that were gone were not reported gone"),
    ):
        if count:
            failures.append(f"{failure} ({format_count(count, 'time')})")
    return list(dict.fromkeys(failures))


def compose_opening(summary: Summary) -> Opening:
    outcomes = {verdict.outcome for verdict in summary.promises.values()}
    delay_s = summary.intended_delay_s.get_percentile("p99")
    share = format_share(summary.intended_delivery_ratio)
    arrivals = f"{share} of messages reached the people they were meant for"
    failures = [f"only {arrivals}"] if math.isinf(delay_s) else []
    if Outcome.BROKEN in outcomes:
        failures += _describe_broken_promises(summary)
    if failures:
        return Opening(Outcome.BROKEN, f"This valley does not work: {', and '.join(failures)}.")
    if math.isnan(delay_s):
        sentence = "This run cannot say whether the valley works: it has no message to measure."
        return Opening(Outcome.UNTESTED, sentence)
    # The page also shows this figure, in which direct messages weigh more.
    delay_s = max(delay_s, summary.message_delay_s.p99 or 0)
    figures = f"{arrivals}, nearly all within {format_duration(delay_s)}"
    if summary.intended_delivery_ratio < 1:
        limitation = "not for everyone"
    elif delay_s > ON_TIME_S:
        limitation = "slowly"
    elif summary.cut_off_s:
        limitation = "part of it was out of contact"
    elif Outcome.MISSED in outcomes:
        limitation = "radios were at times out of date"
    else:
        return Opening(Outcome.KEPT, f"This valley works: {figures}.")
    return Opening(Outcome.MISSED, f"This valley works, but {limitation}: {figures}.")
