"""`cellmesh run` and `cellmesh host` as real processes."""

import contextlib
import json
import os
import resource
import signal
import subprocess
import sys
import time
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from cellmesh.scenario.model import Message
from cellmesh.scenario.writing import write_scenario
from tests.support.probe_node import create_line_scenario

LINE_NODE_COUNT = 6
TIMEOUT_S = 120
RUN = ("run", "line", "--protocol", "flood")
LONG_RUN = (*RUN, "--duration", "600000", "--output", "result")

needs_proc = pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")


@pytest.fixture
def start_command(tmp_path):
    messages = [Message(70, 0, "#all", "hello")]
    write_scenario(create_line_scenario(LINE_NODE_COUNT, messages=messages), tmp_path / "line")
    processes = []

    def start(*arguments, token="0123456789abcdef", **options):
        processes.append(
            subprocess.Popen(
                [sys.executable, "-m", "cellmesh", *arguments],
                cwd=tmp_path,
                env={**os.environ, "CELLMESH_TOKEN": token, "TMPDIR": str(tmp_path)},
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                start_new_session=True,
                **options,
            )
        )
        return processes[-1]

    yield start
    for process in processes:
        process.kill()
        process.communicate()


def finish_command(process, expected_status):
    output = process.communicate(timeout=TIMEOUT_S)[0]
    assert process.returncode == expected_status, output
    assert "Traceback" not in output
    return output


def wait_until(condition):
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.02)


def list_children(process):
    paths = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(word) for path in paths for word in path.read_text().split()]


def is_running(process_id):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2][0] != "Z"
    return False


def wait_for_history(tmp_path):
    wait_until((tmp_path / "result/history/parts/channel").exists)


def read_summary(directory):
    return json.loads((directory / "summary.json").read_text())


def assert_partial_history(directory):
    assert not (directory / "summary.json").exists()
    assert json.loads((directory / "history/manifest.json").read_text())["is_complete"] is False
    assert pq.read_table(directory / "history/frames.parquet").num_rows > 0
    assert pq.read_table(directory / "history/events.parquet").num_rows > 0


def start_distributed_run(start_command, *arguments):
    launcher = start_command(*arguments, "--listen", "127.0.0.1:0", "--hosts", "2")
    address = next(line for line in launcher.stdout if "127.0.0.1:" in line).split()[-1]
    return launcher, address


def test_all_modes_give_one_history_and_no_output_is_overwritten(start_command, tmp_path):
    assert "out/line" in finish_command(start_command(*RUN), 0)
    finish_command(start_command(*RUN, "--in-process"), 0)
    launcher, address = start_distributed_run(start_command, *RUN)
    assert "tokens differ" in finish_command(start_command("host", address, token="x" * 16), 2)
    hosts = [start_command("host", address) for _ in range(2)]
    finish_command(launcher, 0)
    for host in hosts:
        assert "hosted 2 nodes" in finish_command(host, 0)

    summaries = [read_summary(tmp_path / "out" / name) for name in ("line", "line-2", "line-3")]
    assert [summary["node_process_count"] for summary in summaries] == [
        LINE_NODE_COUNT,
        0,
        LINE_NODE_COUNT,
    ]
    assert len({summary["history_sha256"] for summary in summaries}) == 1
    assert len(list(tmp_path.glob("out/line/nodes/*/store.sqlite3"))) == LINE_NODE_COUNT
    assert "not empty" in finish_command(start_command(*RUN, "--output", "out/line"), 2)
    assert read_summary(tmp_path / "out/line") == summaries[0]


def test_seed_without_and_duration_change_the_scenario(start_command, tmp_path):
    arguments = ("--in-process", "--seed", "9", "--without", "n1,n2", "--duration", "90")
    finish_command(start_command(*RUN, *arguments), 0)
    summary = read_summary(tmp_path / "out/line")
    assert (summary["node_count"], summary["simulated_time_s"]) == (LINE_NODE_COUNT - 2, 390)
    assert "seed = 9" in (tmp_path / "out/line/scenario/scenario.toml").read_text()


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (("--option", "speed=1"), "speed"),
        (("--without", "n99"), "n99"),
        (("--duration", "nan"), "--duration"),
        (("--hosts", "1"), "--listen"),
    ],
)
def test_bad_input_exits_with_2_and_leaves_no_output(start_command, tmp_path, arguments, expected):
    assert expected in finish_command(start_command(*RUN, *arguments), 2)
    assert list(tmp_path.glob("out/*")) == []


def test_open_file_limit_is_raised_or_explained(start_command):
    def limit_files(hard_limit):
        return lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (12, hard_limit))

    finish_command(start_command(*RUN, preexec_fn=limit_files(256)), 0)
    output = finish_command(start_command(*RUN, "--output", "b", preexec_fn=limit_files(20)), 2)
    assert "ulimit" in output
    finish_command(start_command(*RUN, "--output", "b", "--in-process"), 0)


@needs_proc
def test_ctrl_c_leaves_no_process_and_a_partial_history(start_command, tmp_path):
    launcher = start_command(*LONG_RUN)
    wait_for_history(tmp_path)
    node_ids = list_children(launcher)
    assert len(node_ids) == LINE_NODE_COUNT
    os.killpg(launcher.pid, signal.SIGINT)
    assert "partial history" in finish_command(launcher, 130)
    assert not any(map(is_running, node_ids))
    assert_partial_history(tmp_path / "result")


@needs_proc
def test_killed_launcher_leaves_no_process_even_a_stopped_one(start_command, tmp_path):
    launcher = start_command(*LONG_RUN)
    wait_for_history(tmp_path)
    node_ids = list_children(launcher)
    os.kill(node_ids[0], signal.SIGSTOP)
    launcher.kill()
    wait_until(lambda: not any(map(is_running, node_ids)))


@needs_proc
@pytest.mark.parametrize(
    ("signal_number", "expected"),
    [(signal.SIGKILL, "was killed by SIGKILL"), (signal.SIGSTOP, "did not answer")],
)
def test_lost_or_hung_node_ends_the_run(start_command, tmp_path, signal_number, expected):
    launcher = start_command(*LONG_RUN, "--node-timeout", "5")
    wait_for_history(tmp_path)
    node_ids = list_children(launcher)
    os.kill(node_ids[2], signal_number)
    assert f"node 'n2' (process {node_ids[2]}) {expected}" in finish_command(launcher, 3)
    assert not any(map(is_running, node_ids))
    assert_partial_history(tmp_path / "result")


@needs_proc
@pytest.mark.parametrize(("victim", "expected"), [("host", "was lost"), ("node", "SIGKILL")])
def test_lost_host_or_remote_node_ends_the_run(start_command, tmp_path, victim, expected):
    launcher, address = start_distributed_run(start_command, *LONG_RUN)
    hosts = [start_command("host", address) for _ in range(2)]
    wait_for_history(tmp_path)
    node_ids = [node_id for process in (*hosts, launcher) for node_id in list_children(process)]
    os.kill(hosts[0].pid if victim == "host" else node_ids[0], signal.SIGKILL)
    assert expected in finish_command(launcher, 3)
    hosts[1].wait(TIMEOUT_S)
    wait_until(lambda: not any(map(is_running, node_ids)))
    assert_partial_history(tmp_path / "result")
