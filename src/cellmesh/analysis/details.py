"""The CSV tables in details/, for diagnosis and for the report.

An empty field means no samples. Each file has a row for each of these:

- `violations.csv`: Violation, wrong gone report or stuck copy, up to 10,000 of a kind. Time, kind,
  the node where it was seen, the owner or sender, and the versions or message ids.
- `messages.csv`: Send. Time, sender, recipient, id, size, acknowledgement delay; over the eligible
  recipients: median delay, completion, the slowest, and up to 20 undelivered ones; the slowest
  catch-up; over all recipients: completion, the slowest, and how many never got it.
- `nodes.csv`: Node. Duty cycle; time cut off, and stopped or paused; staleness p95 as owner, and
  position staleness p95 as reader; message delay and undelivered pairs, eligible and intended, as
  sender and as recipient.
- `timeline.csv`: Sample time. Staleness p50, p95 and maximum of each cell kind.
- `delay_timeline.csv`: Minute. Delay p50, p99 and maximum of the messages sent in it.
- `unconverged.csv`: Lag among the last 1,000 of a quiet period, with up to 10 cells of a reader.
  How long it lasted, reader, owner, the expected version or message, and what was shown.
"""

import csv
import math
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from cellmesh.analysis.intervals import SECOND_US, Floats
from cellmesh.analysis.metrics.convergence import PeriodResult
from cellmesh.analysis.metrics.delays import DELAY_PERCENTILES, EligiblePairs, MessageOutcome
from cellmesh.analysis.replacement import open_replacement
from cellmesh.analysis.truth.run import Run
from cellmesh.analysis.violations import format_time
from cellmesh.scenario.table import escape_formula

DETAILS_DIRECTORY_NAME = "details"
DELAY_BIN_US = 60 * SECOND_US
MAX_LISTED_READER_COUNT = 20


class NamedViolation(NamedTuple):
    time_us: int
    kind: str
    node: str
    owner: str
    detail: str

    def __str__(self) -> str:
        location = f"{format_time(self.time_us)} {self.kind} at {self.node}, owner {self.owner}"
        return f"{location}: {self.detail}"


class NamedLag(NamedTuple):
    period_start_s: float
    lag_s: float  # Infinite if the period ended first.
    reader: str
    owner: str
    expected: str
    shown: str

    def __str__(self) -> str:
        return (
            f"{self.reader} lacks {self.expected} of {self.owner} for {self.lag_s:.1f} s from "
            f"{self.period_start_s:g} s and shows {self.shown}"
        )


def name_lags(run: Run, periods: Sequence[PeriodResult]) -> list[NamedLag]:
    return [
        NamedLag(
            period.start_us / SECOND_US,
            (lag.end_us - period.start_us) / SECOND_US if lag.end_us < period.end_us else math.inf,
            run.node_names[lag.reader],
            run.node_names[lag.owner],
            lag.message_description or run.versions.describe_rank(lag.expected_rank),
            "nothing" if lag.message_description else run.versions.describe_rank(lag.shown_rank),
        )
        for period in periods
        for lag in period.last_lags
    ]


class _MessageRow(NamedTuple):
    sent_s: float
    sender: str
    recipient: str
    session_id: int | None
    number: int | None
    size_bytes: int
    is_refused: bool
    ack_delay_s: float
    recipient_count: int
    eligible_count: int
    median_delay_s: float
    completion_s: float
    slowest_recipient: str
    undelivered_count: int
    undelivered_recipients: str
    max_catch_up_delay_s: float
    slowest_catch_up_recipient: str
    intended_completion_s: float
    intended_slowest_recipient: str
    intended_undelivered_count: int


def _format_field(value: Any) -> Any:
    if isinstance(value, float):
        return "" if math.isnan(value) else round(float(value), 6)
    return escape_formula(value) if isinstance(value, str) else value


class DetailWriter:
    def __init__(self, run: Run, output_directory: Path) -> None:
        self._run = run
        self._directory = output_directory / DETAILS_DIRECTORY_NAME
        self._directory.mkdir(exist_ok=True)

    def _write_rows(self, name: str, header: Iterable[str], rows: Iterable[Iterable[Any]]) -> None:
        with open_replacement(self._directory / f"{name}.csv") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(header)
            writer.writerows(map(_format_field, row) for row in rows)

    def write_columns(self, name: str, columns: Mapping[str, Iterable[Any]]) -> None:
        self._write_rows(name, columns, zip(*columns.values(), strict=True))

    def write_violations(self, violations: Sequence[NamedViolation]) -> None:
        rows = ((time_us / SECOND_US, *fields) for time_us, *fields in violations)
        self._write_rows("violations", ("time_s", *NamedViolation._fields[1:]), rows)

    def write_nodes(self, columns: Mapping[str, Any], outcomes: Sequence[MessageOutcome]) -> None:
        pairs, node_count = EligiblePairs(outcomes), self._run.history.node_count
        columns = dict(columns)
        for role, nodes in (("sender", pairs.senders), ("recipient", pairs.readers)):
            for name in ("p99", "max"):
                columns[f"message_delay_as_{role}_{name}_s"] = (
                    pairs.delays.compute_group_percentiles(nodes, node_count, name)
                )
            undelivered_nodes = nodes[~pairs.is_delivered]
            columns[f"undelivered_as_{role}_count"] = np.bincount(
                undelivered_nodes, None, node_count
            )
        as_sender, as_recipient = np.zeros((2, node_count), np.int64)
        for outcome in outcomes:
            as_sender[outcome.message.sender] += (~outcome.is_delivered).sum()
            as_recipient[outcome.message.readers] += ~outcome.is_delivered
        columns["intended_undelivered_as_sender_count"] = as_sender
        columns["intended_undelivered_as_recipient_count"] = as_recipient
        kinds = [node.kind for node in self._run.history.scenario.nodes]
        self.write_columns("nodes", {"name": self._run.node_names, "kind": kinds, **columns})

    def write_messages(self, outcomes: Sequence[MessageOutcome]) -> None:
        self._write_rows("messages", _MessageRow._fields, map(self._build_message_row, outcomes))
        pairs = EligiblePairs(outcomes)
        starts_us = np.arange(0, self._run.history.duration_us + 1, DELAY_BIN_US)
        bins = pairs.sent_us // DELAY_BIN_US
        columns = {
            f"message_delay_{name}_s": pairs.delays.compute_group_percentiles(
                bins, len(starts_us), name
            )
            for name in DELAY_PERCENTILES
        }
        self.write_columns("delay_timeline", {"time_s": starts_us / SECOND_US, **columns})

    def _find_slowest(self, outcome: MessageOutcome, delays_s: Floats) -> tuple[float, str]:
        if np.isnan(delays_s).all():
            return math.nan, ""
        index = np.nanargmax(delays_s)
        return delays_s[index], self._run.node_names[outcome.message.readers[index]]

    def _build_message_row(self, outcome: MessageOutcome) -> _MessageRow:
        message, names = outcome.message, self._run.node_names
        eligible_delays_s = np.sort(outcome.delays_s[outcome.is_eligible])
        eligible_count = len(eligible_delays_s)
        undelivered = [
            names[r] for r in message.readers[outcome.is_eligible & ~outcome.is_delivered]
        ]
        return _MessageRow(
            message.sent_us / SECOND_US,
            names[message.sender],
            message.recipient,
            None if message.is_refused else message.session_id,
            None if message.is_refused else message.number,
            len(message.text.encode()),
            message.is_refused,
            outcome.ack_delay_s,
            len(message.readers),
            eligible_count,
            eligible_delays_s[(eligible_count - 1) // 2] if eligible_count else math.nan,
            *self._find_slowest(outcome, np.where(outcome.is_eligible, outcome.delays_s, math.nan)),
            len(undelivered),
            "; ".join(undelivered[:MAX_LISTED_READER_COUNT]),
            *self._find_slowest(outcome, outcome.catch_up_delays_s),
            *self._find_slowest(outcome, outcome.intended_delays_s),
            int((~outcome.is_delivered).sum()),
        )

    def write_unconverged(self, lags: Sequence[NamedLag]) -> None:
        self._write_rows("unconverged", NamedLag._fields, lags)
