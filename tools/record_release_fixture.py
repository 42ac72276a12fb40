"""Record what this version stores, for tests/compatibility to open with every later version.

Run it once for each release: `python -m tools.record_release_fixture`. The archive holds a live
data directory with the log of ben's page, a run's output directory, and what clients read from that
mesh before it stopped. The keys in it belong to this test mesh alone.
"""

import importlib.metadata
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec

from tests.support.gateways import read_page_radios, run_gateway
from tests.support.live_mesh import (
    RADIOS,
    TIMEOUT_S,
    LiveMesh,
    wait_until,
    write_test_scenario,
)

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "tests" / "compatibility" / "fixtures"
RUN_TOML = "warmup_s = 300\nduration_s = 900\n"
RUN_MESSAGES_CSV = """time_s,sender,recipient,text
400,ana,#all,radio check
450,ben,cho,water at the trailhead
700,cho,ana,back on the air
"""
RUN_EVENTS_CSV = """time_s,action,nodes,value
350,status,ana,on scene
500,crash,cho,
560,start,cho,
600,partition,ben,
660,heal,,
"""


def send_message(mesh, sender, recipient, text, expected_state):
    with mesh.connect(sender) as node:
        message = node.send_message(recipient, text)
        if expected_state != "pending":
            message = node.wait_for_message(message.message_id, expected_state, TIMEOUT_S)
    assert message.state == expected_state, message


def read_node_state(mesh, name):
    with mesh.connect(name) as node:
        return {
            "inbox_id": node.get_info().inbox_id,
            "view": node.get_node(name),
            "inbox": node.read_inbox(),
            "sent_messages": node.list_sent_messages(),
        }


def wait_for_inbox_size(mesh, name, expected_size):
    wait_until(lambda: len(read_node_state(mesh, name)["inbox"]) == expected_size)


def record_mesh(directory):
    states = {}
    with LiveMesh(directory) as mesh:
        for name in RADIOS:
            with mesh.connect(name) as node:
                node.set_display_name(f"{name.title()} Muñoz")
                node.set_position(39.3695, -121.0205)
                node.set_telemetry(77, -3)
                write = node.wait_for_cell(node.set_status(f"{name} on scene"), TIMEOUT_S)
                assert write.state == "acknowledged", write
        send_message(mesh, "ana", "#all", "radio check", "acknowledged")
        send_message(mesh, "ana", "ben", "before the restart", "delivered")
        wait_for_inbox_size(mesh, "cho", 1)
        mesh.restart()
        send_message(mesh, "ben", "#crew", "Fuego al este 🔥", "acknowledged")
        send_message(mesh, "cho", "ana", "after the restart", "delivered")
        wait_for_inbox_size(mesh, "ana", 2)
        states["cho"] = read_node_state(mesh, "cho")
        with run_gateway("web", mesh.data_directory, "ben") as page:
            wait_until(lambda: read_page_radios(page)["cho"]["status"] == "cho on scene")
            mesh.run_drill("stop", "cho")
            wait_until(lambda: read_page_radios(page)["cho"]["state"] == "gone")
        send_message(mesh, "ben", "cho", "sent while cho is stopped", "acknowledged")
        mesh.run_drill("partition", "ana")
        send_message(mesh, "ana", "ben", "pending direct message", "pending")
        send_message(mesh, "ana", "#all", "pending channel message", "pending")
        with mesh.connect("ana") as node:
            node.set_status("pending status")
        states |= {name: read_node_state(mesh, name) for name in ("ana", "ben", "ridge")}
    (directory / "node-states.json").write_bytes(msgspec.json.encode(states))


def record_run(directory):
    scenario = write_test_scenario(
        directory / "run-scenario", messages=RUN_MESSAGES_CSV, events=RUN_EVENTS_CSV
    )
    (scenario / "scenario.toml").write_text(RUN_TOML)
    command = ["run", scenario, "--in-process", "--output", directory / "run"]
    subprocess.run([sys.executable, "-m", "cellmesh", *command], check=True)


def main():
    archive_path = FIXTURE_DIRECTORY / f"{importlib.metadata.version('cellmesh')}.tar.xz"
    if archive_path.exists():
        sys.exit(f"{archive_path} exists; the fixture of a release is never replaced")
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        record_mesh(directory)
        record_run(directory)
        with tarfile.open(archive_path, "w:xz") as archive:
            for name in ("mesh", "run", "node-states.json"):
                archive.add(directory / name, name)


if __name__ == "__main__":
    main()
