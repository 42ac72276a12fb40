"""Loads what the checker wrote. An infinite figure is `inf`, and one without samples is NaN."""

import csv
import logging
import math
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from cellmesh.analysis.checker import SUMMARY_FILE_NAME, SUMMARY_FORMAT_VERSION, check_run
from cellmesh.analysis.details import DETAILS_DIRECTORY_NAME
from cellmesh.analysis.history.reading import load_manifest
from cellmesh.analysis.history.scenario_hashes import validate_scenario_files
from cellmesh.analysis.history.schema import (
    HISTORY_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    SCENARIO_DIRECTORY_NAME,
)
from cellmesh.analysis.verdicts import Outcome
from cellmesh.errors import InputError
from cellmesh.scenario.loading import load_written_scenario
from cellmesh.scenario.model import Scenario
from cellmesh.scenario.table import escape_formula

Row = TypeVar("Row")

logger = logging.getLogger(__name__)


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


class PromiseVerdict(Struct):
    outcome: Outcome
    evidence: str


class Summary(Struct):
    protocol: str
    promises_enforced: bool
    promises: dict[str, PromiseVerdict]
    intended_delivery_ratio: float
    intended_delivery_count: int
    completed_delivery_count: int
    intended_delay_s: Distribution
    cut_off_s: dict[str, float]
    removed_nodes: list[str]
    removed_message_count: int
    critical_repeater: dict[str, Any] | None
    message_delay_s: Distribution
    ack_delay_s: Distribution
    position_staleness_s: Distribution
    sent_message_count: int
    refused_message_count: int
    false_gone_count: int
    late_gone_count: int
    excluded_share: dict[str, float]
    airtime_share: dict[str, float]
    airtime_s: float
    frame_count: int
    history_sha256: str


class NodeRow(Struct):
    name: str
    duty_cycle: float
    cut_off_s: float
    intended_undelivered_as_recipient_count: int
    message_delay_as_recipient_max_s: float = math.nan
    position_staleness_as_owner_p95_s: float = math.nan
    position_staleness_as_reader_p95_s: float = math.nan


class MessageRow(Struct):
    sent_s: float
    sender: str
    recipient: str
    is_refused: bool
    recipient_count: int
    intended_undelivered_count: int
    intended_completion_s: float = math.nan
    intended_slowest_recipient: str = ""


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


def _has_current_columns(results_directory: Path) -> bool:
    """Version 2 gained the columns over all recipients after its first release."""
    path = results_directory / DETAILS_DIRECTORY_NAME / "messages.csv"
    with _convert_errors(path), path.open(encoding="utf-8-sig") as file:
        return "intended_completion_s" in file.readline()


def load_results(output_directory: Path, results_directory: Path | None = None) -> RunResults:
    """Results of an earlier format are recomputed from the history, and are left unchanged."""
    results_directory = results_directory or output_directory
    summary_path = results_directory / SUMMARY_FILE_NAME
    with _convert_errors(summary_path):
        fields = msgspec.json.decode(summary_path.read_bytes(), type=dict)
        if (version := fields.get("format_version")) not in range(1, SUMMARY_FORMAT_VERSION + 1):
            raise ValueError(f"format_version={version!r} is not 1 to {SUMMARY_FORMAT_VERSION}")
        is_current = version == SUMMARY_FORMAT_VERSION and _has_current_columns(results_directory)
        history_path = output_directory / HISTORY_DIRECTORY_NAME / MANIFEST_FILE_NAME
        if not is_current and version == SUMMARY_FORMAT_VERSION and not history_path.exists():
            logger.warning(
                "warning: the report omits the slowest messages: an earlier release wrote the "
                "results, and %s is missing",
                history_path,
            )
        elif not is_current:
            with tempfile.TemporaryDirectory(prefix="cellmesh-") as directory:
                check_run(output_directory, results_directory=Path(directory))
                return load_results(output_directory, Path(directory))
        summary = msgspec.convert(fields, Summary)
    if history_path.exists():
        validate_scenario_files(output_directory, load_manifest(output_directory))
    scenario = load_written_scenario(output_directory / SCENARIO_DIRECTORY_NAME)
    names = {escape_formula(node.name): node.name for node in scenario.nodes}
    names = {escaped: name for escaped, name in names.items() if escaped != name}

    def load_rows(table_name: str, row_type: type[Row]) -> list[Row]:
        path = results_directory / DETAILS_DIRECTORY_NAME / f"{table_name}.csv"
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
    with _convert_errors(results_directory / DETAILS_DIRECTORY_NAME / "nodes.csv"):
        if nodes.keys() != scenario.node_index_by_name.keys():
            raise ValueError("the names differ from those of the run's scenario")
    return RunResults(
        output_directory.resolve().name,
        scenario,
        summary,
        [nodes[node.name] for node in scenario.nodes],
        load_rows("messages", MessageRow) if is_current else [],
        load_rows("delay_timeline", DelayRow),
        load_rows("timeline", StalenessRow),
        load_rows("violations", ViolationRow),
    )
