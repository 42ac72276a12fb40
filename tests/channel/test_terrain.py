import math

import numpy as np
import pytest

from cellmesh.channel.propagation import Propagation
from cellmesh.errors import InputError
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.generator import populate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Link
from cellmesh.scenario.writing import write_scenario
from tests.support.channel import create_listening_medium

NODES = (
    "name,kind,lat,lon,Site height (ft)\n"
    "home,handheld,39,-121\nnear,handheld,39.001,-121\nfar,handheld,39.2,-121\n"
)


def load_valley(directory, links, nodes=NODES):
    (directory / "scenario.toml").write_text("[channel]\nfading_db = 0\nloss_probability = 0")
    (directory / "nodes.csv").write_text(nodes)
    (directory / "links.csv").write_text("From,To,RSSI,SNR (dB),Blocked\n" + links)
    return load_scenario(directory)


def test_site_height_adds_to_the_antenna_height(tmp_path):
    flat, raised = (
        Propagation(load_valley(tmp_path, "", nodes)).compute_mean_power_mw(0)
        for nodes in (NODES, NODES.rstrip() + ",100")
    )
    assert raised[0, 2] / flat[0, 2] == pytest.approx(((30.48 + 1.5) / 1.5) ** 2)
    assert raised[0, 1] == flat[0, 1]


@pytest.mark.parametrize(
    ("rows", "expected_db"),
    [
        ("home,far,-100 dBm", 122),
        ("home,far,,-10", 146),  # The noise floor is -114 dBm.
        ("home,far,-105,-10", 146),  # The RSSI of a weak signal is that of the noise.
        ("home,far,-80,6.5", 102),  # The SNR of a strong signal saturates.
        ("home,far,-100\nfar,home,-110", 127),
        ("far,home,,,yes", math.inf),
    ],
)
def test_rows_become_a_path_loss(rows, expected_db, tmp_path):
    assert load_valley(tmp_path, rows).links == (Link(0, 2, expected_db),)


def test_known_links_replace_the_formula_in_the_medium_and_in_the_ground_truth(tmp_path):
    flat_power_mw = Propagation(load_valley(tmp_path, "")).compute_mean_power_mw(0)
    scenario = load_valley(tmp_path, "far,home,-110\nhome,near,,,yes")
    medium = create_listening_medium(scenario)
    receptions = medium.end_transmission(medium.start_transmission(0, 0, 10, 17))
    assert (receptions.receivers.tolist(), receptions.rssi_dbm.tolist()) == ([2], [-115])
    propagation = medium.propagation
    assert propagation.compute_links(0)[0].tolist() == [False, False, True]
    positions_m = propagation.mobility.compute_paths_m([0, 1])
    pair_links = propagation.compute_pair_links(positions_m, np.array([0, 2]), np.array([1, 0]))
    assert pair_links.tolist() == [[False, True]] * 2
    assert propagation.compute_mean_power_mw(0)[1, 2] == flat_power_mw[1, 2]


def test_terrain_survives_generation_writing_and_removal(tmp_path, tmp_path_factory):
    nodes = NODES + "peak,truck,39.1,-121,500\nfree,truck,39.1,-121\n"
    scenario = populate_scenario(load_valley(tmp_path, "far,near,-110\nhome,near,,,yes", nodes))
    assert [node.name for node in scenario.nodes if node.track] == ["free"]
    output_directory = tmp_path_factory.mktemp("written") / scenario.name
    write_scenario(scenario, output_directory)
    assert load_scenario(output_directory) == scenario
    assert remove_nodes(scenario, ["home"]).links == (Link(0, 1, 132),)


def test_link_of_a_moving_node_gets_a_warning(tmp_path, caplog):
    (tmp_path / "tracks.csv").write_text("name,time_s,lat,lon\nfar,0,39,-121")
    load_valley(tmp_path, "far,home,-110")
    assert "apply along the whole track of far" in caplog.text


def test_invalid_rows_are_reported_together(tmp_path):
    rows = "home,fra,100\nhome,near\nhome,near,-90,,yes\nfar,far,-90\nhome,far,-90\nfar,home,,,y"
    with pytest.raises(InputError) as caught:
        load_valley(tmp_path, rows)
    for expected in (
        ":2: unknown node 'fra'",
        ":2: rssi_dbm='100' is outside",
        ":3,4: a link needs exactly one of",
        ":5: from and to are the same node",
        ":7: the pair of nodes is both measured and blocked",
    ):
        assert expected in str(caught.value)
