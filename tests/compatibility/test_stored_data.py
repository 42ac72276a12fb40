"""What each release stored opens with the current code. See tools/record_release_fixture.py.

The fixture `A-migrated-by-B` is that of release A after release B has booted each node once, alone,
so that its undelivered messages are still undelivered.
"""

import itertools
import json
import shutil
import tarfile
from pathlib import Path

import msgspec
import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main
from cellmesh.client.directory import DataDirectory
from cellmesh.live.mesh_directory import MeshRequest, load_mesh
from tests.support.gateways import read_page_radios, run_gateway
from tests.support.live_mesh import REPEATER, TIMEOUT_S, LiveMesh, wait_until
from tests.support.releases import RELEASE_COMMITS

ARCHIVE_PATHS = sorted((Path(__file__).parent / "fixtures").glob("*.tar.xz"))
# An extracted archive is a copy, which gets a new `inbox_id` where its markers show that.
RELEASES_WITH_COPY_MARKERS = {"beee6b0", "9b6f197", "f06650b", "61e9d11", "8eba59e", "8798128f"}
RELEASES_WITH_STAMPS = {"61e9d11", "8eba59e", "8798128f"}  # Their cells keep their versions.
RELEASE_PATHS = [ARCHIVE_PATHS[0].with_name(f"{name}.tar.xz") for name in RELEASE_COMMITS]
CELL_NAMES = ("display_name", "position", "telemetry", "status")
# How the fields that a fixture's version did not have must read.
ADDED_MESSAGE_FIELDS = {
    "urgent": False,
    "confirm": False,
    "position": None,
    "sent_at": None,
    "delay_s": None,
    "is_late": False,
    "is_order_unknown": False,
}
ADDED_SENT_MESSAGE_FIELDS = {
    "is_expired": False,
    "urgent": False,
    "confirmation": None,
    "idempotency_key": None,
    "is_recipient_unknown": False,
}


@pytest.fixture(params=ARCHIVE_PATHS, ids=lambda path: path.name.removesuffix(".tar.xz"))
def release_directory(request, tmp_path):
    with tarfile.open(request.param) as archive:
        archive.extractall(tmp_path, filter="data")
    return tmp_path


@pytest.fixture
def stored_states(release_directory):
    return json.loads((release_directory / "node-states.json").read_bytes())


@pytest.fixture
def resumed_mesh(release_directory):
    with LiveMesh(release_directory, release_directory / "mesh" / "scenario") as mesh:
        yield mesh


def convert_to_json(value):
    return json.loads(msgspec.json.encode(value))


def get_cell_values(view):
    return {name: view[name] and view[name]["value"] for name in CELL_NAMES}


def read_cell_values(node, owner_name):
    views = {view["name"]: view for view in convert_to_json(node.list_nodes())}
    return get_cell_values(views[owner_name]) if owner_name in views else None


def list_radios(stored_states):
    return [name for name in stored_states if name != REPEATER]


def list_undelivered_messages(stored_states, reader, sender):
    """Return (message id, text) of what `reader` lacked when the fixture was recorded."""
    recipients = (reader, *stored_states[reader]["view"]["channels"])
    received_ids = {item["message_id"] for item in stored_states[reader]["inbox"]}
    return [
        (message["message_id"], message["text"])
        for message in stored_states[sender]["sent_messages"]
        if message["recipient"] in recipients and message["message_id"] not in received_ids
    ]


def read_new_entries(node, stored_state, sender):
    """Return (message id, text) of each message since the fixture, and any notice as it is."""
    cursor = stored_state["inbox"][-1]["cursor"] if stored_state["inbox"] else 0
    return [
        (item["message_id"], item["text"]) if item["type"] == "message" else item
        for item in convert_to_json(node.read_inbox(cursor))
        if item["sender"] == sender
    ]


def assert_new_entries(mesh, stored_states, reader, sender, expected):
    with mesh.connect(reader) as node:
        wait_until(
            lambda: len(read_new_entries(node, stored_states[reader], sender)) >= len(expected)
        )
        assert read_new_entries(node, stored_states[reader], sender) == expected, reader


def test_inboxes_sent_messages_and_own_cells_are_unchanged(request, resumed_mesh, stored_states):
    is_copy_noticed = request.node.callspec.id in RELEASES_WITH_COPY_MARKERS
    for name in list_radios(stored_states):
        stored = stored_states[name]
        with resumed_mesh.connect(name) as node:
            assert (node.get_info().inbox_id != stored["inbox_id"]) == is_copy_noticed
            inbox = convert_to_json(node.read_inbox())[: len(stored["inbox"])]
            for item, expected in zip(inbox, stored["inbox"], strict=True):
                assert item == ADDED_MESSAGE_FIELDS | {"ordinal": expected["cursor"]} | expected
            sent_messages = convert_to_json(node.list_sent_messages())
            assert read_cell_values(node, name) == get_cell_values(stored["view"])
            epoch = node.get_node(name).status.version.epoch
            stored_epoch = stored["view"]["status"]["version"]["epoch"]
            has_stamps = request.node.callspec.id in RELEASES_WITH_STAMPS
            assert epoch == stored_epoch if has_stamps else epoch > stored_epoch
        states = ["pending", "acknowledged", "delivered"]
        for message, expected in zip(sent_messages, stored["sent_messages"], strict=True):
            assert states.index(message["state"]) >= states.index(expected["state"])
            assert message | {"state": expected["state"]} == ADDED_SENT_MESSAGE_FIELDS | expected


@pytest.mark.parametrize(
    "release_directory", RELEASE_PATHS, indirect=True, ids=lambda p: p.name[:7]
)
def test_backup_of_a_release_restores_to_a_new_directory(release_directory, stored_states):
    directory, path = release_directory / "mesh", release_directory / "backup"
    for command in ("backup", "restore"):
        result = CliRunner().invoke(main, [command, str(path), "--data-directory", str(directory)])
        assert result.exit_code == 0, result.output
        if command == "backup":
            shutil.rmtree(directory)
    with LiveMesh(release_directory, directory / "scenario") as mesh:
        for name in list_radios(stored_states):
            stored = stored_states[name]
            with mesh.connect(name) as node:
                assert read_cell_values(node, name) == get_cell_values(stored["view"])
                texts = [item.text for item in node.read_inbox()[: len(stored["inbox"])]]
                assert texts == [item["text"] for item in stored["inbox"]]
        expected = list_undelivered_messages(stored_states, "ben", "ana")
        assert_new_entries(mesh, stored_states, "ben", "ana", expected)


def test_every_reader_shows_the_stored_cells(resumed_mesh, stored_states):
    expected = {
        name: get_cell_values(stored_states[name]["view"]) for name in list_radios(stored_states)
    }
    assert expected["ana"]["status"] == "pending status"
    for reader_name in stored_states:
        with resumed_mesh.connect(reader_name) as node:
            wait_until(
                lambda: {name: read_cell_values(node, name) for name in expected} == expected
            )


def test_stored_messages_arrive_once_and_before_new_ones(resumed_mesh, stored_states):
    radios = list_radios(stored_states)
    expected = {
        pair: list_undelivered_messages(stored_states, *pair)
        for pair in itertools.permutations(radios, 2)
    }
    assert expected["ben", "ana"][0][1] == "pending direct message"
    for text in ("after the upgrade", "after another restart"):
        for sender in radios:
            with resumed_mesh.connect(sender) as node:
                message = node.send_message("#all", text)
            for reader in set(radios) - {sender}:
                expected[reader, sender].append((message.message_id, text))
        for (reader, sender), entries in expected.items():
            assert_new_entries(resumed_mesh, stored_states, reader, sender, entries)
        for sender in radios:
            with resumed_mesh.connect(sender) as node:
                for message in node.list_sent_messages():
                    state = "acknowledged" if message.recipient.startswith("#") else "delivered"
                    result = node.wait_for_message(message.message_id, state, TIMEOUT_S)
                    assert (result.state, result.is_expired) == (state, False), result
        resumed_mesh.restart()


def test_stored_messages_arrive_while_their_senders_are_stopped(release_directory, stored_states):
    """These messages to cho were acknowledged, so another node's stored copy is enough."""
    senders = [name for name in ("ben", "dee") if name in stored_states]
    scenario_directory = release_directory / "mesh" / "scenario"
    events = f"time_s,action,nodes\n4000,start,{' '.join(senders)}\n"
    (scenario_directory / "events.csv").write_text(events)
    with LiveMesh(release_directory, scenario_directory) as mesh:
        for sender in senders:
            expected = list_undelivered_messages(stored_states, "cho", sender)
            assert expected[0][1].endswith("while cho is stopped")
            assert_new_entries(mesh, stored_states, "cho", sender, expected)
            assert mesh.get_process(sender).state == "stopped"


def test_page_shows_where_a_gone_radio_was_last_seen(release_directory, stored_states):
    with run_gateway("web", release_directory / "mesh", "ben") as gateway:
        radio = read_page_radios(gateway)["cho"]
    expected = get_cell_values(stored_states["cho"]["view"])
    assert (radio["state"], radio["status"]) == ("gone", expected["status"])
    assert {key: radio[key] for key in expected["position"]} == expected["position"]


def test_run_history_is_checked_and_reported(release_directory):
    run_directory = release_directory / "run"
    summary_path = run_directory / "summary.json"
    expected = json.loads(summary_path.read_bytes())
    summary_path.unlink()
    for arguments in (["check", "--jobs", "1"], ["report"]):
        result = CliRunner().invoke(main, [*arguments, str(run_directory)], catch_exceptions=False)
        assert result.exit_code == 0, result.output
    summary = json.loads(summary_path.read_bytes())
    for key in (
        "history_sha256",
        "message_delay_s",
        "message_delivery_ratio",
        "position_staleness_s",
        "safety_violation_count",
    ):
        assert summary[key] == expected[key], key


def test_slowest_messages_of_a_stored_run_are_listed(release_directory):
    result = CliRunner().invoke(main, ["trace", str(release_directory / "run")])
    assert (result.exit_code, result.output.split()[0]) == (0, "MESSAGE")


def test_stored_run_results_are_reported(release_directory):
    run_directory = release_directory / "run"
    result = CliRunner().invoke(main, ["report", str(run_directory)], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    summary = json.loads((run_directory / "summary.json").read_bytes())
    assert summary["history_sha256"] in (run_directory / "report.html").read_text()


def edit_manifest(release_directory, **fields):
    directory = DataDirectory(release_directory / "mesh")
    manifest = json.loads(directory.manifest_path.read_bytes())
    directory.manifest_path.write_text(json.dumps(manifest | fields))
    return directory


@pytest.mark.parametrize(
    ("protocol", "options"),
    [
        ("cells", {"second_pass": "copy"}),
        ("cells", {"access": "contention"}),
        ("cells", {"access": "rounds"}),
        ("cells-contention", {}),
    ],
)
def test_retired_protocol_and_options_load_as_cells(
    release_directory, stored_states, protocol, options
):
    directory = edit_manifest(release_directory, protocol=protocol, options=options)
    for requested_protocol in (None, "cells"):
        manifest = load_mesh(directory, MeshRequest(None, requested_protocol, {}, None)).manifest
        assert (manifest.protocol, manifest.options) == ("cells", {})
        assert set(stored_states) <= set(manifest.node_names)


def test_mesh_of_the_retired_protocol_delivers_its_pending_message(
    release_directory, stored_states
):
    edit_manifest(release_directory, protocol="cells-contention", options={"access": "contention"})
    with LiveMesh(release_directory, release_directory / "mesh" / "scenario") as mesh:
        assert mesh.get_status().protocol == "cells"
        expected = list_undelivered_messages(stored_states, "ben", "ana")
        assert expected[0][1] == "pending direct message"
        assert_new_entries(mesh, stored_states, "ben", "ana", expected)


def test_own_protocol_keeps_an_option_with_a_retired_name(release_directory):
    options = {"access": "contention"}
    directory = edit_manifest(release_directory, protocol="module:factory", options=options)
    assert directory.read_manifest().options == options
