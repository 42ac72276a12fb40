"""A verdict on each promise, from the checker's summary."""

from enum import StrEnum
from typing import NamedTuple

from cellmesh.analysis.metrics.percentiles import Figures
from cellmesh.analysis.report.formatting import format_count, format_duration, format_share
from cellmesh.analysis.violations import UNDELIVERED_KINDS, ViolationKind

MAX_STALENESS_S = 60
MAX_CONVERGENCE_S = 120

VERSION_KINDS = {
    ViolationKind.VERSION_REGRESSION,
    ViolationKind.OLD_SESSION_PREFERRED,
    ViolationKind.EPOCH_DECREASED,
    ViolationKind.LATER_WRITE_DISPLACED,
    ViolationKind.UNSTORED_VALUE,
    ViolationKind.CELL_AGE_UNDERSTATED,
    ViolationKind.VERSION_REUSED,
    ViolationKind.EPOCH_NOT_RAISED,
    ViolationKind.UNWRITTEN_VALUE,
    ViolationKind.WRITE_NOT_STORED,
    ViolationKind.CALL_MERGED,
    ViolationKind.GUESS_SHOWN_AS_CURRENT,
    ViolationKind.POSITION_OUT_OF_TOLERANCE,
}
DURABILITY_KINDS = {
    ViolationKind.ACK_WITHOUT_OWNER_COPY,
    ViolationKind.ACK_WITHOUT_SECOND_HOLDER,
    ViolationKind.ACKNOWLEDGED_WRITE_LOST,
    ViolationKind.HELD_COPY_LOST,
    ViolationKind.ACKNOWLEDGED_CALL_INVISIBLE,
    ViolationKind.UNACKNOWLEDGED_MESSAGE_EVICTED,
    ViolationKind.RECEIPT_WITHOUT_DELIVERY,
    ViolationKind.CONFIRMATION_WITHOUT_DELIVERY,
    ViolationKind.MESSAGE_EXPIRED_EARLY,
}
INBOX_KINDS = {
    ViolationKind.MESSAGE_NOT_SENT,
    ViolationKind.MESSAGE_FLAGS_ALTERED,
    ViolationKind.MESSAGE_MISDELIVERED,
    ViolationKind.MESSAGE_DUPLICATED,
    ViolationKind.MESSAGE_REORDERED,
    ViolationKind.LOSS_WITHOUT_GAP_NOTICE,
    ViolationKind.HELD_MESSAGE_WITHHELD,
    ViolationKind.MESSAGE_STALLED,
    ViolationKind.FALSE_GAP_NOTICE,
    ViolationKind.AVOIDABLE_GAP_NOTICE,
    ViolationKind.LATE_MARK_MISSING,
    ViolationKind.AGE_UNDERSTATED,
    ViolationKind.FALSE_HISTORY_RESET,
}
GONE_KINDS = {ViolationKind.FALSE_GONE, ViolationKind.LATE_GONE}
EXPLANATIONS = {
    ViolationKind.FALSE_GONE: "False gone: a node that had been in contact was reported gone.",
    ViolationKind.LATE_GONE: "Late gone: a node was not reported gone when it should have been.",
}

PROMISE_TEXTS = {
    "versions": "No radio shows a value that goes back in time, or that its owner did not write.",
    "durability": (
        "An acknowledged write is stored by its owner and another node, and survives a crash."
    ),
    "message_order": "Each sender's messages arrive in order, and none is lost without a notice.",
    "staleness": (
        f"While the channel has room, every copy is at most {MAX_STALENESS_S} s out of date."
    ),
    "gone_and_convergence": (
        "A node unheard for 15 minutes is reported gone everywhere, and no other node is. "
        "Within 2 minutes of quiet, all radios in contact show the same data."
    ),
    "other_checks": "All other checks pass.",
}


class Outcome(StrEnum):
    KEPT = "kept"
    BROKEN = "broken"  # A wrong answer.
    MISSED = "missed"  # Too slow.
    UNTESTED = "not tested"


class Verdict(NamedTuple):
    outcome: Outcome
    evidence: str


def _judge_checked_count(count: int, noun: str) -> Verdict:
    if not count:
        return Verdict(Outcome.UNTESTED, f"The run has no {noun}.")
    return Verdict(Outcome.KEPT, f"{format_count(count, noun)} checked.")


def _judge_inboxes(summary: Figures) -> Verdict:
    if summary["message_delivery_ratio"] < 1:
        share = format_share(1 - summary["message_delivery_ratio"])
        return Verdict(Outcome.MISSED, f"{share} of deliveries between nodes in contact failed.")
    if summary["catch_up_delay_s"]["max"] is None or any(
        summary[f"{kind}_count"] for kind in UNDELIVERED_KINDS
    ):
        return Verdict(Outcome.MISSED, "A node never got a message that a node in contact held.")
    return _judge_checked_count(summary["inbox_message_count"], "received message")


def _judge_staleness(summary: Figures) -> Verdict:
    if stuck_count := summary["stuck_copy_count"]:
        pairs = format_count(stuck_count, "pair")
        return Verdict(
            Outcome.MISSED, f"Copies were stuck for over 15 minutes at {pairs} of nodes."
        )
    if not summary["position_staleness_s"]["sample_count"]:
        return Verdict(Outcome.UNTESTED, "No two nodes were in contact for long enough.")
    worst_s = {
        kind: summary[f"{kind}_staleness_s"]["max"] for kind in ("position", "telemetry", "status")
    }
    figures = ", ".join(f"{kind} {format_duration(value)}" for kind, value in worst_s.items())
    outcome = Outcome.KEPT if max(worst_s.values()) <= MAX_STALENESS_S else Outcome.MISSED
    return Verdict(outcome, f"The worst copies: {figures}.")


def _judge_convergence(summary: Figures) -> Verdict:
    convergence_s, report_count = summary["convergence_s"], summary["gone_report_count"]
    if convergence_s is None:
        # A period that ends before the promised time shows neither a miss nor convergence.
        times_s = [
            period["convergence_s"]
            for period in summary["quiet_periods"]
            if period["convergence_s"] is not None
            or round(period["end_s"] - period["start_s"], 6) >= MAX_CONVERGENCE_S
        ]
        if None in times_s:
            return Verdict(Outcome.MISSED, "Copies still differed when a quiet period ended.")
        convergence_s = max(times_s, default=0)
        if convergence_s <= MAX_CONVERGENCE_S:
            return Verdict(
                Outcome.UNTESTED,
                f"Copies still differed when a quiet period of under {MAX_CONVERGENCE_S} s ended.",
            )
    if not (convergence_s or report_count or summary["shown_version_count"]):
        return Verdict(Outcome.UNTESTED, "No node heard another.")
    return Verdict(
        Outcome.KEPT if convergence_s <= MAX_CONVERGENCE_S else Outcome.MISSED,
        f"Copies agreed after {format_duration(convergence_s)} of quiet; "
        f"{format_count(report_count, 'gone report')} checked.",
    )


def judge_promises(summary: Figures) -> dict[str, Verdict]:
    """Return the verdicts on promises 1 to 5, by their keys in `PROMISE_TEXTS`."""
    counts = {
        **summary["safety_violation_counts"],
        **{kind: count for kind in GONE_KINDS if (count := summary[f"{kind}_count"])},
    }

    def take_violations(kinds: set[ViolationKind]) -> Verdict | None:
        found_kinds = sorted(kind for kind in kinds if kind in counts)
        causes = [f"{kind.replace('_', ' ')}: {counts.pop(kind):,}" for kind in found_kinds]
        explanations = [EXPLANATIONS[kind] for kind in found_kinds if kind in EXPLANATIONS]
        evidence = " ".join([f"Violations ({', '.join(causes)}).", *explanations])
        return Verdict(Outcome.BROKEN, evidence) if causes else None

    verdicts = {
        "versions": take_violations(VERSION_KINDS)
        or _judge_checked_count(summary["shown_version_count"], "shown value"),
        "durability": take_violations(DURABILITY_KINDS)
        or _judge_checked_count(summary["acknowledgement_count"], "acknowledgement"),
        "message_order": take_violations(INBOX_KINDS) or _judge_inboxes(summary),
        "staleness": _judge_staleness(summary),
        "gone_and_convergence": take_violations({*GONE_KINDS, ViolationKind.GONE_WHILE_CONNECTED})
        or _judge_convergence(summary),
    }
    if remainder := take_violations(set(counts)):
        verdicts["other_checks"] = remainder
    return verdicts
