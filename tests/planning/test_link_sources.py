"""A site that `links.csv` does not describe is told apart from those that it does."""

import json

import pytest
from click.testing import CliRunner

from cellmesh.cli.main import main

NODES_CSV = """name,kind,latitude,longitude
ridge,repeater,39.400,-121.1
new-site,repeater,39.401,-121.1
ana,handheld,39.402,-121.1
ben,handheld,39.403,-121.1
"""


def run_coverage(directory, ben_loss_db, *options):
    (directory / "nodes.csv").write_text(NODES_CSV)
    links = f"from,to,path_loss_db\nridge,ana,100\nridge,ben,{ben_loss_db}\n"
    (directory / "links.csv").write_text(links)
    result = CliRunner().invoke(main, ["coverage", str(directory), *options])
    assert result.exit_code == 0, result.output
    return result.stdout


def test_listed_and_modelled_links_are_counted_separately(tmp_path, caplog):
    rows = json.loads(run_coverage(tmp_path, 190, "--json"))["repeater_sources"]
    assert [tuple(row.values()) for row in rows] == [
        ("new-site", 0, 2, ["ben"]),
        ("ridge", 1, 0, []),
    ]
    assert "links.csv has no row for 'new-site'" in caplog.text
    assert "new-site 0 2 ben" in " ".join(run_coverage(tmp_path, 190).split())


@pytest.mark.parametrize(("ben_loss_db", "is_shaded"), [(100, True), (190, False)])
def test_map_shades_no_range_that_the_links_contradict(ben_loss_db, is_shaded, tmp_path):
    run_coverage(tmp_path, ben_loss_db, "--map", str(tmp_path / "map.svg"))
    text = (tmp_path / "map.svg").read_text()
    assert ("In range of two or more" in text) == is_shaded
    assert ("Range is not shaded" in text) != is_shaded
