"""Runs every check on a record and prints the result."""

import math
from collections import defaultdict
from pathlib import Path

from audit.checks import (
    Finding,
    calls,
    cells,
    confirmations,
    deliveries,
    durability,
    final_states,
    liveness,
    messages,
    order,
    urgent,
)
from audit.checks.index import RecordIndex
from audit.checks.timing import MAX_CONVERGENCE_S, Timing, measure_timing
from cellmesh.client.model import InboxGap, InboxMessage

# These need no record of the faults, provided that no disk was lost.
FAULT_INDEPENDENT_CHECKS = (
    cells.check_write_results,
    cells.check_shown_values,
    order.check_version_order,
    order.check_version_numbers,
    order.check_write_order,
    cells.check_cell_continuity,
    durability.check_own_cells,
    durability.check_sent_messages,
    durability.check_inbox_durability,
    durability.check_holders,
    messages.check_inboxes,
)
ATTACHED_CHECKS = (*FAULT_INDEPENDENT_CHECKS, final_states.check_final_states)
CHECKS = (
    *FAULT_INDEPENDENT_CHECKS,
    order.check_row_order,
    cells.check_ages,
    cells.check_last_known,
    durability.check_isolated_acknowledgements,
    durability.check_acknowledged_cells,
    durability.check_exits,
    deliveries.check_acknowledged_deliveries,
    calls.check_calls,
    confirmations.check_confirmations,
    confirmations.check_confirmation_durability,
    confirmations.check_final_confirmations,
    urgent.check_urgent_positions,
    urgent.check_urgent_bound,
    messages.check_expiries,
    messages.check_refusals,
    liveness.check_stopped_owners,
    liveness.check_gone_reports,
    liveness.check_restored_gone_states,
    liveness.check_ended_sessions,
    liveness.check_last_writes,
)
TIMING_KINDS = frozenset(("stale_copy", "late_convergence", "not_converged", "not_confirmed"))
# See "What no protocol can promise" in docs/guarantees.md.
DOCUMENTED_EXCEPTION_KINDS = frozenset(
    ("reordered_across_disk_loss", "last_write_announced_missing")
)
_EXAMPLE_COUNT = 3


def check_record(index: RecordIndex) -> tuple[list[Finding], Timing]:
    is_attached = index.header.is_attached
    checks = ATTACHED_CHECKS if is_attached else CHECKS
    timing = Timing({}, []) if is_attached else measure_timing(index)
    return [finding for check in checks for finding in check(index)] + timing.findings, timing


def report_record(index: RecordIndex, findings_path: Path) -> int:
    """Return the exit status: 1 for a broken safety promise or a wrong gone report, else 0."""
    findings, timing = check_record(index)
    findings_path.write_text("".join(f"{finding}\n" for finding in findings), encoding="utf-8")
    _print_coverage(index)
    safety_findings = [
        finding
        for finding in findings
        if finding.kind not in TIMING_KINDS | DOCUMENTED_EXCEPTION_KINDS
    ]
    _print_findings("Safety violations", safety_findings)
    _print_findings(
        "Documented exceptions", [f for f in findings if f.kind in DOCUMENTED_EXCEPTION_KINDS]
    )
    _print_findings("Timing misses", [f for f in findings if f.kind in TIMING_KINDS])
    if not index.header.is_attached:
        _print_missing_deliveries(index)
    print(
        f"\n{'Mesh seconds':32}{'samples':>9}{'p50':>7}{'p95':>7}{'p99':>7}{'max':>7}{'never':>8}"
    )
    for name, samples_s in sorted(timing.samples_s.items()):
        ordered_s = sorted(samples_s)
        ranks = (math.ceil(share * len(ordered_s)) for share in (0.5, 0.95, 0.99, 1))
        percentiles = "".join(f"{ordered_s[rank - 1]:7.0f}" for rank in ranks)
        print(f"{name:32}{len(ordered_s):9}{percentiles}{ordered_s.count(math.inf):8}")
    print(f"\nAll findings: {findings_path}")
    return int(bool(safety_findings))


def _print_missing_deliveries(index: RecordIndex) -> None:
    delays_s = [delay_s for *_, delay_s in deliveries.iterate_quiet_delays(index)]
    counts = (
        f"{sum(delay_s > timeout_s for delay_s in delays_s)} after {timeout_s} s"
        for timeout_s in (MAX_CONVERGENCE_S, deliveries.DELIVERY_TIMEOUT_S)
    )
    print(f"\nOf {len(delays_s)} acknowledged deliveries, missing in quiet: {', '.join(counts)}")


def _print_coverage(index: RecordIndex) -> None:
    header = index.header
    sends = list(index.iterate_sends())
    items = [entry.item for node in index.node_names for entry in index.get_final_inbox(node)]
    gaps = [item for item in items if isinstance(item, InboxGap)]
    delivered = [item for item in items if isinstance(item, InboxMessage)]
    counts = {
        "nodes": len(index.node_names),
        "boots": sum(map(len, index.connects.values())),
        "wipes and restores": sum(
            fault.action in ("wipe", "restore")
            for faults in index.faults.values()
            for fault in faults
        ),
        "cell writes": sum(map(len, index.writes.values())),
        "sends": len(sends),
        "urgent": sum(send.urgent for send in sends),
        "to confirm": sum(send.confirm for send in sends),
        "refused sends": sum(send.outcome == "refused" for send in sends),
        "views": sum(len(read.views) for reads in index.reads.values() for read in reads),
        "inbox entries": len(items),
        "gap notices": sum(not gap.is_reset for gap in gaps),
        "reset notices": sum(gap.is_reset for gap in gaps),
        "late deliveries": sum(each.is_late or each.is_order_unknown for each in delivered),
        "deliveries of unknown age": sum(message.delay_s is None for message in delivered),
    }
    print(f"{header.scenario}, seed {header.seed}, speed {header.speed:g}")
    if index.transmission_counts:
        print(index.transmission_counts)
    print(", ".join(f"{count} {name}" for name, count in counts.items()))


def _print_findings(title: str, findings: list[Finding]) -> None:
    print(f"\n{title}: {len(findings)}")
    findings_by_kind = defaultdict[str, list[Finding]](list)
    for finding in findings:
        findings_by_kind[finding.kind].append(finding)
    for kind, group in findings_by_kind.items():
        print(f"  {len(group)} {kind}")
        for finding in group[:_EXAMPLE_COUNT]:
            print(f"    {finding}")
