"""One damaged file in a data directory or a backup, on a mesh that release 0.5.0 wrote."""

import base64
import fcntl
import json
import zipfile
from itertools import product

import pytest

from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live.mesh_directory import MeshRequest, load_mesh
from cellmesh.live.wall_clock import read_lead_s
from tests.live.test_backup import extract_release
from tests.live.test_backup_commands import read_tree, run_command
from tests.live.test_restored_roster import add_log_row, directory, list_node_names, read_log_rows
from tests.support.live_mesh import write_test_scenario

__all__ = ["directory"]

PAGE_SIZE_BYTES = 4096


def flip_key_bit(path, *field_names):
    contents = parent = json.loads(path.read_text())
    for name in field_names[:-1]:
        parent = parent[name]
    key = bytearray(base64.b64decode(parent[field_names[-1]]))
    key[1] ^= 1
    parent[field_names[-1]] = base64.b64encode(key).decode()
    path.write_text(json.dumps(contents))


def erase_later_pages(contents):
    """The schema stays readable."""
    return contents[:PAGE_SIZE_BYTES].ljust(len(contents), b"\0")


def write_damaged_backup(directory, path, damaged_name, damage_contents):
    """As a release that did not verify the file."""
    run_command(directory, "backup", path.with_name("intact"))
    with zipfile.ZipFile(path.with_name("intact")) as source, zipfile.ZipFile(path, "w") as archive:
        for name in source.namelist():
            contents = source.read(name)
            archive.writestr(name, damage_contents(contents) if name == damaged_name else contents)


@pytest.mark.parametrize(
    "name",
    [
        "wall-clock-lead",
        "administrator.json",
        "pending-items.json",
        "early-starts.json",
        "nodes/1/identity.json",
        "gateways/page-messages-1.json",
    ],
)
def test_backup_refuses_a_damaged_file(directory, tmp_path, name):
    (directory / name).parent.mkdir(exist_ok=True)
    (directory / name).write_bytes(b'{"format_ver\0\0')
    run_command(directory, "backup", tmp_path / "backup", expected_error=name)
    assert not (tmp_path / "backup").exists()


def test_backup_refuses_a_damaged_gateway_log(directory, tmp_path):
    add_log_row(directory, "monday")
    path = directory / "gateways" / "log.sqlite"
    path.write_bytes(erase_later_pages(path.read_bytes()))
    run_command(directory, "backup", tmp_path / "backup", expected_error="log.sqlite is damaged")


def test_damaged_network_key_is_neither_backed_up_nor_used(directory, tmp_path):
    flip_key_bit(directory / "keys.json", "network", "key")
    run_command(directory, "backup", tmp_path / "backup", expected_error="keys.json is damaged")
    with pytest.raises(InputError, match="its network key does not match"):
        load_mesh(DataDirectory(directory), MeshRequest(None, None, {}, None))


def test_damaged_administrator_key_is_neither_backed_up_nor_restored(directory, tmp_path):
    path = directory / "administrator.json"
    intact_contents = path.read_bytes()
    flip_key_bit(path, "key")
    run_command(directory, "backup", tmp_path / "backup", expected_error=f"{path} is damaged")
    damaged_contents = path.read_bytes()
    path.write_bytes(intact_contents)
    write_damaged_backup(directory, tmp_path / "backup", path.name, lambda _: damaged_contents)
    for target, contents in product((directory, tmp_path / "new"), (None, damaged_contents)):
        if contents:
            (target / path.name).write_bytes(contents)
        output = run_command(target, "restore", tmp_path / "backup")
        assert "are omitted: administrator.json" in output
        restored = json.loads((target / path.name).read_bytes())
        assert restored["key"] == json.loads(intact_contents)["key"]


def test_restore_refuses_to_keep_the_damaged_store_of_a_running_gateway(directory, tmp_path):
    add_log_row(directory, "monday")
    run_command(directory, "backup", tmp_path / "backup")
    path = directory / "gateways" / "log.sqlite"
    path.write_bytes(erase_later_pages(path.read_bytes()))
    earlier_tree = read_tree(directory)
    with path.with_suffix(".lock").open("wb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        run_command(directory, "restore", tmp_path / "backup", expected_error="stop that gateway")
    assert read_tree(directory) == earlier_tree
    run_command(directory, "restore", tmp_path / "backup")
    assert read_log_rows(directory) == ["monday"]


def test_backup_refuses_a_radios_damaged_private_key(tmp_path):
    scenario = write_test_scenario(tmp_path / "scenario")
    (scenario / "scenario.toml").write_text("[radio]\npreamble_symbols = 16\n")
    arguments = ("ana", "--scenario", scenario, "--output", tmp_path / "ana")
    run_command(tmp_path / "mesh", "provision", *arguments)
    flip_key_bit(tmp_path / "ana" / "radio.json", "keys", "nodes", "1", "private_key")
    run_command(tmp_path / "ana", "backup", tmp_path / "backup", expected_error="no valid keys")


def test_damaged_log_of_a_backup_replaces_no_intact_one(directory, tmp_path):
    add_log_row(directory, "monday")
    write_damaged_backup(directory, tmp_path / "backup", "gateways/log.sqlite", erase_later_pages)
    output = run_command(directory, "restore", tmp_path / "backup")
    assert read_log_rows(directory) == ["monday"]
    assert "damaged in the backup, and replace none: log.sqlite" in output


def test_damaged_lead_of_a_backup_replaces_no_intact_one(directory, tmp_path):
    (directory / "wall-clock-lead").write_text("5000")
    write_damaged_backup(directory, tmp_path / "backup", "wall-clock-lead", lambda _: b"{")
    run_command(directory, "restore", tmp_path / "backup")
    assert read_lead_s(DataDirectory(directory)) == 5000


@pytest.mark.parametrize("contents", [b'{"format_version":1,\0\0', b'{"mesh_id":"\xff"}', None])
def test_restore_replaces_a_lost_manifest_and_retires_the_later_radio(
    directory, tmp_path, contents
):
    (directory / "mesh.json").unlink()
    if contents:
        (directory / "mesh.json").write_bytes(contents)
    assert "are removed: dev\n" in run_command(directory, "restore", tmp_path / "before.zip")
    mesh = load_mesh(DataDirectory(directory), MeshRequest(None, None, {}, None))
    assert mesh.manifest.node_names == ("ridge", "ana", "ben", "cho", "address-4")
    assert not (directory / "nodes" / "4").exists()
    assert read_tree(directory).get("replaced-1/mesh.json") == contents
    (directory / "mesh.json").unlink()
    run_command(directory, "restore", tmp_path / "after.zip")
    assert list_node_names(directory)[-1] == "dev"


@pytest.mark.parametrize(
    ("release", "contents", "expected_error"),
    [
        ("f06650b", "{", "is from another mesh"),
        ("dd29bf4", "{", "cannot read"),  # Its databases do not name their mesh.
        ("f06650b", '{"format_version": 9}', "format_version=9"),
    ],
)
def test_unreadable_manifest_admits_no_foreign_backup(
    directory, tmp_path, release, contents, expected_error
):
    other_directory = extract_release(tmp_path / "other", release).parent
    (other_directory / "mesh.json").write_text(contents)
    expected_tree = read_tree(other_directory)
    run_command(other_directory, "restore", tmp_path / "after.zip", expected_error=expected_error)
    assert read_tree(other_directory) == expected_tree
