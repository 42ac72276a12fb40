"""Checks the promises and computes the metrics of a run, from its output directory alone."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from cellmesh.analysis.checks.emergencies import check_emergencies
from cellmesh.analysis.checks.messages import check_messages
from cellmesh.analysis.checks.owners import check_owners
from cellmesh.analysis.checks.reads import check_reads
from cellmesh.analysis.checks.roster import check_roster
from cellmesh.analysis.checks.stuck import check_stuck_copies
from cellmesh.analysis.details import DetailWriter, NamedLag, NamedViolation, name_lags
from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.scenario_hashes import validate_scenario_files
from cellmesh.analysis.history.schema import BASIC_KIND_NAMES, PLACE_KINDS, EventType
from cellmesh.analysis.intervals import SECOND_US
from cellmesh.analysis.metrics.airtime import measure_airtime
from cellmesh.analysis.metrics.convergence import PeriodResult
from cellmesh.analysis.metrics.delays import measure_messages, summarize_messages
from cellmesh.analysis.metrics.isolation import list_repeater_coverage, measure_isolation
from cellmesh.analysis.metrics.percentiles import Figures, Samples, encode_figure
from cellmesh.analysis.parallel import map_in_processes, start_call
from cellmesh.analysis.reader_pass import ReaderPass, ReaderTotals
from cellmesh.analysis.replacement import open_replacement
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.verdicts import judge_promises
from cellmesh.analysis.violations import (
    SEPARATELY_COUNTED_KINDS,
    UNAVOIDABLE_KINDS,
    UNDELIVERED_KINDS,
    ViolationKind,
    ViolationLog,
)

SUMMARY_FILE_NAME = "summary.json"
SUMMARY_FORMAT_VERSION = 2
PROMISE_KEYS = ("safety_violation_count", "false_gone_count", "late_gone_count")
BROKEN_PROMISE_EXIT_STATUS = 1
_UNLISTED_KINDS = (ViolationKind.STUCK_COPY, ViolationKind.UNDELIVERED_MESSAGE, *UNAVOIDABLE_KINDS)


@dataclass(frozen=True, slots=True)
class CheckResult:
    summary: Figures
    # In time order, with false and late gone reports. An `undelivered_predecessor` is listed too:
    # it breaks no promise yet, but the inbox does not show that it is missing.
    violations: list[NamedViolation]
    stuck_copies: list[NamedViolation]
    lags: list[NamedLag]  # What converged last in each quiet period, latest first.
    undelivered_messages: list[NamedViolation]  # Still within reach when the run ended.

    @property
    def exit_status(self) -> int:
        is_broken = any(self.summary[key] for key in PROMISE_KEYS)
        return BROKEN_PROMISE_EXIT_STATUS if is_broken and self.summary["promises_enforced"] else 0


def check_run(
    output_directory: Path,
    job_count: int = 1,
    started_at: float | None = None,
    results_directory: Path | None = None,
) -> CheckResult:
    """Write summary.json and details/ into `results_directory`, by default `output_directory`.

    `started_at` is `time.monotonic()` at the start of the command that ran the simulation. Without
    it, `wall_time_s` keeps its value from an earlier summary of the same history.
    """
    results_directory = results_directory or output_directory
    history = History(output_directory)
    validate_scenario_files(output_directory, history.manifest)
    with start_call(partial(list_repeater_coverage, history.scenario), job_count) as get_coverage:
        run = Run(history, job_count)
        readers = ReaderPass(run)
        totals = readers.process_readers(job_count)
        repeater_coverage = get_coverage()
    log = _run_checks(run, totals, job_count)
    isolation = measure_isolation(run, repeater_coverage)
    outcomes = measure_messages(run, readers.periods)
    message_figures, excluded_shares = summarize_messages(outcomes)
    staleness = readers.sampler.summarize(totals.samples)
    periods = [period.summarize() for period in readers.periods]
    record_counts = dict(zip(BASIC_KIND_NAMES, totals.new_version_counts.tolist(), strict=False))
    record_counts["place"] = int(totals.new_version_counts[PLACE_KINDS].sum())
    record_counts["message"] = sum(len(message.delivered_us) for message in run.ledger.messages)
    airtime = measure_airtime(history, record_counts, log)
    violations = _name_violations(run, log)
    lags = name_lags(run, periods)

    details = DetailWriter(run, results_directory)
    details.write_violations(violations)
    details.write_messages(outcomes)
    details.write_nodes(
        {"duty_cycle": airtime.duty_cycles, **isolation.node_columns, **staleness.node_columns},
        outcomes,
    )
    details.write_columns("timeline", staleness.timeline_columns)
    details.write_unconverged(lags)

    summary = {
        "format_version": SUMMARY_FORMAT_VERSION,
        "scenario": history.manifest.scenario_name,
        "protocol": history.manifest.protocol,
        "promises_enforced": history.manifest.promises_enforced,
        "seed": history.scenario.settings.seed,
        **message_figures,
        **isolation.figures,
        **staleness.figures,
        "map_fill_s": Samples(np.array(totals.map_fills_s)).summarize(("p50", "p95")),
        **_summarize_convergence(periods),
        **_count_violations(log),
        **airtime.figures,
        "excluded_share": {**excluded_shares, "staleness": staleness.excluded_share},
        **_summarize_events(history),
        "shown_version_count": int(totals.new_version_counts.sum()),
        "node_count": history.node_count,
        "node_process_count": history.manifest.node_process_count,
        "history_sha256": history.compute_sha256(totals.copy_digests),
        "simulated_time_s": history.end_us / SECOND_US,
    }
    summary["promises"] = {key: each._asdict() for key, each in judge_promises(summary).items()}
    summary_path = results_directory / SUMMARY_FILE_NAME
    if started_at is None:
        summary["wall_time_s"] = _read_wall_time_s(summary_path, summary["history_sha256"])
    else:
        summary["wall_time_s"] = round(time.monotonic() - started_at, 3)
    with open_replacement(summary_path) as file:
        file.write(json.dumps(summary, indent=2, allow_nan=False) + "\n")
    return CheckResult(
        summary,
        [each for each in violations if each.kind not in _UNLISTED_KINDS],
        [each for each in violations if each.kind == ViolationKind.STUCK_COPY],
        lags,
        [each for each in violations if each.kind in UNDELIVERED_KINDS],
    )


def _run_checks(run: Run, totals: ReaderTotals, job_count: int) -> ViolationLog:
    """Return the readers' log, with the violations of all other checks."""

    def collect_violations(check: Callable[[ViolationLog], None]) -> ViolationLog:
        check(log := ViolationLog())
        return log

    checks = [
        partial(check_owners, run, totals.first_held_us),
        partial(check_messages, run),
        partial(check_emergencies, run),
        partial(check_reads, run),
        partial(check_roster, run),
        partial(check_stuck_copies, run, totals.outdated_periods, totals.first_held_us),
    ]
    for log in map_in_processes(collect_violations, checks, job_count):
        totals.log.merge(log)
    return totals.log


def _read_wall_time_s(summary_path: Path, history_sha256: str) -> float | None:
    try:
        previous = json.loads(summary_path.read_bytes())
        is_same_run = previous["history_sha256"] == history_sha256
        return float(previous["wall_time_s"]) if is_same_run else None
    except (OSError, ValueError, LookupError, TypeError):
        return None


def _name_violations(run: Run, log: ViolationLog) -> list[NamedViolation]:
    names = dict(enumerate(run.node_names))
    return [
        NamedViolation(time_us, kind.value, names[node], names.get(owner, str(owner)), detail)
        for time_us, kind, node, owner, detail in sorted(log.violations)
    ]


def _summarize_convergence(periods: list[PeriodResult]) -> Figures:
    return {
        "convergence_s": encode_figure(max((p.convergence_s for p in periods), default=0.0)),
        "quiet_periods": [
            {
                "start_s": period.start_us / SECOND_US,
                "end_s": period.end_us / SECOND_US,
                "convergence_s": encode_figure(period.convergence_s),
            }
            for period in periods
        ],
    }


def _count_violations(log: ViolationLog) -> Figures:
    safety_counts = {
        kind.value: count
        for kind, count in sorted(log.counts.items())
        if kind not in SEPARATELY_COUNTED_KINDS
    }
    return {
        "safety_violation_count": sum(safety_counts.values()),
        "safety_violation_counts": safety_counts,
        **{f"{kind}_count": log.counts[kind] for kind in SEPARATELY_COUNTED_KINDS},
    }


def _summarize_events(history: History) -> Figures:
    def count_events(*event_types: EventType) -> int:
        return len(history.find_events(*event_types))

    return {
        "sent_message_count": count_events(EventType.MESSAGE_SENT),
        "refused_message_count": count_events(EventType.MESSAGE_REFUSED),
        "skipped_message_count": count_events(EventType.MESSAGE_SKIPPED),
        "expired_message_count": count_events(EventType.MESSAGE_EXPIRED),
        "inbox_message_count": count_events(EventType.MESSAGE_DELIVERED),
        "late_delivery_count": int(history.events["is_late"].sum()),
        "history_reset_count": count_events(EventType.HISTORY_RESET),
        "acknowledgement_count": count_events(
            EventType.CELL_ACKNOWLEDGED, EventType.MESSAGE_ACKNOWLEDGED, EventType.RECEIPT_RECEIVED
        ),
        "gone_report_count": count_events(EventType.OWNER_GONE),
        "refused_cell_write_count": count_events(EventType.CELL_WRITE_REFUSED),
        "refused_roster_change_count": count_events(EventType.ROSTER_REFUSED),
        "skipped_status_count": count_events(EventType.CELL_WRITE_SKIPPED),
    }
