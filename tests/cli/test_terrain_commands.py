"""The commands on terrain, as real processes."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.live_mesh import LiveMesh, start_cellmesh, wait_until
from tests.support.terrain import create_ridge, write_geotiff, write_ridge_scenario

TIMEOUT_S = 180
HEAVY_LIBRARIES = ("llvmlite", "rasterio")
OUTPUT_OPTIONS = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}


def finish_command(process, expected_status=0):
    try:
        output = process.communicate(timeout=TIMEOUT_S)[0]
    finally:
        process.kill()
    assert process.returncode == expected_status, output
    return output


def run_command(*arguments, expected_status=0):
    return finish_command(start_cellmesh(*arguments, **OUTPUT_OPTIONS), expected_status)


def test_run_keeps_its_terrain_in_the_output_and_on_a_remote_host(tmp_path, monkeypatch):
    monkeypatch.setenv("CELLMESH_TOKEN", "0123456789abcdef")
    scenario = write_ridge_scenario(tmp_path / "ridge")
    (scenario / "messages.csv").write_text("time_s,sender,recipient,text\n150,west,#all,hello")
    run_command("run", scenario, "--in-process", "--output", tmp_path / "local")
    remote_options = ("--listen", "127.0.0.1:0", "--hosts", 1, "--output", tmp_path / "remote")
    launcher = start_cellmesh("run", scenario, *remote_options, **OUTPUT_OPTIONS)
    run_command("host", launcher.stdout.readline().split()[-1])
    finish_command(launcher)
    shutil.rmtree(scenario)
    run_command("check", tmp_path / "local")
    run_command("report", tmp_path / "local")
    local, remote = (
        json.loads((tmp_path / name / "summary.json").read_text()) for name in ("local", "remote")
    )
    assert local["history_sha256"] == remote["history_sha256"]
    page = (tmp_path / "local/report.html").read_text()
    assert "Longley-Rice" in page and "flat ground" not in page
    assert (local["intended_delivery_ratio"], local["message_delivery_ratio"]) == (0.5, 1)
    write_geotiff(tmp_path / "local/scenario/dem.tif", 0 * create_ridge())
    assert "dem.tif has changed" in run_command("check", tmp_path / "local", expected_status=2)


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
def test_live_mesh_resumes_on_its_terrain_and_nodes_load_no_terrain_library(tmp_path):
    scenario = write_ridge_scenario(tmp_path / "ridge")
    with LiveMesh(tmp_path, scenario) as mesh:
        mesh.stop()
        shutil.rmtree(scenario)
        mesh.scenario = mesh.data_directory / "scenario"
        mesh.start()

        def list_heard_names(reader):
            with mesh.connect(reader) as client:
                return {view.name for view in client.list_nodes() if view.position} - {reader}

        assert wait_until(lambda: list_heard_names("west")) == {"beside"}
        assert wait_until(lambda: list_heard_names("beside")) == {"west"}
        assert list_heard_names("east") == set()
        mappings = Path(f"/proc/{mesh.get_process('west').pid}/maps").read_text()
        assert not [name for name in HEAVY_LIBRARIES if name in mappings]


def test_flat_ground_is_stated_and_loads_no_terrain_library(monkeypatch):
    monkeypatch.setenv("PYTHONPROFILEIMPORTTIME", "1")
    output = run_command("coverage", "crew")
    assert "on flat ground" in output and "assumes flat ground" in output
    assert "numpy" in output and not [name for name in HEAVY_LIBRARIES if name in output]
