"""Lost processes, lost machines and interruptions cost a sweep only time."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest

import cellmesh
from cellmesh.errors import InputError
from cellmesh.planning.cases import Case, Variant
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import ElevationFile
from cellmesh.simulation.scheduler import SimulationError
from cellmesh.sweep.checkpoints import RETENTION_S
from cellmesh.sweep.executor import open_executor
from cellmesh.sweep.tasks import Task
from tests.support.live_mesh import TIMEOUT_S, is_process_running, wait_until
from tests.support.sweeps import create_tasks, kill_own_process, list_attempts


def run_sweep(tasks, job_count=1, scheduler=None):
    with open_executor(job_count, scheduler) as executor:
        return sorted(result for _, result in executor.run_tasks(tasks))


def start_sweep(*arguments):
    threads = ThreadPoolExecutor(1)
    future = threads.submit(run_sweep, *arguments)
    threads.shutdown(wait=False)
    return future


def interrupt_sweep(tasks):
    """Interrupt it after its last result."""
    with pytest.raises(KeyboardInterrupt), open_executor(1) as executor:
        list(executor.run_tasks(tasks))
        raise KeyboardInterrupt


def wait_for_attempt(directory, number, attempt_index=0):
    return wait_until(lambda: list_attempts(directory, number)[attempt_index:])[0]


def test_task_of_a_killed_process_is_repeated(tmp_path):
    (tmp_path / "hold-2").touch()
    sweep = start_sweep(create_tasks(tmp_path, [1, 2, 3]), 2)
    os.kill(wait_for_attempt(tmp_path, 2)[0], signal.SIGKILL)
    wait_for_attempt(tmp_path, 2, 1)
    (tmp_path / "hold-2").unlink()
    assert sweep.result(TIMEOUT_S) == [1, 4, 9]


def test_task_of_a_stopped_process_is_repeated(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("cellmesh.sweep.processes.MAX_STOPPED_POLL_COUNT", 2)
    (tmp_path / "hold-1").touch()
    sweep = start_sweep(create_tasks(tmp_path, [1]))
    process_id, _ = wait_for_attempt(tmp_path, 1)
    os.kill(process_id, signal.SIGSTOP)
    wait_for_attempt(tmp_path, 1, 1)
    (tmp_path / "hold-1").unlink()
    assert sweep.result(TIMEOUT_S) == [1]
    assert "its process stayed stopped" in caplog.text
    assert not is_process_running(process_id)


def test_large_request_to_a_stopped_idle_process_is_repeated(monkeypatch):
    monkeypatch.setattr("cellmesh.sweep.processes.MAX_STOPPED_POLL_COUNT", 2)
    with open_executor(1) as executor:
        [(_, process_id)] = executor.run_tasks([Task(os.getpid, (), int, "cells", "process id")])
        os.kill(process_id, signal.SIGSTOP)
        [(_, size)] = executor.run_tasks([Task(len, (bytes(2**24),), int, "cells", "size")])
    assert size == 2**24


def test_task_that_kills_every_process_fails_the_sweep():
    with pytest.raises(SimulationError, match="of the task failed: its process was killed by SIGK"):
        run_sweep([Task(kill_own_process, (), int, "cells", "the task")])


def test_exception_fails_the_sweep_with_its_traceback(tmp_path):
    with pytest.raises(SimulationError, match=r"(?s)square x failed.*square_number.*TypeError"):
        run_sweep(create_tasks(tmp_path, ["x"]))


def test_only_an_interrupted_sweep_resumes(tmp_path, checkpoint_directory):
    interrupt_sweep(create_tasks(tmp_path, [1, 2]))
    for expected_counts in ([1, 1, 1], [2, 2, 2]):
        assert run_sweep(create_tasks(tmp_path, [1, 2, 3])) == [1, 4, 9]
        assert [len(list_attempts(tmp_path, number)) for number in (1, 2, 3)] == expected_counts
        assert not list(checkpoint_directory.iterdir())


def test_damaged_and_exchanged_results_are_computed_again(tmp_path, checkpoint_directory):
    tasks = create_tasks(tmp_path, [1, 2, 3])
    interrupt_sweep(tasks)
    first, second, third = checkpoint_directory.iterdir()
    first.write_bytes(second.read_bytes())
    second.write_bytes(second.read_bytes()[:-1] + b"\x07")
    third.write_bytes(b"")
    assert run_sweep(tasks) == [1, 4, 9]


def test_sweep_runs_without_a_writable_cache(tmp_path, caplog):
    (tmp_path / "cache").touch()
    assert run_sweep(create_tasks(tmp_path, [1, 2])) == [1, 4]
    assert caplog.text.count("will not resume") == 1


def test_results_of_other_sweeps_stay_until_they_expire(tmp_path, checkpoint_directory):
    interrupt_sweep(create_tasks(tmp_path, [1, 2]))
    old_path, new_path = checkpoint_directory.iterdir()
    os.utime(old_path, (0, old_path.stat().st_mtime - RETENTION_S - 1))
    run_sweep([])
    assert list(checkpoint_directory.iterdir()) == [new_path]


def test_key_covers_the_scenario_the_options_and_the_version():
    def compute_key(scenario, options=(), program_version="1", protocol="cells"):
        case = Case(scenario, Variant(protocol, options=dict(options)))
        return Task(print, (case,), int, protocol, "").compute_key(program_version)

    def replace_settings(**changes):
        return replace(crew, settings=replace(crew.settings, **changes))

    crew = load_scenario("crew")
    scenarios = [
        crew,
        crew.replace_seed(99),
        replace(crew, messages=crew.messages[1:]),
        replace(crew, nodes=(replace(crew.nodes[0], antenna_gain_dbi=1), *crew.nodes[1:])),
        replace_settings(radio=replace(crew.settings.radio, preamble_symbols=9)),
        replace_settings(terrain=ElevationFile("dem.tif", b"1")),
        replace_settings(terrain=ElevationFile("dem.tif", b"2")),
    ]
    keys = [*map(compute_key, scenarios), compute_key(crew, {"a": "1"}), compute_key(crew, (), "2")]
    assert len(set(keys)) == len(keys)
    other_copy = load_scenario("crew")
    assert other_copy.node_index_by_name  # A cached property is not content.
    assert compute_key(other_copy) == keys[0]
    assert compute_key(crew, protocol="own:Node") is None


def test_task_outlives_more_workers_than_dask_allows(tmp_path, cluster):
    (tmp_path / "hold-2").touch()
    sweep = start_sweep(create_tasks(tmp_path, [1, 2, 3]), None, cluster.address)
    for attempt_index in range(5):
        worker = cluster.start_worker()
        process_id, parent_id = wait_for_attempt(tmp_path, 2, attempt_index)
        assert parent_id == worker.pid
        worker.kill()
        wait_until(lambda process_id=process_id: not is_process_running(process_id))
    (tmp_path / "hold-2").unlink()
    cluster.start_worker()
    assert sweep.result(TIMEOUT_S) == [1, 4, 9]


def test_task_of_a_frozen_worker_is_repeated(tmp_path, cluster, monkeypatch, caplog):
    (tmp_path / "hold-1").touch()
    frozen_worker = cluster.start_worker()
    sweep = start_sweep(create_tasks(tmp_path, [1]), None, cluster.address)
    wait_for_attempt(tmp_path, 1)
    frozen_worker.send_signal(signal.SIGSTOP)
    with monkeypatch.context() as patch:  # Only the frozen worker meets the lower limit.
        patch.setattr("cellmesh.sweep.cluster.MAX_SILENT_POLL_COUNT", 2)
        wait_until(lambda: "the silent worker" in caplog.text)
    (tmp_path / "hold-1").unlink()
    cluster.start_worker()
    assert sweep.result(TIMEOUT_S) == [1]


def test_interruption_ends_the_runs_on_the_cluster(tmp_path, cluster):
    (tmp_path / "hold-1").touch()
    cluster.start_worker(thread_count=2)
    with pytest.raises(KeyboardInterrupt), open_executor(None, cluster.address) as executor:
        next(executor.run_tasks(create_tasks(tmp_path, [1, 2])))
        process_id, _ = wait_for_attempt(tmp_path, 1)
        raise KeyboardInterrupt
    wait_until(lambda: not is_process_running(process_id), timeout_s=60)


def test_sweep_of_a_lost_scheduler_fails_and_resumes_locally(tmp_path, cluster):
    (tmp_path / "hold-2").touch()
    cluster.start_worker()
    tasks = create_tasks(tmp_path, [1, 2])
    sweep = start_sweep(tasks, None, cluster.address)
    wait_for_attempt(tmp_path, 2)
    cluster.scheduler.kill()
    with pytest.raises(SimulationError, match=r"--scheduler \S+ was lost"):
        sweep.result(TIMEOUT_S)
    (tmp_path / "hold-2").unlink()
    assert run_sweep(tasks) == [1, 4]
    assert len(list_attempts(tmp_path, 1)) == 1


def test_worker_with_another_text_model_is_refused(tmp_path, cluster):
    package_directory = tmp_path / "other" / "cellmesh"
    shutil.copytree(Path(cellmesh.__file__).parent, package_directory)
    with next(package_directory.rglob("*.msgpack")).open("ab") as file:
        file.write(b"\0")
    cluster.start_worker(import_directory=package_directory.parent)
    with pytest.raises(InputError, match=r"a worker on \S+ runs cellmesh .* but this command runs"):
        run_sweep(create_tasks(tmp_path, [1]), None, cluster.address)
