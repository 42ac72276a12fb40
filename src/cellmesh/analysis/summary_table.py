"""The table that `cellmesh run` and `cellmesh check` print, in a coordinator's words.

summary.json has the unrounded figures, and further ones.
"""

import math
from collections import Counter

from cellmesh.analysis.checker import CheckResult
from cellmesh.analysis.conclusions import describe_outcomes, list_topology_rows
from cellmesh.analysis.metrics.percentiles import Figures
from cellmesh.analysis.report.formatting import format_duration, format_share
from cellmesh.analysis.violations import UNAVOIDABLE_KINDS

MAX_PRINTED_COUNT_PER_KIND = 3
LABEL_WIDTH = 32
NOT_MEASURED = "not measured"

PERCENTILE_LABELS = {"p50": "half within", "p95": "95% within", "p99": "99% within", "max": "worst"}
EXCLUSION_LABELS = {
    "message_delay": "of deliveries",
    "catch_up_delay": "of those to absent radios",
    "ack_delay": "of acknowledgements",
    "staleness": "of map entries",
}
PURPOSE_LABELS = {
    "telemetry": "battery and temperature",
    "liveness": "who is alive",
    "summaries": "finding gaps",
    "repair": "filling gaps",
    "scheduling": "taking turns",
    "overhead": "packet overhead",
}
UNAVOIDABLE_LABELS = {
    "late_after_disk_loss": "messages out of order after a lost disk",
    "shown_through_carrier": "radios shown on a passing radio's word",
    "unordered_after_disk_loss": "older values shown after a lost disk",
}
PROMISE_LABELS = {
    "versions": "No value goes back",
    "durability": "Nothing acknowledged is lost",
    "message_order": "Messages arrive in order",
    "staleness": "The map is up to date",
    "gone_and_convergence": "Silent radios are reported",
}

Row = tuple[str, str]


def _format_seconds(duration_s: float | None) -> str:
    return format_duration(math.inf if duration_s is None else duration_s)


def _describe_remainder(percentile: str) -> str:
    """Name the share of the samples that is infinite if `percentile`, such as "p95", is."""
    return f"over {100 - int(percentile[1:])}%"


def _format_durations(figures: Figures, *percentiles: str) -> str:
    if not figures["sample_count"]:
        return NOT_MEASURED
    return ", ".join(
        f"{PERCENTILE_LABELS[name]} {_format_seconds(figures[name])}"
        if figures[name] is not None or name == "max"
        else f"{_describe_remainder(name)} never"
        for name in percentiles
    )


def _format_distances(figures: Figures) -> str:
    if not figures["sample_count"]:
        return NOT_MEASURED
    return ", ".join(
        f"{PERCENTILE_LABELS[name]} {math.ceil(figures[name]):,} m"
        if figures[name] is not None
        else f"{_describe_remainder(name)} not at all"
        for name in ("p50", "p95")
    )


def _format_deliveries(summary: Figures) -> str:
    if not summary["intended_delivery_count"]:
        return NOT_MEASURED
    return (
        f"{format_share(summary['intended_delivery_ratio'])}  "
        f"({summary['completed_delivery_count']:,} of {summary['intended_delivery_count']:,} "
        "pairs of a message and a recipient)"
    )


def _list_message_rows(summary: Figures) -> list[Row]:
    delays, completions = summary["message_delay_s"], summary["message_completion_s"]
    settled_share = format_share(summary["message_delivery_ratio"])
    optional_delays = (
        ("  if it is urgent", summary["urgent_delay_s"], ("p50", "max")),
        ("  if it is direct", completions["direct"], ("p50", "p99", "max")),
        ("  to a whole channel", completions["channel"], ("p50", "p99", "max")),
        ("  once an absent radio returns", summary["catch_up_delay_s"], ("p50", "p99", "max")),
        ("  until a second radio has it", summary["ack_delay_s"], ("p50", "p99")),
        ("  until an order is confirmed", summary["confirmation_delay_s"], ("p50", "p95", "max")),
    )
    return [
        ("Delivered", _format_deliveries(summary)),
        ("  in steady contact", settled_share if delays["sample_count"] else NOT_MEASURED),
        *list_topology_rows(summary),
        (
            "Messages",
            f"{summary['sent_message_count']:,} sent, "
            f"{summary['refused_message_count']:,} refused, "
            f"{summary['skipped_message_count']:,} skipped while their radio was off",
        ),
        (
            "  at their recipients",
            f"{summary['gap_notice_count']:,} reported as missed, "
            f"{summary['late_delivery_count']:,} marked late",
        ),
        ("A message takes", _format_durations(delays, "p50", "p99", "max")),
        *(
            (label, _format_durations(figures, *percentiles))
            for label, figures, percentiles in optional_delays
            if figures["sample_count"]
        ),
    ]


def _list_map_rows(summary: Figures) -> list[Row]:
    positions = summary["position_staleness_s"]
    position_details = (
        ("  of moving radios", "moving_p95"),
        ("  of the least heard radio", "worst_owner_p95"),
        ("  on the worst radio's map", "worst_reader_p95"),
    )
    return [
        ("Positions lag", _format_durations(positions, "p50", "p95", "max")),
        *(
            (label, f"95% within {_format_seconds(positions[key])}")
            for label, key in position_details
            if positions["sample_count"]
        ),
        ("Error of a moving marker", _format_distances(summary["position_error_m"])),
        *(
            (label, _format_durations(summary[f"{kind}_staleness_s"], "p50", "p95", "max"))
            for label, kind in (("Battery levels lag", "telemetry"), ("Statuses lag", "status"))
        ),
        ("After switch-on, a map fills", _format_durations(summary["map_fill_s"], "p50", "p95")),
        ("Once quiet, all agree after", _format_seconds(summary["convergence_s"])),
    ]


def _list_airtime_rows(summary: Figures) -> list[Row]:
    duty_cycles = [
        f"{kind} {format_share(share)} of the time"
        for kind, share in summary["max_duty_cycle"].items()
        if share
    ]
    purposes = [
        f"{PURPOSE_LABELS.get(purpose, purpose)} {format_share(share)}"
        for purpose, share in summary["airtime_share"].items()
        if share
    ]
    return [
        ("Busiest transmitter", ", ".join(duty_cycles) or "none"),
        ("Airtime goes to", ", ".join(purposes) or "nothing"),
    ]


def _list_check_rows(summary: Figures) -> list[Row]:
    exclusions = [
        f"{format_share(share)} {EXCLUSION_LABELS[rule]}"
        for rule, share in summary["excluded_share"].items()
        if share
    ]
    unavoidable_cases = [
        f"{UNAVOIDABLE_LABELS[kind]}: {count:,}"
        for kind in UNAVOIDABLE_KINDS
        if (count := summary[f"{kind}_count"])
    ]
    return [
        ("Not timed (no steady contact)", ", ".join(exclusions) or "none"),
        ("Wrong answers", f"{summary['safety_violation_count']:,}"),
        (
            "Radios reported gone",
            f"{summary['false_gone_count']:,} wrongly, {summary['late_gone_count']:,} too late",
        ),
        ("Map entries stuck for 15 min", f"{summary['stuck_copy_count']:,}"),
        ("Unavoidable cases", ", ".join(unavoidable_cases) or "none"),
        ("Checksum of the run", summary["history_sha256"]),
        *(
            (
                f"{number} {PROMISE_LABELS.get(key, key.replace('_', ' ').capitalize())}",
                "{outcome:<12}{evidence}".format(**verdict),
            )
            for number, (key, verdict) in enumerate(summary["promises"].items(), start=1)
        ),
    ]


def _list_rows(summary: Figures) -> list[Row]:
    sections = (_list_message_rows, _list_map_rows, _list_airtime_rows, _list_check_rows)
    return [row for list_section_rows in sections for row in list_section_rows(summary)]


def format_result(result: CheckResult) -> str:
    summary = result.summary
    title = (
        f"{summary['protocol']}, seed {summary['seed']}: {summary['node_count']} nodes, "
        f"{summary['simulated_time_s']:g} s simulated"
    )
    if summary["wall_time_s"] is not None:
        title += f" in {summary['wall_time_s']:.1f} s"
    lines = [title, *(f"{label:<{LABEL_WIDTH}}{text}" for label, text in _list_rows(summary))]
    printed_counts: Counter[str] = Counter()
    findings = result.violations + result.stuck_copies
    for violation in findings:
        printed_counts[violation.kind] += 1
        if printed_counts[violation.kind] <= MAX_PRINTED_COUNT_PER_KIND:
            lines.append(f"  {violation}")
    outcomes = (each["outcome"] for each in summary["promises"].values())
    conclusion = describe_outcomes(outcomes, summary["intended_delivery_ratio"])
    if not summary["promises_enforced"]:
        conclusion += " This baseline makes none of the promises."
    lines.append(conclusion + (" See details/violations.csv." if findings else ""))
    return "\n".join(lines)


def print_result(result: CheckResult) -> None:
    print(format_result(result))
