"""Runs a whole scenario in virtual time, and checks its history."""

import contextlib
import gc
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

from cellmesh.analysis.history.recorder import ChannelRecorder, NodeRecorder, create_part_sink
from cellmesh.analysis.parallel import WorkerExitError
from cellmesh.node.protocols import get_protocol_entry
from cellmesh.protocol.interface import NodeFactory
from cellmesh.protocol.provisioning import Provisioning
from cellmesh.scenario.model import to_microseconds
from cellmesh.simulation.forking import raise_open_file_limit
from cellmesh.simulation.interrupts import defer_interrupts
from cellmesh.simulation.object_pool import ObjectPool
from cellmesh.simulation.output import prepare_output_directory
from cellmesh.simulation.process_pool import DEFAULT_NODE_TIMEOUT_S, ProcessPool
from cellmesh.simulation.remote import DistributedPool, RemoteHost
from cellmesh.simulation.scheduler import NodePool, Scheduler, SimulationError
from cellmesh.simulation.setup import RunSetup, label_setup, prepare_nodes
from cellmesh.simulation.transport import Connection
from cellmesh.simulation.worker import NodeWorker, WorkerSettings
from cellmesh.storage.simulated import SimulatedStore

if TYPE_CHECKING:
    from cellmesh.analysis.checker import CheckResult

PROGRESS_INTERVAL_US = 10_000_000
ABORT_TIMEOUT_S = 10.0  # For each machine's nodes to write their history after a failure.
# Nodes hold millions of objects and make cyclic garbage only when they stop. At the default
# thresholds, collections take a fifth of an in-process run (journal/simulator-speed.md).
GARBAGE_COLLECTION_THRESHOLDS = (100_000, 10, 5)


@dataclass(frozen=True, slots=True)
class ProcessMode:
    """A process for each node. This machine and each connected host run equal shares."""

    node_timeout_s: float = DEFAULT_NODE_TIMEOUT_S
    connect_hosts: Callable[[], Sequence[Connection]] = tuple


def run_scenario(
    setup: RunSetup,
    output_directory: Path,
    *,
    process_mode: ProcessMode | None = None,
    node_factory: NodeFactory | None = None,
    job_count: int = 1,
    report_progress: Callable[[Scheduler], None] | None = None,
    started_at: float | None = None,
) -> "CheckResult":
    """Simulate, in this process unless `process_mode` is given, and check with `job_count` cores.

    `output_directory` must be new or empty. `node_factory` replaces the protocol's on this
    machine. `started_at` is the `time.monotonic()` from which wall time counts. After
    `SimulationError`, `OSError` or `KeyboardInterrupt`, the history is readable, and is marked
    incomplete if the simulation did not end. A note on the exception says what was kept.
    """
    started_at = time.monotonic() if started_at is None else started_at
    setup = label_setup(setup, node_factory)
    settings, provisionings = prepare_nodes(setup, node_factory)
    if process_mode is not None:
        raise_open_file_limit(len(provisionings))
    prepare_output_directory(output_directory, setup.scenario)
    recorder = ChannelRecorder(create_part_sink(output_directory, None))
    node_process_count = 0 if process_mode is None else len(provisionings)
    scheduler = None
    pool_context = (
        _open_object_pool(settings, provisionings, output_directory)
        if process_mode is None
        else _open_process_pool(setup, settings, provisionings, output_directory, process_mode)
    )
    try:
        with _reduce_garbage_collection(), pool_context as pool:
            scheduler = Scheduler(setup.scenario, pool, recorder)
            play_to_end(setup, scheduler, report_progress)
    except (SimulationError, OSError, KeyboardInterrupt) as error:
        end_us = scheduler.now_us if scheduler else 0
        try:
            with defer_interrupts():
                write_history(setup, output_directory, recorder, end_us, node_process_count, False)
        except OSError as conversion_error:
            error.add_note(f"The partial history could not be written: {conversion_error}")
            raise error from error.__cause__
        except KeyboardInterrupt:
            pass  # The run is already ending, and `error` is the cause.
        error.add_note(
            f"The run stopped after {end_us / 1e6:.0f} simulated seconds and has no summary; "
            f"the partial history is in {output_directory}"
        )
        raise
    note = f"The history in {output_directory} could not be written, and the run has no summary"
    try:
        with defer_interrupts():
            end_us = scheduler.now_us
            del scheduler, pool, pool_context
            gc.collect()  # The checker reuses the nodes' memory.
            write_history(
                setup, output_directory, recorder, end_us, node_process_count, True, job_count
            )
            note = f"The history is complete; `cellmesh check {output_directory}` gives its summary"
        # Arrow starts threads, so its import follows the forks.
        from cellmesh.analysis.checker import check_run

        return check_run(output_directory, job_count=job_count, started_at=started_at)
    except (WorkerExitError, OSError, KeyboardInterrupt) as error:
        error.add_note(note)
        raise


def play_to_end(
    setup: RunSetup,
    scheduler: Scheduler,
    report_progress: Callable[[Scheduler], None] | None = None,
) -> None:
    end_us = to_microseconds(setup.scenario.settings.end_s)
    while True:
        if report_progress is not None:
            report_progress(scheduler)
        if scheduler.now_us >= end_us:
            break
        scheduler.advance(min(end_us, scheduler.now_us + PROGRESS_INTERVAL_US))
    scheduler.synchronize(range(len(setup.scenario.nodes)))
    scheduler.record_unfinished_frames()


def write_history(
    setup: RunSetup,
    output_directory: Path,
    recorder: ChannelRecorder,
    end_us: int,
    node_process_count: int,
    is_complete: bool,
    job_count: int = 1,
) -> None:
    from cellmesh.analysis.history.finalize import finalize_history

    try:
        recorder.flush()
    except OSError:
        if is_complete:  # A partial history is still useful without the last frames.
            raise
    finalize = partial(
        finalize_history,
        output_directory,
        scenario_name=setup.scenario.name,
        protocol=setup.protocol,
        end_us=end_us,
        node_process_count=node_process_count,
        promises_enforced=get_protocol_entry(setup.protocol).makes_promises,
        is_complete=is_complete,
        removed_nodes=setup.scenario.removed_nodes,
        removed_message_count=setup.scenario.removed_message_count,
    )
    try:
        finalize(job_count=job_count)
    except WorkerExitError:  # The parts are intact, and one process needs the least memory.
        finalize(job_count=1)


@contextlib.contextmanager
def _reduce_garbage_collection() -> Iterator[None]:
    previous_thresholds = gc.get_threshold()
    gc.set_threshold(*GARBAGE_COLLECTION_THRESHOLDS)
    try:
        yield
    finally:
        gc.set_threshold(*previous_thresholds)


def _open_object_pool(
    settings: WorkerSettings, provisionings: Sequence[Provisioning], output_directory: Path
) -> contextlib.AbstractContextManager[NodePool]:
    workers = [
        NodeWorker(
            settings,
            provisioning,
            SimulatedStore(),
            NodeRecorder(create_part_sink(output_directory, node)),
        )
        for node, provisioning in enumerate(provisionings)
    ]
    return contextlib.closing(ObjectPool(workers))


@contextlib.contextmanager
def _open_process_pool(
    setup: RunSetup,
    settings: WorkerSettings,
    provisionings: Sequence[Provisioning],
    output_directory: Path,
    mode: ProcessMode,
) -> Iterator[NodePool]:
    with contextlib.ExitStack() as stack:
        connections = mode.connect_hosts()
        machine_count = len(connections) + 1
        hosts = []
        for index, connection in enumerate(connections, start=1):
            nodes = list(range(index, len(provisionings), machine_count))
            hosts.append(
                RemoteHost(connection, setup, nodes, output_directory, mode.node_timeout_s)
            )
            stack.push(partial(_close_nodes, hosts[-1]))
        local_pool = ProcessPool(
            settings, provisionings[::machine_count], output_directory, mode.node_timeout_s
        )
        stack.push(partial(_close_nodes, local_pool))
        if not hosts:
            local_pool.enable_core_assignment()
        for host in hosts:
            host.receive_reports()
        yield DistributedPool(local_pool, hosts) if hosts else local_pool


def _close_nodes(
    nodes: ProcessPool | RemoteHost, _type: object, error: BaseException | None, _traceback: object
) -> None:
    if error is None:
        nodes.close()
        return
    with contextlib.suppress(SimulationError):  # `error` is the cause; later ones follow from it.
        nodes.close(ABORT_TIMEOUT_S)
