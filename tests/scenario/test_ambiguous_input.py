"""Input with two readings gets a message that names the cause, and is never guessed."""

import numpy as np
import pytest

from cellmesh.errors import InputError
from cellmesh.planning.plans import Plan, describe_workload, list_preset_plans
from cellmesh.planning.repeater_links import compute_margins_db
from cellmesh.planning.site_candidates import read_candidates
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Waypoint
from cellmesh.scenario.position_text import parse_position
from cellmesh.scenario.spikes import find_jumps
from cellmesh.scenario.writing import write_scenario
from tests.support.terrain import write_ridge_scenario


def test_preset_that_a_written_scenario_overrides_is_refused(create_directory, tmp_path):
    write_scenario(load_scenario(create_directory()), tmp_path)
    path = tmp_path / "scenario.toml"
    path.write_text(path.read_text().replace("[radio]", '[radio]\npreset = "MediumFast"'))
    with pytest.raises(InputError, match=r"'MediumFast' has no effect.*factor=11 instead of 9"):
        load_scenario(tmp_path)


def test_key_that_overrides_a_preset_is_named(create_directory, caplog):
    text = '[radio]\npreset = "MeshCoreEU"\nfrequency_mhz = 915\ncoding_rate = 5'
    assert load_scenario(create_directory({"scenario.toml": text})).settings.radio.coding_rate == 5
    assert "is overridden by frequency_mhz=915 instead of 869.618\n" in caplog.text


def test_duration_beyond_the_workload_is_named(create_directory, caplog):
    files = {
        "tracks.csv": "name,time_s,lat,lon\nanna,0,39.36,-121\nanna,4400,39.37,-121",
        "messages.csv": "time_s,sender,recipient,text\n4000,anna,#all,done",
    }
    directory = create_directory(files)
    load_scenario(directory)
    assert not caplog.text
    expected = "no movement follows 4400 s and no message follows 4000 s"
    assert expected in describe_workload(load_scenario(directory, 40_000))
    assert f"extended to 40000 s, but {expected}" in caplog.text


def test_measured_snr_loses_its_margin_under_a_wider_preset(create_directory):
    scenario = load_scenario(create_directory({"links.csv": "from,to,snr_db\nanna,ridge,-10"}))
    [wide] = list_preset_plans(Plan("", scenario), ["LongTurbo"])
    narrow_db, wide_db = (compute_margins_db(each, [0, 1])[0, 1] for each in (scenario, wide[1]))
    assert (narrow_db, wide_db) == pytest.approx((7.5, 4.5))


@pytest.mark.parametrize("setting", ["bandwidth_khz = 500", 'preset = "LongTurbo"'])
def test_measured_snr_loses_its_margin_after_an_edit_of_the_bandwidth(setting, create_directory):
    directory = create_directory({"links.csv": "from,to,snr_db\nanna,ridge,-10"})
    narrow_db = compute_margins_db(load_scenario(directory), [0, 1])[0, 1]
    (directory / "scenario.toml").write_text(f"radio.{setting}")
    with pytest.raises(InputError, match=r"links.csv:2: .* from 250 to 500 kHz; .* bandwidth_khz"):
        load_scenario(directory)
    (directory / "links.csv").write_text("from,to,snr_db,bandwidth_khz\nanna,ridge,-10,250")
    wide_db = compute_margins_db(load_scenario(directory), [0, 1])[0, 1]
    assert narrow_db - wide_db == pytest.approx(3, abs=0.1)


@pytest.mark.parametrize("bandwidth_khz", [62.5, 125, 250])
def test_path_loss_does_not_follow_the_bandwidth_of_the_scenario(bandwidth_khz, create_directory):
    files = {
        "scenario.toml": f"radio.bandwidth_khz = {bandwidth_khz}",
        "links.csv": "from,to,rssi,snr,Bandwidth (kHz)\nanna,ridge,,-10,125\nanna,ridge,-97,6,",
    }
    [link] = load_scenario(create_directory(files)).links
    assert link.path_loss_db == pytest.approx(22 + (127 + 97) / 2, abs=0.05)


@pytest.mark.parametrize("value", ["325 m", "6288 ft"])
def test_height_that_may_be_an_elevation_is_refused(value, create_directory):
    files = {"nodes.csv": f"name,kind,lat,lon,Height\npeak,repeater,46,8,{value}"}
    with pytest.raises(InputError, match=r":2: the column 'Height' .* the ground's elevation"):
        load_scenario(create_directory(files))


@pytest.mark.parametrize(("heading", "height_m"), [("Height (m)", 12), ("Mast height (m)", 325)])
def test_height_of_a_mast_is_read(heading, height_m, create_directory):
    files = {"nodes.csv": f"name,kind,lat,lon,{heading}\npeak,repeater,46,8,{height_m}"}
    assert load_scenario(create_directory(files)).nodes[0].antenna_height_m == height_m


@pytest.mark.parametrize("is_candidate", [False, True])
def test_height_that_equals_a_low_summit_is_refused(is_candidate, tmp_path):
    def read_height_m(heading, height_m):
        path = tmp_path / ("summits.csv" if is_candidate else "valley/nodes.csv")
        path.write_text(f"name,kind,lat,lon,{heading}\npeak,repeater,39.05,-120.95,{height_m}")
        scenario = load_scenario(tmp_path / "valley")
        [node] = read_candidates(path, scenario) if is_candidate else scenario.nodes
        return node.antenna_height_m

    write_ridge_scenario(tmp_path / "valley", np.full((120, 120), 38))
    assert read_height_m("Height (m)", 12) == 12
    assert read_height_m("Mast height (m)", 41) == 41
    with pytest.raises(InputError, match=r":2: the column 'Height' has 41 m, .* 38 m in dem.tif"):
        read_height_m("Height (m)", 41)


def test_zone_18s_is_refused_only_where_chile_is_its_other_reading():
    assert parse_position("18S 323400 4307400") == pytest.approx((38.9, -77.04), abs=0.01)
    assert parse_position("18 south 672000 4266000") == pytest.approx((-51.73, -72.51), abs=0.01)
    with pytest.raises(ValueError, match="is ambiguous"):
        parse_position("18S 672000 4266000")


@pytest.mark.parametrize(
    ("northings_m", "expected"),
    [
        ([0, 80, 3160, 240, 320], [2]),
        ([0, 3000, 6000, 9000, 12_000], []),  # A helicopter in transit,
        ([0, 3000, 6000, 3000, 0], []),  # and one that turns.
        ([0, 0, 1200, 0, 0], []),  # A truck that turns.
    ],
)
def test_single_distant_fix_of_a_slow_track_is_a_spike(northings_m, expected):
    track = [Waypoint(60 * i, 46 + m / METRES_PER_DEGREE, 8) for i, m in enumerate(northings_m)]
    assert find_jumps(track) == (expected, [])


@pytest.mark.parametrize("title", ["Season 01.06.2026 - 30.09.2026", "On 906.875 / 915.125 MHz"])
def test_title_with_dates_or_frequencies_is_no_position(title, create_directory):
    text = f"{title}\nname,kind,lat,lon\nanna,handheld,39.3,-121\nben,handheld,39.31,-121\n"
    assert len(load_scenario(create_directory({"nodes.csv": text})).nodes) == 2


@pytest.mark.parametrize("template", ["{row}\n{table}", "{table}\n{row}\n{table}"])
def test_row_that_may_be_a_node_or_a_title_is_refused(template, create_directory):
    table = "name,kind,lat,lon\nanna,handheld,39.3,-121\n"
    text = template.format(row="Water tower 39.31 -121.05", table=table)
    with pytest.raises(InputError, match="may be a node or a title"):
        load_scenario(create_directory({"nodes.csv": text}))


def test_heights_are_masts_unless_most_of_one_kind_equal_the_ground(tmp_path):
    def load_nodes(*rows):
        nodes = "\n".join(["name,kind,lat,lon,Height (m)", *rows])
        ground_m = np.tile(np.where(np.arange(120) < 60, 14, 40), (120, 1))
        return load_scenario(write_ridge_scenario(tmp_path, ground_m, nodes)).nodes

    harbour, hill = "harbour,repeater,39.05,-120.96,12", "hill,repeater,39.05,-120.94"
    assert [node.antenna_height_m for node in load_nodes(harbour, f"{hill},12")] == [12, 12]
    radios = [f"radio-{index},handheld,39.06,-120.94,1.5" for index in range(3)]
    with pytest.raises(InputError, match=":2: the column 'Height' has 12 m"):
        load_nodes(harbour, f"{hill},41", *radios)
