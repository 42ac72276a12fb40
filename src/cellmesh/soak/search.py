"""Runs many seeds in parallel, and reduces a failure to the faults that it needs."""

import signal
import tempfile
import time
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from types import FrameType

from cellmesh.node.protocols import DEFAULT_PROTOCOL
from cellmesh.soak.case import SoakCase, add_fire_day, add_roster_changes, add_season, create_case
from cellmesh.soak.execution import run_case
from cellmesh.soak.findings import Finding
from cellmesh.sweep.executor import Executor
from cellmesh.sweep.tasks import Task

CASE_CPU_TIMEOUT_S = 600  # Turns an endless loop into a finding.


@dataclass(frozen=True, slots=True)
class CaseKey:
    """The arguments that reproduce a case."""

    seed: int
    protocol: str | None = None  # None: the seed's own.
    fault_numbers: tuple[int, ...] | None = None  # None: all.
    is_fire_day: bool = False
    has_roster_changes: bool = False
    is_season: bool = False

    def create_case(self) -> SoakCase:
        case = create_case(self.seed)
        if self.is_fire_day:
            case = add_fire_day(case)
        if self.has_roster_changes:
            case = add_roster_changes(case)
        if self.is_season:
            case = add_season(case)
        numbers = self.fault_numbers
        faults = (fault for fault in case.faults if numbers is None or fault.number in numbers)
        return replace(case, protocol=self.protocol or case.protocol, faults=tuple(faults))

    def format_replay_command(self) -> str:
        command = f"cellmesh soak --seed {self.seed}" + " --fire-day" * self.is_fire_day
        command += " --roster" * self.has_roster_changes + " --season" * self.is_season
        if self.protocol is not None:
            command += f" --protocol {self.protocol}"
        if self.fault_numbers is not None:
            command += f" --faults {','.join(map(str, self.fault_numbers)) or 'none'}"
        return command


@dataclass(frozen=True, slots=True)
class CaseOutcome:
    key: CaseKey
    description: str
    findings: list[Finding]
    cpu_time_s: float


def raise_timeout(signal_number: int, frame: FrameType | None) -> None:
    raise TimeoutError(f"the case used more than {CASE_CPU_TIMEOUT_S} s of CPU time")


def evaluate_case(key: CaseKey, output_directory: Path | None = None) -> CaseOutcome:
    """Run a case on the main thread. Without `output_directory`, its files are discarded."""
    started_s = time.process_time()
    case = key.create_case()
    previous_handler = signal.signal(signal.SIGVTALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, CASE_CPU_TIMEOUT_S)
    try:
        with tempfile.TemporaryDirectory(prefix="cellmesh-soak-") as temporary_directory:
            findings = run_case(case, output_directory or Path(temporary_directory))
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, previous_handler)
    description = (
        f"{case.protocol}, {case.scenario.name}, {len(case.scenario.nodes)} nodes, "
        f"{case.scenario.settings.end_s:g} s, faults: "
        + (", ".join(sorted({fault.name for fault in case.faults})) or "none")
    )
    return CaseOutcome(key, description, findings, time.process_time() - started_s)


def reduce_failure(outcome: CaseOutcome) -> CaseOutcome:
    """Remove groups of faults, then single ones, while the first kind of finding remains."""
    kind = outcome.findings[0].kind
    numbers = [fault.number for fault in outcome.key.create_case().faults]
    group_size = len(numbers)
    while group_size:
        for group in [numbers[i : i + group_size] for i in range(0, len(numbers), group_size)]:
            kept_numbers = [number for number in numbers if number not in group]
            candidate = evaluate_case(replace(outcome.key, fault_numbers=tuple(kept_numbers)))
            if any(finding.kind == kind for finding in candidate.findings):
                numbers, outcome = kept_numbers, candidate
        group_size = min(group_size // 2, len(numbers))
    return outcome


def evaluate_and_reduce(key: CaseKey, should_reduce: bool) -> CaseOutcome:
    outcome = evaluate_case(key)
    return reduce_failure(outcome) if should_reduce and outcome.findings else outcome


def search_cases(
    keys: Iterable[CaseKey], executor: Executor, should_reduce: bool = False
) -> Iterator[CaseOutcome]:
    """Yield outcomes in the order of `keys`, which must differ from each other."""
    submitted_keys: deque[CaseKey] = deque()
    outcomes: dict[object, CaseOutcome] = {}  # By submitted key.

    def create_task(key: CaseKey) -> Task[CaseOutcome]:
        submitted_keys.append(key)
        protocol = key.protocol or DEFAULT_PROTOCOL
        arguments = (key, should_reduce)
        return Task(evaluate_and_reduce, arguments, CaseOutcome, protocol, f"seed {key.seed}")

    for task, outcome in executor.run_tasks(map(create_task, keys)):
        outcomes[task.arguments[0]] = outcome
        while submitted_keys and submitted_keys[0] in outcomes:
            yield outcomes.pop(submitted_keys.popleft())
