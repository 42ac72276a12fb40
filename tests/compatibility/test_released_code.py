"""Each release's own code fills a `crew` mesh and is killed. The current code resumes it whole."""

import json
import os
import signal
import socket

import pytest

from tests.support.live_mesh import LiveMesh, is_process_running, wait_until
from tests.support.releases import RELEASE_COMMITS, clone_repository

pytestmark = pytest.mark.slow

SPEED = 5
STATES = ("pending", "acknowledged", "delivered")
CELL_NAMES = ("display_name", "position", "telemetry", "status")


def send_request(mesh, address, method, **parameters):
    """The socket's format is the same in every release, unlike the client's types."""
    with socket.socket(socket.AF_UNIX) as connection, connection.makefile("rwb") as file:
        connection.connect(str(mesh.data_directory / "sockets" / f"{address}.sock"))
        file.write(json.dumps({"method": method, **parameters}).encode() + b"\n")
        file.flush()
        response = json.loads(file.readline())
    assert "result" in response, response
    return response["result"]


def get_cell_values(view):
    return {name: view[name] and view[name]["value"] for name in CELL_NAMES}


def read_state(mesh, address):
    info = send_request(mesh, address, "get_info")
    return {
        "inbox_id": info["inbox_id"],
        "cells": get_cell_values(send_request(mesh, address, "get_node", name=info["name"])),
        "inbox": send_request(mesh, address, "read_inbox"),
        "sent": send_request(mesh, address, "list_sent_messages"),
    }


def list_texts(mesh, address, sender):
    items = send_request(mesh, address, "read_inbox")
    return [item.get("text", item) for item in items if item["sender"] == sender]


@pytest.mark.parametrize("commit", RELEASE_COMMITS)
def test_killed_mesh_of_a_release_resumes_whole(tmp_path, commit):
    source_directory = clone_repository(tmp_path / "release", commit) / "src"
    scenario_directory = source_directory / "cellmesh" / "scenario" / "examples" / "crew"
    (scenario_directory / "events.csv").unlink()  # Its statuses would replace those of the test.
    mesh = LiveMesh(tmp_path, scenario_directory, SPEED)
    mesh.popen_options = {"env": os.environ | {"PYTHONPATH": str(source_directory)}}
    mesh.start()
    try:
        names = json.loads((mesh.data_directory / "mesh.json").read_bytes())["node_names"]
        radios = {name: address for address, name in enumerate(names) if "rpt" not in name}
        (sender, sender_address), (reader, reader_address), *_ = radios.items()
        for name, address in radios.items():
            send_request(mesh, address, "set_status", text=f"{name} on scene")
            send_request(
                mesh, address, "set_position", latitude=39.3 + address / 1e3, longitude=-121
            )
            send_request(mesh, address, "set_telemetry", battery_percent=address, temperature_c=-3)
        send_request(mesh, sender_address, "send_message", recipient="#all", text="delivered 🔥")
        wait_until(lambda: "delivered 🔥" in list_texts(mesh, reader_address, sender), 300)
        send_request(mesh, "control", "run_drill", action="partition", nodes=[sender])
        for recipient in (reader, "#all"):
            text = f"pending for {recipient}"
            send_request(mesh, sender_address, "send_message", recipient=recipient, text=text)
        stored_states = {name: read_state(mesh, address) for name, address in radios.items()}
        pids = [node["pid"] for node in send_request(mesh, "control", "get_status")["nodes"]]
    finally:
        mesh.stop(signal.SIGKILL)
    wait_until(lambda: not any(map(is_process_running, filter(None, pids))))

    mesh.popen_options = {}
    with mesh:
        for name, stored in stored_states.items():
            state = read_state(mesh, radios[name])
            assert (state["inbox_id"], state["cells"]) == (stored["inbox_id"], stored["cells"])
            for old, new in zip(
                stored["inbox"], state["inbox"][: len(stored["inbox"])], strict=True
            ):
                assert new.items() >= old.items()
            for old, new in zip(stored["sent"], state["sent"][: len(stored["sent"])], strict=True):
                assert STATES.index(new["state"]) >= STATES.index(old["state"])
                assert (new | {"state": old["state"]}).items() >= old.items()
        send_request(mesh, sender_address, "send_message", recipient="#all", text="upgraded")
        for name in radios.keys() - {sender}:
            expected = ["delivered 🔥", f"pending for {reader}", "pending for #all", "upgraded"]
            if name != reader:
                del expected[1]
            address = radios[name]
            wait_until(lambda address=address: "upgraded" in list_texts(mesh, address, sender), 300)
            texts = list_texts(mesh, address, sender)
            assert all(isinstance(text, str) for text in texts), texts
            assert [text for text in texts if text in expected] == expected, name

        def read_copies():
            views = send_request(mesh, reader_address, "list_nodes")
            return {view["name"]: get_cell_values(view) for view in views if view["name"] in radios}

        expected_copies = {name: stored["cells"] for name, stored in stored_states.items()}
        wait_until(lambda: read_copies() == expected_copies, 300)
