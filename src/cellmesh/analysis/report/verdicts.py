"""A verdict on each promise, from the checker's summary."""

import math
from dataclasses import dataclass
from enum import StrEnum

from cellmesh.analysis.report.formatting import format_count, format_duration, format_share
from cellmesh.analysis.report.results import Summary
from cellmesh.analysis.violations import ViolationKind

MAX_STALENESS_S = 60
MAX_CONVERGENCE_S = 120

VERSION_KINDS = {
    ViolationKind.VERSION_REGRESSION,
    ViolationKind.OLD_SESSION_PREFERRED,
    ViolationKind.EPOCH_DECREASED,
    ViolationKind.LATER_WRITE_DISPLACED,
    ViolationKind.UNSTORED_VALUE,
    ViolationKind.VERSION_REUSED,
    ViolationKind.EPOCH_NOT_RAISED,
    ViolationKind.UNWRITTEN_VALUE,
    ViolationKind.WRITE_NOT_STORED,
    ViolationKind.POSITION_OUT_OF_TOLERANCE,
}
DURABILITY_KINDS = {
    ViolationKind.ACK_WITHOUT_OWNER_COPY,
    ViolationKind.ACK_WITHOUT_SECOND_HOLDER,
    ViolationKind.ACKNOWLEDGED_WRITE_LOST,
    ViolationKind.UNACKNOWLEDGED_MESSAGE_EVICTED,
    ViolationKind.RECEIPT_WITHOUT_DELIVERY,
}
INBOX_KINDS = {
    ViolationKind.MESSAGE_NOT_SENT,
    ViolationKind.MESSAGE_MISDELIVERED,
    ViolationKind.MESSAGE_DUPLICATED,
    ViolationKind.MESSAGE_REORDERED,
    ViolationKind.LOSS_WITHOUT_GAP_NOTICE,
    ViolationKind.AVOIDABLE_GAP_NOTICE,
}


class Outcome(StrEnum):
    KEPT = "Kept"
    BROKEN = "Broken"  # The checker counts a violation.
    LATE = "Too slow"  # A time limit was exceeded.
    UNTESTED = "Not tested"


@dataclass(frozen=True, slots=True)
class Verdict:
    promise: str
    outcome: Outcome
    evidence: str


def _judge_violations(promise: str, counts: dict[str, int], evidence: str) -> Verdict:
    if counts := {kind: count for kind, count in counts.items() if count}:
        causes = ", ".join(f"{kind.replace('_', ' ')}: {count:,}" for kind, count in counts.items())
        return Verdict(promise, Outcome.BROKEN, f"Violations found ({causes}).")
    return Verdict(promise, Outcome.KEPT, evidence)


def _judge_inboxes(summary: Summary, counts: dict[str, int]) -> Verdict:
    promise = "Each sender's messages arrive in order, and none is lost without a notice."
    evidence = (
        f"{format_count(summary.sent_message_count, 'message')} checked; "
        f"{format_count(summary.gap_notice_count, 'notice')} of a missed message."
    )
    if any(counts.values()):
        return _judge_violations(promise, counts, evidence)
    if not summary.sent_message_count:
        return Verdict(promise, Outcome.UNTESTED, "No message was sent in this run.")
    if summary.message_delivery_ratio < 1:
        missing = format_share(1 - summary.message_delivery_ratio)
        evidence += f" Order was kept, but {missing} of deliveries were not made by the end."
        return Verdict(promise, Outcome.LATE, evidence)
    return Verdict(promise, Outcome.KEPT, evidence)


def _judge_staleness(summary: Summary) -> Verdict:
    promise = f"While the channel has room, every copy is at most {MAX_STALENESS_S} s out of date."
    worst_s = {
        name: distribution.get_percentile("max")
        for name, distribution in (
            ("positions", summary.position_staleness_s),
            ("telemetry", summary.telemetry_staleness_s),
            ("status", summary.status_staleness_s),
        )
        if distribution.sample_count
    }
    if not worst_s:
        return Verdict(promise, Outcome.UNTESTED, "No two nodes were in contact for long enough.")
    figures = ", ".join(f"{name} {format_duration(value)}" for name, value in worst_s.items())
    evidence = f"The worst copies: {figures}."
    if max(worst_s.values()) <= MAX_STALENESS_S:
        return Verdict(promise, Outcome.KEPT, evidence)
    if summary.promises_enforced:
        evidence += " If the channel is overloaded, the promise lets these lag behind messages."
    return Verdict(promise, Outcome.LATE, evidence)


def _judge_convergence(summary: Summary) -> Verdict:
    promise = "Within 2 minutes of quiet, all radios in contact show the same data."
    convergence_s = math.inf if summary.convergence_s is None else summary.convergence_s
    if math.isinf(convergence_s):
        return Verdict(promise, Outcome.LATE, "They still differed when a quiet period ended.")
    outcome = Outcome.KEPT if convergence_s <= MAX_CONVERGENCE_S else Outcome.LATE
    return Verdict(promise, outcome, f"It took {format_duration(convergence_s)} at worst.")


def judge_promises(summary: Summary) -> list[Verdict]:
    unassigned_counts = dict(summary.safety_violation_counts)

    def take_counts(kinds: set[ViolationKind]) -> dict[str, int]:
        return {kind: unassigned_counts.pop(kind, 0) for kind in sorted(kinds)}

    verdicts = [
        _judge_violations(
            "No radio shows a value that goes back in time, or that its owner did not write.",
            take_counts(VERSION_KINDS),
            "Every value that a radio showed was checked.",
        ),
        _judge_violations(
            "An acknowledged write is stored by its owner and another node, and survives a crash.",
            take_counts(DURABILITY_KINDS),
            "Every acknowledgement was checked against both copies.",
        ),
        _judge_inboxes(summary, take_counts(INBOX_KINDS)),
        _judge_staleness(summary),
        _judge_violations(
            "A node unheard for 15 minutes is reported gone everywhere, and no other node is.",
            {
                "wrongly reported gone": summary.false_gone_count,
                "reported gone too late": summary.late_gone_count,
            },
            "No report was wrong or late.",
        ),
        _judge_convergence(summary),
    ]
    if unassigned_counts:
        verdicts.append(_judge_violations("All other checks pass.", unassigned_counts, ""))
    return verdicts
