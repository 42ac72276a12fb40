"""Clients write while processes are killed and frozen; their logs must keep the promises."""

import copy
import io
import os
import random
import signal
import time

import pytest

from tests.support.live_load import record_final_states, run_load
from tests.support.live_mesh import RADIOS, REPEATER, LiveMesh, wait_until
from tests.support.live_promises import (
    find_unconverged,
    find_violations,
    parse_log,
    select_changes,
    select_finals,
    select_stored_messages,
)

NODE_NAMES = (REPEATER, *RADIOS)


def inject_fault(mesh, fault, node_name, duration_s):
    if fault == "kill_node":
        mesh.signal_node(node_name, signal.SIGKILL)
        wait_until(lambda: mesh.get_process(node_name).state == "stopped")
        time.sleep(duration_s)
        mesh.run_drill("start", node_name)
    elif fault == "freeze_node":
        mesh.signal_node(node_name, signal.SIGSTOP)
        time.sleep(duration_s)
        mesh.signal_node(node_name, signal.SIGCONT)
    elif fault == "partition":
        mesh.run_drill("partition", node_name)
        time.sleep(duration_s)
        mesh.run_drill("heal")
    elif fault == "kill_channel":
        pid = mesh.get_status().channel_pid
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: mesh.get_status().channel_pid not in (None, pid))
    else:
        mesh.stop(signal.SIGKILL)
        mesh.start()


def record_faulty_run(directory, seed, round_count):
    rng = random.Random(seed)
    faults = ["kill_node", "freeze_node"] * 2 + ["partition", "kill_channel", "kill_launcher"]
    faults *= round_count
    rng.shuffle(faults)
    log = io.BytesIO()

    def read_converged_records():
        final_log = io.BytesIO()
        record_final_states(mesh.data_directory, final_log)
        records = parse_log(log.getvalue() + final_log.getvalue())
        return not find_unconverged(records) and records

    with LiveMesh(directory, speed=20) as mesh:
        with run_load(mesh.data_directory, NODE_NAMES, 0.5, log):
            for fault in faults:
                time.sleep(rng.uniform(0.5, 2))
                inject_fault(mesh, fault, rng.choice(NODE_NAMES), rng.uniform(0, 2))
            wait_until(lambda: b'"type":"message"' in log.getvalue())
        return wait_until(read_converged_records)


def corrupt_records(records, defect):
    finals = select_finals(records)
    views = [view for _, view in select_changes(records, "node") if view["display_name"]]
    reader, item = next(select_changes(records, "message"))
    if defect == "regression":
        stale_view = copy.deepcopy(views[0])
        stale_view["display_name"]["version"]["epoch"] = -1
        records += [
            {"node": "ana", "record": "change", "change": v} for v in (views[0], stale_view)
        ]
    elif defect == "unwritten value":
        views[0]["display_name"]["value"] = "forged"
    elif defect == "lost cell write":
        for final in finals.values():
            final["display_names"] = {}
    elif defect == "lost message":
        finals[item["sender"]]["sent"] = []
    elif defect == "lost inbox entry":
        finals[reader]["inbox"].remove(item)
    elif defect == "duplicated":
        finals[reader]["inbox"].append(item)
    elif defect == "silent loss":
        for message in select_stored_messages(records).values():
            message["state"] = "delivered"
        for final in finals.values():
            final["inbox"] = []
    return records


def test_promises_hold_under_signals_and_each_check_can_fail(tmp_path):
    records = record_faulty_run(tmp_path, seed=0, round_count=1)
    assert find_violations(records) == []
    for defect in (
        *("regression", "unwritten value", "lost cell write", "lost message"),
        *("lost inbox entry", "duplicated", "silent loss"),
    ):
        violations = find_violations(corrupt_records(copy.deepcopy(records), defect))
        assert any(defect in violation for violation in violations), defect


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_promises_hold_through_many_faults(tmp_path, seed):
    assert find_violations(record_faulty_run(tmp_path, seed, round_count=4)) == []
