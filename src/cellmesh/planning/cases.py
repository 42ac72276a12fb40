"""Runs many in-process simulations in parallel, and keeps only their summaries."""

import csv
import io
import json
import math
import multiprocessing
import multiprocessing.connection
import shutil
import tempfile
from collections.abc import Generator, Iterable, Mapping
from dataclasses import dataclass, field
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

from cellmesh.errors import InputError
from cellmesh.planning.routers import rank_repeaters
from cellmesh.scenario.model import Scenario
from cellmesh.simulation.forking import fork_process, kill_processes, raise_open_file_limit
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.simulation.setup import RunSetup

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
    def on_time_ratio(self) -> float:
        """The share of messages that arrive within 60 s."""
        return self.get_message_ratio("message_on_time_ratio")

    @property
    def position_staleness_p95_s(self) -> float:
        return self.get_percentile("position_staleness_s", "p95")


def run_cases(cases: Iterable[Case], job_count: int) -> Generator[CaseResult, None, None]:
    """Yield results as they complete. A case is taken from `cases` only when a job is free.

    Each case has its own process, which ends when the generator is closed. A case that fails
    raises `SimulationError`.
    """
    raise_open_file_limit(job_count)
    running: dict[Any, tuple[Case, int]] = {}  # By result connection, with the process id.
    with tempfile.TemporaryDirectory(prefix="cellmesh-") as temporary_directory:
        try:
            for index, case in enumerate(cases):
                receiver, sender = multiprocessing.Pipe(duplex=False)
                run = partial(_run_case, case, Path(temporary_directory, str(index)), sender)
                with sender:
                    running[receiver] = case, fork_process(run, [sender.fileno()])
                if len(running) == job_count:
                    yield _wait_for_result(running)
            while running:
                yield _wait_for_result(running)
        finally:
            kill_processes(process_id for _, process_id in running.values())


def write_results(path: Path, results: Iterable[CaseResult], **conclusions: object) -> None:
    """Write every case's options and summary as JSON."""
    cases = [
        {"variant": result.case.variant.name, "options": result.options, **result.summary}
        for result in results
    ]
    document = {"format_version": 1, **conclusions, "cases": cases}
    path.write_text(json.dumps(document, indent=2) + "\n")


def _run_case(case: Case, output_directory: Path, sender: Connection) -> None:
    options = case.variant.resolve_options(case.scenario)
    setup = RunSetup(case.scenario, case.variant.protocol, options)
    try:
        result = run_scenario(setup, output_directory)
    except InputError as error:
        sender.send(InputError(f"{case.describe()}: {error}"))
        return
    shutil.rmtree(output_directory)
    sender.send((options, result.summary, result.exit_status))


def _wait_for_result(running: dict[Any, tuple[Case, int]]) -> CaseResult:
    receiver: Any = multiprocessing.connection.wait(running)[0]
    case, process_id = running.pop(receiver)
    try:
        if isinstance(result := receiver.recv(), InputError):
            raise result
        return CaseResult(case, *result)
    except EOFError:
        raise SimulationError(f"the run of {case.describe()} failed") from None
    finally:
        receiver.close()
        kill_processes([process_id])
