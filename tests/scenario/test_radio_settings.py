import json
import random

import numpy as np
import pytest
from click.testing import CliRunner

from cellmesh.analysis.metrics.duty_limit import compute_peak_airtime_us
from cellmesh.channel.propagation import Propagation
from cellmesh.cli.main import main
from cellmesh.client.directory import DataDirectory
from cellmesh.errors import InputError
from cellmesh.live import mesh_directory
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import RadioConfig
from cellmesh.scenario.writing import write_scenario
from cellmesh.simulation.provisioning import provision_scenario


@pytest.mark.parametrize(
    ("spreading_factor", "bandwidth_khz", "expected_dbm"),
    [(7, 250, -121.5), (9, 250, -126.5), (11, 250, -131.5), (12, 125, -137), (12, 62.5, -140)],
)
def test_sensitivity_follows_the_modem_setting(spreading_factor, bandwidth_khz, expected_dbm):
    radio = RadioConfig(spreading_factor=spreading_factor, bandwidth_khz=bandwidth_khz)
    assert radio.sensitivity_dbm == expected_dbm


@pytest.mark.parametrize(("spreading_factor", "expected_range_km"), [(7, 3), (11, 5)])
def test_faster_modem_has_a_shorter_range(spreading_factor, expected_range_km, create_directory):
    files = {
        "nodes.csv": "name,kind,latitude,longitude\nr,repeater,44,-110\n"
        + "".join(f"h{km},handheld,44,{-110 + km * 0.012502:.6f}\n" for km in range(1, 8)),
        "scenario.toml": f"channel.shadowing_db = 0\nradio.spreading_factor = {spreading_factor}",
    }
    links = Propagation(load_scenario(create_directory(files))).compute_links(0)
    assert links[0].sum() == expected_range_km


def test_derived_settings_follow_an_edit_of_a_written_scenario(create_directory, tmp_path):
    write_scenario(load_scenario(create_directory()), tmp_path)
    path = tmp_path / "scenario.toml"
    path.write_text(path.read_text().replace("factor = 11", "factor = 7").replace("915", "869.5"))
    radio = load_scenario(tmp_path).settings.radio
    assert (radio.sensitivity_dbm, radio.max_duty_cycle) == (-121.5, 0.1)


def test_default_sensitivity_with_another_modem_applies_with_a_warning(create_directory, caplog):
    files = {"scenario.toml": "[radio]\nspreading_factor = 7\nsensitivity_dbm = -131.5"}
    assert load_scenario(create_directory(files)).settings.radio.sensitivity_dbm == -131.5
    assert "scenario.toml:3: sensitivity_dbm=-131.5" in caplog.text
    assert "remove the key to use -121.5" in caplog.text


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ("", 1),
        ("frequency_mhz = 433.875", 0.1),
        ("frequency_mhz = 864", 0.001),
        ("frequency_mhz = 866", 0.01),
        ("frequency_mhz = 868.1\nbandwidth_khz = 125", 0.01),
        ("frequency_mhz = 869", 0.001),
        ("frequency_mhz = 869.3\nbandwidth_khz = 125", 0.001),
        ("frequency_mhz = 869.525", 0.1),
        ("frequency_mhz = 869.618\nbandwidth_khz = 62.5", 0.1),
        ("frequency_mhz = 865", 0.001),
        ("frequency_mhz = 869.85", 0.01),
        ("frequency_mhz = 871", 1),
        ("frequency_mhz = 868\nmax_duty_cycle = 1", 1),
        ("max_duty_cycle = 0.01", 0.01),
    ],
)
def test_nodes_are_provisioned_with_the_duty_cycle(keys, expected, create_directory, tmp_path):
    write_scenario(load_scenario(create_directory({"scenario.toml": f"[radio]\n{keys}"})), tmp_path)
    provisioning = provision_scenario(load_scenario(tmp_path), random.Random(1))[0]
    assert provisioning.network.radio.max_duty_cycle == expected


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ("frequency_mhz = 868.1", "sub-band 865 to 868.6 MHz, which allows 1%"),
        ("frequency_mhz = 869.3", "869.2 to 869.4 MHz, which is between two European sub-bands"),
        ("frequency_mhz = 869.618", "the signal extends beyond 869.4 to 869.65 MHz"),
        ("frequency_mhz = 868.1\nmax_duty_cycle = 0.1", None),
        ("frequency_mhz = 915", None),
    ],
)
def test_source_of_the_default_duty_cycle_is_logged(keys, expected, create_directory, caplog):
    load_scenario(create_directory({"scenario.toml": f"[radio]\n{keys}"}))
    assert expected in caplog.text if expected else not caplog.text


def test_data_directory_without_a_stored_duty_cycle_gets_the_default(create_directory, tmp_path):
    source = create_directory({"scenario.toml": "radio.frequency_mhz = 869.525"})
    request = mesh_directory.MeshRequest(str(source), None, {}, None)
    directory = DataDirectory(tmp_path)
    mesh_directory.write_mesh(directory, mesh_directory.create_mesh(request))
    keys_path = tmp_path / mesh_directory.KEYS_NAME
    keys = json.loads(keys_path.read_text())
    assert keys["network"]["radio"].pop("max_duty_cycle") == 0.1
    keys_path.write_text(json.dumps(keys))
    assert mesh_directory.load_mesh(directory, request).keys.network.radio.max_duty_cycle == 0.1


def test_stored_mesh_with_a_refused_default_resumes_after_an_edit(create_directory, tmp_path):
    source = create_directory({"scenario.toml": "radio.frequency_mhz = 869.525"})
    directory, request = DataDirectory(tmp_path), mesh_directory.MeshRequest(None, None, {}, None)
    mesh = mesh_directory.create_mesh(mesh_directory.MeshRequest(str(source), None, {}, None))
    mesh_directory.write_mesh(directory, mesh)
    path = tmp_path / mesh_directory.SCENARIO_NAME / "scenario.toml"
    path.write_text(path.read_text().replace("869.525", "869.0"))
    with pytest.raises(InputError, match=r"scenario\.toml: max_duty_cycle=0\.001 is too low"):
        mesh_directory.load_mesh(directory, request)
    path.write_text(path.read_text().replace("[radio]", "[radio]\nmax_duty_cycle = 0.01"))
    assert mesh_directory.load_mesh(directory, request).keys.nodes == mesh.keys.nodes


@pytest.mark.parametrize("command", ["run", "up", "compare", "capacity"])
def test_commands_refuse_a_limit_that_cannot_renew_evidence(command, create_directory, tmp_path):
    source = create_directory({"scenario.toml": "radio.frequency_mhz = 869"})
    option = "--data-directory" if command == "up" else "--output"
    result = CliRunner().invoke(main, [command, str(source), option, str(tmp_path / "output")])
    assert result.exit_code == 2
    assert "The least value is max_duty_cycle=0.00" in result.output


@pytest.mark.parametrize(("window_us", "expected_us"), [(5, 5), (25, 20), (40, 30), (500, 40)])
def test_peak_airtime_is_that_of_the_busiest_window(window_us, expected_us):
    starts_us, ends_us = np.array([0, 100, 115]), np.array([10, 110, 135])
    assert compute_peak_airtime_us(starts_us, ends_us, window_us) == expected_us


@pytest.mark.parametrize(("limit", "is_exceeded"), [(0.001, True), (1, False)])
def test_run_warns_of_a_node_above_the_duty_cycle(limit, is_exceeded, create_directory, tmp_path):
    source = create_directory({"scenario.toml": f"radio.max_duty_cycle = {limit}"})
    arguments = ["--in-process", "--protocol", "flood", "--duration", "600"]
    result = CliRunner().invoke(main, ["run", str(source), *arguments, "--output", str(tmp_path)])
    assert result.exit_code == 0, result.output
    assert (f"within 900 s exceeds max_duty_cycle={limit}" in result.output) == is_exceeded
    figures = json.loads((tmp_path / "summary.json").read_text())["duty_cycle_limit"]
    assert ("anna" in figures["exceeding_nodes"]) == is_exceeded
