"""Record what this version stores, for tests/compatibility to open with every later version.

Run it once for each release: `python -m tools.record_release_fixture [NAME]`. The archive holds a
live data directory with the log of ben's page, a run's output directory, and what clients read from
that mesh before it stopped. The keys in it belong to this test mesh alone.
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
    NODES_CSV,
    RADIOS,
    TIMEOUT_S,
    LiveMesh,
    wait_until,
    write_test_scenario,
)

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "tests" / "compatibility" / "fixtures"
WALK_IN = "dee"
_HEADER, *_ROSTER_ROWS = NODES_CSV.splitlines()
FIXTURE_NODES_CSV = "\n".join(
    [
        f"{_HEADER},on_roster",
        *(f"{row},yes" for row in _ROSTER_ROWS),
        f"{WALK_IN},handheld,39.3705,-121.0215,#all,no",
    ]
)
RUN_TOML = "warmup_s = 300\nduration_s = 900\n"
RUN_MESSAGES_CSV = """time_s,sender,recipient,text
400,ana,#all,radio check
450,ben,cho,water at the trailhead
700,cho,ana,back on the air
750,dee,#all,joined on foot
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


def wait_for_text(mesh, names, text):
    for name in names:
        with mesh.connect(name) as node:
            wait_until(lambda: text in [item.text for item in node.read_inbox()])


def restart_node(mesh, name):
    mesh.run_drill("kill", name)
    mesh.run_drill("start", name)


def write_cells(mesh):
    for name in (*RADIOS, WALK_IN):
        with mesh.connect(name) as node:
            node.set_display_name(f"{name.title()} Muñoz")
            node.set_position(39.3695, -121.0205)
            node.set_telemetry(77, -3)
            write = node.wait_for_cell(node.set_status(f"{name} on scene"), TIMEOUT_S)
            assert write.state == "acknowledged", write


def send_delivered_messages(mesh):
    send_message(mesh, "ana", "#all", "radio check", "acknowledged")
    send_message(mesh, "ana", "ben", "before the restart", "delivered")
    send_message(mesh, WALK_IN, "ana", "from the walk-in", "delivered")
    send_message(mesh, "ana", WALK_IN, "to the walk-in", "delivered")
    wait_for_text(mesh, ["cho"], "radio check")
    mesh.restart()
    send_message(mesh, "ben", "#crew", "Fuego al este 🔥", "acknowledged")
    send_message(mesh, "cho", "ana", "after the restart", "delivered")
    wait_for_text(mesh, ["ana"], "Fuego al este 🔥")


def send_messages_to_stopped_node(mesh):
    send_message(mesh, "ben", "cho", "sent while cho is stopped", "acknowledged")
    send_message(mesh, WALK_IN, "cho", "from the walk-in while cho is stopped", "acknowledged")
    restart_node(mesh, "ben")
    send_message(mesh, "ben", "cho", "in ben's third session", "acknowledged")
    send_message(mesh, "ben", "#all", "all but cho have this", "acknowledged")
    wait_for_text(mesh, ["ana", WALK_IN], "all but cho have this")


def make_pending_writes(mesh):
    mesh.run_drill("partition", "ana")
    send_message(mesh, "ana", "ben", "pending direct message", "pending")
    send_message(mesh, "ana", "#all", "pending channel message", "pending")
    restart_node(mesh, "ana")
    send_message(mesh, "ana", WALK_IN, "pending for the walk-in", "pending")
    send_message(mesh, "ana", "#crew", "pending in ana's third session", "pending")
    with mesh.connect("ana") as node:
        node.set_status("pending status")


def record_mesh(directory):
    scenario = write_test_scenario(directory / "scenario", nodes=FIXTURE_NODES_CSV)
    with LiveMesh(directory, scenario) as mesh:
        write_cells(mesh)
        send_delivered_messages(mesh)
        states = {"cho": read_node_state(mesh, "cho")}
        with run_gateway("web", mesh.data_directory, "ben") as page:
            wait_until(lambda: read_page_radios(page)["cho"]["status"] == "cho on scene")
            mesh.run_drill("stop", "cho")
            wait_until(lambda: read_page_radios(page)["cho"]["state"] == "gone")
        send_messages_to_stopped_node(mesh)
        make_pending_writes(mesh)
        states |= {name: read_node_state(mesh, name) for name in ("ana", "ben", WALK_IN, "ridge")}
    (directory / "node-states.json").write_bytes(msgspec.json.encode(states))


def record_run(directory):
    scenario = write_test_scenario(
        directory / "run-scenario",
        nodes=FIXTURE_NODES_CSV,
        messages=RUN_MESSAGES_CSV,
        events=RUN_EVENTS_CSV,
    )
    (scenario / "scenario.toml").write_text(RUN_TOML)
    command = ["run", scenario, "--in-process", "--output", directory / "run"]
    subprocess.run([sys.executable, "-m", "cellmesh", *command], check=True)


def main():
    release_name = sys.argv[1] if sys.argv[1:] else importlib.metadata.version("cellmesh")
    archive_path = FIXTURE_DIRECTORY / f"{release_name}.tar.xz"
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
