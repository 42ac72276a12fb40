"""Loads what the checker wrote. An infinite figure is `inf`, and one without samples is NaN."""

import csv
import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from cellmesh.analysis.checker import SUMMARY_FILE_NAME, SUMMARY_FORMAT_VERSION
from cellmesh.analysis.details import DETAILS_DIRECTORY_NAME
from cellmesh.analysis.history.schema import SCENARIO_DIRECTORY_NAME
from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Scenario
from cellmesh.scenario.table import escape_formula

Row = TypeVar("Row")


class Distribution(Struct):
    """summary.json writes infinity as null."""

    sample_count: int
    p50: float | None
    p95: float | None = math.nan
    p99: float | None = math.nan
    max: float | None = math.nan

    def get_percentile(self, name: str) -> float:
        value: float | None = getattr(self, name) if self.sample_count else math.nan
        return math.inf if value is None else value


class Summary(Struct):
    protocol: str
    promises_enforced: bool
    message_delay_s: Distribution
    message_delivery_ratio: float
    ack_delay_s: Distribution
    position_staleness_s: Distribution
    telemetry_staleness_s: Distribution
    status_staleness_s: Distribution
    convergence_s: float | None
    safety_violation_counts: dict[str, int]
    false_gone_count: int
    late_gone_count: int
    gap_notice_count: int
    sent_message_count: int
    refused_message_count: int
    excluded_share: dict[str, float]
    airtime_share: dict[str, float]
    airtime_s: float
    frame_count: int
    history_sha256: str


class NodeRow(Struct):
    name: str
    duty_cycle: float
    undelivered_as_recipient_count: int
    message_delay_as_recipient_max_s: float = math.nan
    position_staleness_as_owner_p95_s: float = math.nan
    position_staleness_as_reader_p95_s: float = math.nan


class MessageRow(Struct):
    sent_s: float
    sender: str
    recipient: str
    is_refused: bool
    eligible_count: int
    undelivered_count: int
    completion_s: float = math.nan
    slowest_recipient: str = ""


class DelayRow(Struct):
    time_s: float
    message_delay_p50_s: float = math.nan
    message_delay_max_s: float = math.nan


class StalenessRow(Struct):
    time_s: float
    position_staleness_p50_s: float = math.nan
    position_staleness_p95_s: float = math.nan


class ViolationRow(Struct):
    time_s: float
    kind: str
    node: str
    owner: str
    detail: str = ""


@dataclass(frozen=True, slots=True)
class RunResults:
    name: str
    scenario: Scenario
    summary: Summary
    nodes: list[NodeRow]  # In the order of `scenario.nodes`.
    messages: list[MessageRow]
    delays: list[DelayRow]
    staleness: list[StalenessRow]
    violations: list[ViolationRow]


@contextmanager
def _convert_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, csv.Error, msgspec.DecodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise InputError(
            f"{path}: {cause}; expected the output directory of a finished run, "
            "whose results `cellmesh check` can rebuild"
        ) from error


def _load_summary(path: Path) -> Summary:
    with _convert_errors(path):
        fields = msgspec.json.decode(path.read_bytes(), type=dict)
        if (version := fields.get("format_version")) != SUMMARY_FORMAT_VERSION:
            raise ValueError(f"format_version={version!r} is not {SUMMARY_FORMAT_VERSION}")
        return msgspec.convert(fields, Summary)


def load_results(output_directory: Path) -> RunResults:
    summary = _load_summary(output_directory / SUMMARY_FILE_NAME)
    scenario = load_scenario(output_directory / SCENARIO_DIRECTORY_NAME)
    names = {escape_formula(node.name): node.name for node in scenario.nodes}
    names = {escaped: name for escaped, name in names.items() if escaped != name}

    def load_rows(table_name: str, row_type: type[Row]) -> list[Row]:
        path = output_directory / DETAILS_DIRECTORY_NAME / f"{table_name}.csv"
        with _convert_errors(path), path.open(encoding="utf-8-sig", newline="") as file:
            return [
                msgspec.convert(
                    {key: names.get(text, text) for key, text in row.items() if key and text},
                    row_type,
                    strict=False,
                )
                for row in csv.DictReader(file)
            ]

    nodes = {row.name: row for row in load_rows("nodes", NodeRow)}
    with _convert_errors(output_directory / DETAILS_DIRECTORY_NAME / "nodes.csv"):
        if nodes.keys() != scenario.node_index_by_name.keys():
            raise ValueError("the names differ from those of the run's scenario")
    return RunResults(
        output_directory.resolve().name,
        scenario,
        summary,
        [nodes[node.name] for node in scenario.nodes],
        load_rows("messages", MessageRow),
        load_rows("delay_timeline", DelayRow),
        load_rows("timeline", StalenessRow),
        load_rows("violations", ViolationRow),
    )
