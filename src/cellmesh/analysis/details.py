"""The CSV tables in details/, for diagnosis and for the report. docs/metrics.md lists them."""

import csv
import math
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from cellmesh.analysis.intervals import SECOND_US, Floats
from cellmesh.analysis.metrics.convergence import PeriodResult
from cellmesh.analysis.metrics.delays import DELAY_PERCENTILES, MessageOutcome, collect_delays
from cellmesh.analysis.truth.run import Run
from cellmesh.scenario.table import escape_formula

DETAILS_DIRECTORY_NAME = "details"
DELAY_BIN_US = 60 * SECOND_US
MAX_LISTED_READER_COUNT = 20


class NamedViolation(NamedTuple):
    time_s: float
    kind: str
    node: str
    owner: str
    detail: str

    def __str__(self) -> str:
        return f"{self.time_s:.3f} s {self.kind} at {self.node}, owner {self.owner}: {self.detail}"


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
        with (self._directory / f"{name}.csv").open("w", encoding="utf-8", newline="") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(header)
            writer.writerows(map(_format_field, row) for row in rows)

    def write_columns(self, name: str, columns: Mapping[str, Iterable[Any]]) -> None:
        self._write_rows(name, columns, zip(*columns.values(), strict=True))

    def write_violations(self, violations: Sequence[NamedViolation]) -> None:
        self._write_rows("violations", NamedViolation._fields, violations)

    def write_nodes(self, columns: Mapping[str, Floats]) -> None:
        kinds = [node.kind for node in self._run.history.scenario.nodes]
        self.write_columns("nodes", {"name": self._run.node_names, "kind": kinds, **columns})

    def write_messages(self, outcomes: Sequence[MessageOutcome]) -> None:
        self._write_rows("messages", _MessageRow._fields, map(self._build_message_row, outcomes))
        delays, sent_us = collect_delays(outcomes)
        starts_us = np.arange(0, self._run.history.duration_us + 1, DELAY_BIN_US)
        bins = sent_us // DELAY_BIN_US
        columns = {
            f"message_delay_{name}_s": delays.compute_group_percentiles(bins, len(starts_us), name)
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
            names[reader]
            for reader in message.readers[outcome.is_eligible].tolist()
            if reader not in message.delivered_us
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
        )

    def write_unconverged(self, periods: Sequence[PeriodResult]) -> None:
        names, describe_rank = self._run.node_names, self._run.versions.describe_rank
        self._write_rows(
            "unconverged",
            ("period_start_s", "lag_s", "reader", "owner", "expected", "shown"),
            (
                (
                    period.start_us / SECOND_US,
                    (lag.end_us - period.start_us) / SECOND_US
                    if lag.end_us < period.end_us
                    else math.inf,
                    names[lag.reader],
                    names[lag.owner],
                    lag.message_description or describe_rank(lag.expected_rank),
                    "" if lag.message_description else describe_rank(lag.shown_rank),
                )
                for period in periods
                for lag in period.last_lags
            ),
        )
