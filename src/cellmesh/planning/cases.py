"""Runs many in-process simulations in parallel, and keeps only their summaries."""

import csv
import io
import json
import math
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, cast

from cellmesh.errors import InputError
from cellmesh.planning.routers import rank_repeaters
from cellmesh.scenario.model import Scenario
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup, prepare_nodes
from cellmesh.sweep.executor import Executor
from cellmesh.sweep.tasks import Task

DEFAULT_VARIANT_NAME = "default"


@dataclass(frozen=True)
class Variant:
    """A protocol with one setting of its options."""

    protocol: str
    name: str = DEFAULT_VARIANT_NAME
    options: Mapping[str, str] = field(default_factory=dict, hash=False)
    router_count: int | None = None  # Only so many repeaters route; see `rank_repeaters`.

    def resolve_options(self, scenario: Scenario) -> dict[str, str]:
        if self.router_count is None:
            return dict(self.options)
        row = io.StringIO()
        csv.writer(row, lineterminator="").writerow(rank_repeaters(scenario)[: self.router_count])
        return {**self.options, "routers": row.getvalue()}


class Case(NamedTuple):
    scenario: Scenario
    variant: Variant

    def describe(self) -> str:
        return (
            f"{self.variant.protocol} ({self.variant.name}) on {self.scenario.name}, "
            f"seed {self.scenario.settings.seed}"
        )


class CaseResult(NamedTuple):
    case: Case
    options: dict[str, str]  # With these, `cellmesh run` repeats the case.
    summary: dict[str, Any]
    exit_status: int  # That of `cellmesh run`.

    def get_percentile(self, key: str, percentile: str) -> float:
        """Return a figure of the summary: infinity for null, and NaN if it has no samples."""
        figures = self.summary[key]
        if not figures["sample_count"]:
            return math.nan
        return math.inf if figures[percentile] is None else float(figures[percentile])

    def get_message_ratio(self, key: str) -> float:
        has_samples = self.summary["message_delay_s"]["sample_count"]
        return float(self.summary[key]) if has_samples else math.nan

    @property
    def intended_delivery_ratio(self) -> float:
        """The share of all pairs of a message and a recipient that is delivered."""
        has_samples = self.summary["intended_delivery_count"]
        return float(self.summary["intended_delivery_ratio"]) if has_samples else math.nan

    @property
    def intended_on_time_ratio(self) -> float:
        """The share of the deliveries to all recipients that is made within 60 s."""
        has_samples = self.summary["intended_delay_s"]["sample_count"]
        return float(self.summary["intended_on_time_ratio"]) if has_samples else math.nan

    @property
    def connected_radio_share(self) -> float:
        return float(self.summary["connected_radio_share"])

    @property
    def on_time_ratio(self) -> float:
        """The share of messages between radios in contact that arrive within 60 s."""
        return self.get_message_ratio("message_on_time_ratio")

    @property
    def position_staleness_p95_s(self) -> float:
        return self.get_percentile("position_staleness_s", "p95")


class _RunOutcome(NamedTuple):
    options: dict[str, str]
    summary: dict[str, Any]
    exit_status: int


def validate_cases(cases: Iterable[Case]) -> None:
    """Raise the `InputError` of a case that its protocol refuses, before any case has run."""
    for case in cases:
        try:
            prepare_nodes(RunSetup(case.scenario, case.variant.protocol, case.variant.options))
        except InputError as error:
            raise InputError(f"{case.describe()}: {error}") from error


def run_cases(cases: Iterable[Case], executor: Executor) -> Iterator[CaseResult]:
    """Yield results as they complete. A case is taken from `cases` only when a job is free."""
    tasks = (
        Task(_run_case, (case,), _RunOutcome, case.variant.protocol, case.describe())
        for case in cases
    )
    for task, outcome in executor.run_tasks(tasks):
        yield CaseResult(cast(Case, task.arguments[0]), *outcome)


def write_results(path: Path, results: Iterable[CaseResult], **conclusions: object) -> None:
    """Write every case's options and summary as JSON."""
    cases = [
        {"variant": result.case.variant.name, "options": result.options, **result.summary}
        for result in results
    ]
    document = {"format_version": 1, **conclusions, "cases": cases}
    path.write_text(json.dumps(document, indent=2) + "\n")


def _run_case(case: Case) -> _RunOutcome:
    options = case.variant.resolve_options(case.scenario)
    with tempfile.TemporaryDirectory() as directory:
        setup = RunSetup(case.scenario, case.variant.protocol, options)
        result = run_scenario(setup, Path(directory))
    return _RunOutcome(options, result.summary, result.exit_status)
