"""The short table that `cellmesh run` and `cellmesh check` print."""

from collections import Counter

from cellmesh.analysis.checker import CheckResult
from cellmesh.analysis.conclusions import describe_outcomes, list_topology_rows
from cellmesh.analysis.metrics.percentiles import Figures
from cellmesh.analysis.report.formatting import format_share
from cellmesh.analysis.violations import UNAVOIDABLE_KINDS

MAX_PRINTED_COUNT_PER_KIND = 3
LABEL_WIDTH = 26


def _format_number(value: float | None) -> str:
    return "inf" if value is None else f"{value:.1f}"


def _format_percentiles(figures: Figures, *names: str) -> str:
    if not figures["sample_count"]:
        return "no samples"
    return "  ".join(f"{name} {_format_number(figures[name])}" for name in names)


def _format_shares(shares: Figures) -> str:
    return "  ".join(f"{name} {share:.1%}" for name, share in shares.items() if share) or "none"


def _format_deliveries(summary: Figures) -> str:
    if not summary["intended_delivery_count"]:
        return "no samples"
    return (
        f"{format_share(summary['intended_delivery_ratio'])}  "
        f"({summary['completed_delivery_count']:,} of {summary['intended_delivery_count']:,} "
        "pairs of a message and a recipient)"
    )


def _list_rows(summary: Figures) -> list[tuple[str, str]]:
    delay_names, staleness_names = ("p50", "p99", "max"), ("p50", "p95", "p999", "max")
    completions, positions = summary["message_completion_s"], summary["position_staleness_s"]
    settled_share = format_share(summary["message_delivery_ratio"])
    return [
        ("Delivered", _format_deliveries(summary)),
        (
            "  in steady contact",
            settled_share if summary["message_delay_s"]["sample_count"] else "no samples",
        ),
        *list_topology_rows(summary),
        ("Message delay (s)", _format_percentiles(summary["message_delay_s"], *delay_names)),
        ("  direct, complete", _format_percentiles(completions["direct"], *delay_names)),
        ("  channel, complete", _format_percentiles(completions["channel"], *delay_names)),
        ("  catch-up", _format_percentiles(summary["catch_up_delay_s"], *delay_names)),
        ("  acknowledgement", _format_percentiles(summary["ack_delay_s"], "p50", "p99")),
        *(
            (f"  {name}", _format_percentiles(figures, *names))
            for name, names in (("urgent", ("p50", "max")), ("confirmation", ("p50", "p95", "max")))
            if (figures := summary[f"{name}_delay_s"])["sample_count"]
        ),
        (
            "Messages",
            f"sent {summary['sent_message_count']}  refused {summary['refused_message_count']}  "
            f"skipped {summary['skipped_message_count']}  "
            f"gap notices {summary['gap_notice_count']}  late {summary['late_delivery_count']}",
        ),
        ("Position staleness (s)", _format_percentiles(positions, *staleness_names)),
        ("", _format_percentiles(positions, "moving_p95", "worst_owner_p95", "worst_reader_p95")),
        ("Map fill (s)", _format_percentiles(summary["map_fill_s"], "p50", "p95")),
        ("Position error (m)", _format_percentiles(summary["position_error_m"], "p50", "p95")),
        *(
            (
                f"{kind.capitalize()} staleness (s)",
                _format_percentiles(summary[f"{kind}_staleness_s"], *staleness_names),
            )
            for kind in ("telemetry", "status")
        ),
        ("Convergence (s)", _format_number(summary["convergence_s"])),
        ("Highest duty cycle", _format_shares(summary["max_duty_cycle"])),
        ("Airtime", _format_shares(summary["airtime_share"])),
        ("Records per s of air", _format_number(summary["useful_records_per_airtime_s"]["total"])),
        ("Pairs excluded", _format_shares(summary["excluded_share"])),
        ("Safety violations", str(summary["safety_violation_count"])),
        ("Gone reports", f"false {summary['false_gone_count']}  late {summary['late_gone_count']}"),
        ("Stuck copies", str(summary["stuck_copy_count"])),
        (
            "Unavoidable cases",
            "  ".join(f"{kind} {summary[f'{kind}_count']}" for kind in UNAVOIDABLE_KINDS),
        ),
        ("History SHA-256", summary["history_sha256"]),
        *(
            (
                f"{number} {key.replace('_', ' ').capitalize()}",
                "{outcome:<12}{evidence}".format(**verdict),
            )
            for number, (key, verdict) in enumerate(summary["promises"].items(), start=1)
        ),
    ]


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
