"""Runs one case and judges it."""

import heapq
import tempfile
import traceback
from dataclasses import replace
from pathlib import Path

from cellmesh.analysis.checker import CheckResult
from cellmesh.analysis.history.reading import History
from cellmesh.analysis.truth.run import Run
from cellmesh.protocol.interface import NodeFactory
from cellmesh.scenario.model import Action, to_microseconds
from cellmesh.simulation.provisioning import create_rng
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak.calls import check_calls, read_calls
from cellmesh.soak.case import ALL_SCRIPTS, SoakCase
from cellmesh.soak.context import FaultContext
from cellmesh.soak.convergence import check_convergence
from cellmesh.soak.findings import Finding
from cellmesh.soak.fire_day import check_confirmations
from cellmesh.soak.injection_check import check_injected_frames
from cellmesh.soak.roster_changes import check_roster_convergence

LATE_PARTITION_DELAY_S = 100  # From the end of the faults.
EXTENSION_S = 1500  # More quiet after the end of a case, in which a stall reaches its limit.
FINAL_READ_LEAD_S = 10  # Each read before the end may wait for a disk sync.
TRACE_FILE_NAME = "faults.log"
ERROR_FILE_NAME = "error.log"


def play_faults(case: SoakCase, context: FaultContext) -> None:
    """Interleave the scripts in time order. Those unfinished at `fault_end_s` are abandoned."""
    simulation = context.simulation
    scripts = {
        fault: ALL_SCRIPTS[fault.name](context, create_rng(case.seed, "fault", fault.number))
        for fault in case.faults
    }
    steps = sorted((to_microseconds(fault.start_s), fault) for fault in case.faults)
    end_us = to_microseconds(case.fault_end_s)
    while steps and steps[0][0] < end_us:
        time_us, fault = heapq.heappop(steps)
        simulation.advance_to(time_us)
        context.step_label = f"{fault.number}:{fault.name}"
        delay_s = next(scripts[fault], None)
        if delay_s is not None:
            heapq.heappush(steps, (simulation.now_us + to_microseconds(max(0, delay_s)), fault))
    simulation.advance_to(end_us)


def play_recovery(case: SoakCase, context: FaultContext) -> None:
    context.step_label = "recovery"
    context.end_faults()
    if case.is_recovery_quiet:
        context.apply_action(Action.QUIET)
    if case.late_partition:
        context.simulation.advance(LATE_PARTITION_DELAY_S)
        context.apply_action(Action.PARTITION, *case.late_partition)
        context.simulation.advance_to(to_microseconds(case.scenario.settings.duration_s))
        context.apply_action(Action.HEAL)


def describe_exception(error: BaseException) -> Finding:
    while error.__cause__ is not None:
        error = error.__cause__
    frame = traceback.extract_tb(error.__traceback__)[-1]
    return Finding(
        f"{type(error).__name__} in {frame.name}",
        f"{Path(frame.filename).name}:{frame.lineno}: {error}",
    )


def play_case(
    case: SoakCase, context: FaultContext, output_directory: Path, extension_s: float = 0
) -> CheckResult:
    """Return the checker's result, without the violations that an undetectable replay explains."""
    play_faults(case, context)
    play_recovery(case, context)
    end_s = case.scenario.settings.end_s + extension_s
    context.simulation.advance_to(to_microseconds(end_s - FINAL_READ_LEAD_S))
    call_states = read_calls(context)
    context.simulation.advance_to(to_microseconds(end_s))
    result = context.simulation.finish()
    if not (context.has_injected_frames or call_states):
        return result
    run = Run(History(output_directory))
    context.findings += check_calls(context, call_states, run)
    injections = check_injected_frames(run)
    context.findings += injections.findings
    violations = [each for each in result.violations if not injections.is_replay_effect(each)]
    return replace(result, violations=violations)


def run_case(
    case: SoakCase, output_directory: Path, node_factory: NodeFactory | None = None
) -> list[Finding]:
    """Return the failed checks. The history and the trace of faults stay in `output_directory`."""

    def create_context(directory: Path) -> FaultContext:
        simulation = Simulation(RunSetup(case.scenario, case.protocol), directory, node_factory)
        return FaultContext(simulation, case.fault_end_s)

    context = create_context(output_directory)
    findings = context.findings
    try:
        result = play_case(case, context, output_directory)
        violations = result.violations
        if result.undelivered_messages:  # Only a longer run can tell a stall from a delay.
            with tempfile.TemporaryDirectory(prefix="cellmesh-soak-") as name:
                extended = play_case(case, create_context(Path(name)), Path(name), EXTENSION_S)
            end_us = to_microseconds(case.scenario.settings.end_s)
            violations = violations + [
                each for each in extended.violations if each.time_us > end_us
            ]
        findings += (
            Finding(each.kind, str(each))
            for each in dict.fromkeys(
                (*violations, *result.stuck_copies, *result.undelivered_messages)
            )
        )
        radio = context.simulation.provisionings[0].network.radio
        findings += check_convergence(result, radio, output_directory)
        if any(message.flags for message in case.scenario.messages):
            findings += check_confirmations(Run(History(output_directory)))
        if context.has_roster_changes:
            findings += check_roster_convergence(Run(History(output_directory)))
    except Exception as error:
        findings.append(describe_exception(error))
        (output_directory / ERROR_FILE_NAME).write_text(traceback.format_exc(), encoding="utf-8")
    (output_directory / TRACE_FILE_NAME).write_text("\n".join(context.trace) + "\n", "utf-8")
    return findings
