"""A node that is added or removed leaves the links between the others as they are."""

from dataclasses import replace

import pytest
from click.testing import CliRunner

from cellmesh.channel.propagation import Propagation
from cellmesh.cli.compare import _list_plans
from cellmesh.cli.main import main
from cellmesh.client.directory import AddedRadio
from cellmesh.errors import InputError
from cellmesh.live.mesh_directory import MeshRequest, create_mesh
from cellmesh.planning.repeater_links import list_repeater_links
from cellmesh.planning.sites import add_sites
from cellmesh.scenario.editing import remove_nodes
from cellmesh.scenario.loading import load_scenario, load_written_scenario
from cellmesh.scenario.scaling import scale_radios
from cellmesh.scenario.writing import write_scenario

# The median longitude rounds to 8.1, and without `c` to 8.0.
NODES_CSV = (
    "name,kind,lat,lon\nwest,repeater,46,7.95\neast,repeater,46,8.12\n"
    "b,handheld,46,8.04\nc,handheld,46,8.06\n"
)
REDUCED_NODES_CSV = NODES_CSV.removesuffix("c,handheld,46,8.06\n")


@pytest.fixture
def nodes_path(tmp_path):
    (tmp_path / "radios.csv").write_text(NODES_CSV)
    return tmp_path / "radios.csv"


def compute_backbone_power_mw(scenario):
    west, east = (scenario.node_index_by_name[name] for name in ("west", "east"))
    return Propagation(scenario).compute_mean_power_mw(0)[west, east]


def test_derived_scenarios_and_their_copies_keep_the_links(nodes_path, tmp_path):
    scenario = load_scenario(nodes_path)
    sites = [replace(scenario.nodes[0], name=f"site-{index}") for index in range(3)]
    derived = [remove_nodes(scenario, ["c"]), add_sites(scenario, sites)]
    derived += [scale_radios(scenario.replace_seed(seed), 0.5).replace_seed(1) for seed in range(4)]
    for index, each in enumerate(derived):
        write_scenario(each, tmp_path / str(index))
        for copy in (each, load_written_scenario(tmp_path / str(index))):
            assert compute_backbone_power_mw(copy) == compute_backbone_power_mw(scenario)


def test_radio_that_joins_a_live_mesh_keeps_the_links(nodes_path):
    nodes_path.write_text(REDUCED_NODES_CSV)
    mesh = create_mesh(MeshRequest(str(nodes_path), None, {}, None))
    extended = mesh.add_radio(AddedRadio("c", "handheld", 46, 8.06, ("#all",)))
    assert compute_backbone_power_mw(extended.scenario) == compute_backbone_power_mw(mesh.scenario)


def test_edit_of_an_imported_node_list_keeps_the_links(nodes_path, tmp_path):
    CliRunner().invoke(main, ["import", str(nodes_path), "--output", str(tmp_path / "valley")])
    (tmp_path / "valley/nodes.csv").write_text(REDUCED_NODES_CSV)
    edited, original = load_scenario(tmp_path / "valley"), load_scenario(nodes_path)
    assert compute_backbone_power_mw(edited) == compute_backbone_power_mw(original)


class RedrawnShadowingError(AssertionError):
    """Without `grid_origin`, nothing records the origin of the earlier node list."""


@pytest.mark.xfail(strict=True, raises=RedrawnShadowingError, reason="bug-shadowing-redrawn.md")
def test_edit_of_a_bare_node_list_keeps_the_links(nodes_path):
    original = load_scenario(nodes_path)
    nodes_path.write_text(REDUCED_NODES_CSV)
    edited = load_scenario(nodes_path)
    assert edited.grid_origin == pytest.approx(original.grid_origin, abs=0.11)
    [before], [after] = (list_repeater_links(each, [1]) for each in (original, edited))
    assert after.margin_db == before.margin_db  # The median path loss stays.
    if after.worst_margin_db != before.worst_margin_db:
        raise RedrawnShadowingError


def test_alternative_has_the_links_of_the_first_plan(nodes_path, tmp_path):
    (tmp_path / "other.csv").write_text(REDUCED_NODES_CSV)
    plans = _list_plans(load_scenario(nodes_path), (), (str(tmp_path / "other.csv"),), None)
    assert len({compute_backbone_power_mw(plan.scenario) for plan in plans}) == 1


def test_origin_of_another_region_is_ignored_with_a_warning(tmp_path, caplog):
    (tmp_path / "nodes.csv").write_text(NODES_CSV)
    (tmp_path / "scenario.toml").write_text("grid_origin = [39.4, -121]")
    assert load_scenario(tmp_path).grid_origin == (46, 8.1)
    assert "grid_origin=[39.4, -121] is ignored" in caplog.text
    (tmp_path / "scenario.toml").write_text("grid_origin = [-121, 39.4]")
    with pytest.raises(InputError, match=r"toml:1: grid_origin=.* is not \[latitude, longitude\]"):
        load_scenario(tmp_path)
