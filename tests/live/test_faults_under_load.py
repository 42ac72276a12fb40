"""Clients write while processes are killed and frozen; their record must keep the promises."""

import contextlib
import copy
import os
import random
import signal
import time

import pytest
from msgspec.structs import replace

from audit import record
from audit.attach import Attachment
from audit.checks.final_states import check_final_states
from audit.checks.index import RecordIndex
from audit.report import check_record
from cellmesh.client.model import CellWrite, InboxGap
from tests.support.live_mesh import RADIOS, REPEATER, LiveMesh, wait_until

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
    path = directory / "record.jsonl"
    final_path = directory / "final.jsonl"

    def read_converged_index():
        final_path.unlink(missing_ok=True)
        with contextlib.closing(Attachment(mesh.data_directory, final_path)) as attachment:
            attachment.record_final_states()
        index = RecordIndex(record.read_events(path) + record.read_events(final_path))
        return not any(check_final_states(index)) and index

    with LiveMesh(directory, speed=20) as mesh:
        with (
            contextlib.closing(Attachment(mesh.data_directory, path)) as attachment,
            attachment.run_load(NODE_NAMES, 0.5),
        ):
            for fault in faults:
                time.sleep(rng.uniform(0.5, 2))
                inject_fault(mesh, fault, rng.choice(NODE_NAMES), rng.uniform(0, 2))
            wait_until(lambda: b'"type":"message"' in path.read_bytes())
        return wait_until(read_converged_index)


def plant_defect(index, kind):
    reader = next(name for name in NODE_NAMES if index.get_final_inbox(name))
    inbox = index.get_final_inbox(reader)
    item = inbox[0].item
    poll = index.reads[reader, "poll"][-1]
    view = next(view for view in poll.views if view.display_name)

    def show_display_name(**fields):
        views = [replace(view, display_name=replace(view.display_name, **fields))]
        index.reads[reader, "poll"].append(replace(poll, views=views))

    if kind == "version_number_decreased":
        show_display_name(version=replace(view.display_name.version, epoch=-1))
    elif kind == "older_version_shown":  # Its owner reported it first, whatever its numbers.
        version = replace(view.display_name.version, sequence=2**40)
        write = CellWrite("display_name", view.display_name.value, version, "pending")
        index.cell_updates.append((view.name, -1.0, write))
        show_display_name(version=version)
    elif kind in ("unwritten_value", "version_with_two_values"):
        show_display_name(value="forged")
    elif kind == "confirmed_write_lost":
        for name in NODE_NAMES:
            poll = index.reads[name, "poll"][-1]
            poll.views = [replace(view, display_name=None) for view in poll.views]
    elif kind == "sent_message_lost":
        index.connects[item.sender][-1].sent_messages = []
    elif kind == "inbox_entry_lost":
        for name in NODE_NAMES:
            index.connects[name][-1].inbox_cursor = 0
    elif kind == "message_duplicated":
        inbox.append(inbox[0])
    elif kind == "message_not_sent":
        inbox[0].item = replace(item, text=f"forged {item.text}")
    elif kind == "gap_within_ring":
        inbox[0].item = InboxGap(item.cursor, item.received_at, item.sender, 0, 0, 1, 1, ordinal=1)
    elif kind == "not_converged":
        poll = index.reads[next(name for name in NODE_NAMES if name != view.name), "poll"][-1]
        poll.views = [replace(each, display_name=None) for each in poll.views]
    elif kind in ("receipt_without_delivery", "acknowledged_delivery_missing"):
        time_s, message = index.message_updates[item.text][0]
        index.message_updates[item.text].append((time_s, replace(message, state="delivered")))
        index.inboxes.clear()
    elif kind == "final_state_missing":
        index.connects[reader].pop()
    return index


def test_promises_hold_under_signals_and_each_check_can_fail(tmp_path):
    index = record_faulty_run(tmp_path, seed=0, round_count=1)
    assert check_record(index)[0] == []
    for kind in (
        *("older_version_shown", "unwritten_value", "version_with_two_values"),
        *("confirmed_write_lost", "sent_message_lost", "inbox_entry_lost", "message_duplicated"),
        *("message_not_sent", "gap_within_ring", "receipt_without_delivery", "not_converged"),
        *("final_state_missing", "version_number_decreased", "acknowledged_delivery_missing"),
    ):
        findings, _ = check_record(plant_defect(copy.deepcopy(index), kind))
        assert kind in {finding.kind for finding in findings}


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_promises_hold_through_many_faults(tmp_path, seed):
    assert check_record(record_faulty_run(tmp_path, seed, round_count=4))[0] == []
