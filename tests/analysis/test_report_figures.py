"""The report agrees with the other commands, and with the history."""

import json
import os
import shutil
import signal
from dataclasses import replace

import lxml.html
import pytest
from click.testing import CliRunner

from cellmesh.analysis import details
from cellmesh.analysis.checker import check_run
from cellmesh.analysis.replacement import open_replacement
from cellmesh.analysis.report.formatting import format_mean_count
from cellmesh.analysis.report.page import render_report
from cellmesh.analysis.report.results import load_results
from cellmesh.cli.main import main
from cellmesh.scenario.generator import populate_scenario
from cellmesh.scenario.ground import describe_ground_caveat
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import Link
from cellmesh.simulation.forking import fork_process
from tests.support.channel import create_layout, create_node
from tests.support.history_builder import HistoryBuilder

# Under seed 1 alone, no repeater's loss cuts off a radio.
NODES_CSV = """name,kind,latitude,longitude,channels
ridge,repeater,39.3700,-121.0200,
tower,repeater,39.3950,-120.9700,
base,base,39.3650,-121.0300,#all #command
ana,handheld,39.3900,-120.9800,#all #crew-1
ben,handheld,39.3905,-120.9790,#all #crew-1
engine-7,vehicle,39.3780,-121.0000,#all
"""


def render_page(history):
    return lxml.html.fromstring(render_report(load_results(history.output_directory)))


def test_critical_repeater_is_that_of_coverage(tmp_path):
    (tmp_path / "nodes.csv").write_text(NODES_CSV)
    scenario = populate_scenario(load_scenario(tmp_path / "nodes.csv"))
    history = HistoryBuilder(tmp_path / "run", scenario)
    summary = history.check().summary
    result = CliRunner().invoke(main, ["coverage", str(tmp_path / "run/scenario"), "--json"])
    first = json.loads(result.stdout)["repeaters"][0]
    name, count = first["name"], first["max_cut_off_count"]
    assert summary["critical_repeater"] == {"name": name, "max_cut_off_count": count}
    cells = render_page(history).xpath(f"//*[@id='repeaters']//tr[td='{name}']/td[last()]/text()")
    assert cells == [str(count)]


def test_only_repeater_is_the_most_needed_one(tmp_path):
    nodes = [create_node("ridge", 0, 100, height_m=15, kind="repeater")]
    scenario = create_layout([*nodes, create_node("ana", 100), create_node("ben", 200)])
    history = HistoryBuilder(tmp_path / "run", scenario)
    assert history.check().summary["critical_repeater"] == {"name": "ridge", "max_cut_off_count": 0}
    topology = render_page(history).get_element_by_id("topology").text_content()
    assert "ridge (the only repeater of some radios; losing it cuts off none)" in topology


@pytest.mark.parametrize(
    ("mean_count", "expected"), [(0, "0"), (0.02, "under 1"), (0.5, "1"), (29.5, "30")]
)
def test_radios_are_counted_in_whole_numbers(mean_count, expected):
    assert format_mean_count(mean_count) == expected


def test_report_of_a_failing_valley_does_not_praise_it(history):
    history.add_action(300, "partition", 2)
    history.deliver(1, 503, history.send(0, 500))
    history.check()
    page = render_page(history)
    [headline] = page.find_class("headline")
    assert "does not work" in headline.text
    assert "This assumes flat ground." in headline.getnext().text_content()
    assert page.find_class("conclusion")[0].text.startswith("Only 50% of the deliveries were made.")


def test_flat_ground_caveat_covers_the_pairs_that_are_not_listed():
    scenario = create_layout([create_node(name, 0) for name in "abc"])
    links = (Link(0, 1, 100), Link(0, 2, 100), Link(1, 2, 100))
    assert "links.csv does not list" in describe_ground_caveat(replace(scenario, links=links[:2]))
    assert describe_ground_caveat(replace(scenario, links=links)) == ""


@pytest.mark.parametrize("has_earlier_columns", [False, True])
def test_slowest_messages_include_recipients_out_of_contact(history, has_earlier_columns):
    history.deliver(1, 503, history.send(0, 500, "node-1"))
    history.add_action(550, "partition", 2)
    history.add_action(1000, "heal")
    history.deliver(2, 1200, history.send(0, 600, "node-2"))
    history.deliver(1, 210, history.send(0, 200, "node-1"))  # Within the warm-up.
    history.send(0, 300)  # Of the warm-up, but never delivered.
    history.check()
    if has_earlier_columns:
        path = history.output_directory / "details/messages.csv"
        lines = path.read_text().splitlines()
        path.write_text("".join(line.rsplit(",", 3)[0] + "\n" for line in lines))
    rows = render_page(history).xpath("//*[@id='messages']//tr[td]")
    assert [row.xpath("td/text()")[2:] for row in rows] == [
        ["#all", "never", "node-1", "2 of 2"],
        ["node-2", "10 min", "node-2", "0 of 1"],
        ["node-1", "3 s", "node-1", "0 of 1"],
    ]


def test_report_explains_a_false_gone_report(history):
    history.show(1, 2, history.write(0, 1, "here"))
    history.record(1, 600, "owner_gone", 0)
    history.check()
    page = render_page(history)
    assert "in contact were reported gone (1 time)" in page.find_class("headline")[0].text
    assert "in contact was reported gone" in page.get_element_by_id("promises").text_content()
    assert "no terrain" not in page.text_content()


@pytest.mark.filterwarnings("error::FutureWarning")
def test_check_raises_no_future_warning(history):
    assert history.check().exit_status == 0


def test_interrupted_check_leaves_the_earlier_results_whole(history, monkeypatch):
    def read_files():
        paths = history.output_directory.rglob("*")
        return {path: path.read_bytes() for path in paths if path.is_file()}

    def interrupt(value):
        raise KeyboardInterrupt

    history.deliver(1, 503, history.send(0, 500, "node-1"))
    history.check()
    expected = read_files()
    monkeypatch.setattr(details, "_format_field", interrupt)
    with pytest.raises(KeyboardInterrupt):
        check_run(history.output_directory)
    assert read_files() == expected


def test_earlier_results_without_their_history_give_a_report(history, caplog):
    history.deliver(1, 503, history.send(0, 500, "node-1"))
    history.check()
    path = history.output_directory / "details/messages.csv"
    lines = path.read_text().splitlines()
    path.write_text("".join(line.rsplit(",", 3)[0] + "\n" for line in lines))
    shutil.rmtree(history.output_directory / "history")
    page = render_page(history)
    assert "100% of messages" in page.find_class("headline")[0].text
    assert not page.xpath("//*[@id='messages']")
    assert "omits the slowest messages" in caplog.text


def test_check_removes_the_temporary_file_of_a_killed_check_only(history):
    def kill_while_writing():
        with open_replacement(history.output_directory / "summary.json"):
            os.kill(os.getpid(), signal.SIGKILL)

    history.check()
    os.waitpid(fork_process(kill_while_writing), 0)
    running_check_path = history.output_directory / f".summary.json.{os.getppid()}.tmp"
    running_check_path.touch()
    assert len(list(history.output_directory.glob("*.tmp"))) == 2
    check_run(history.output_directory)
    assert list(history.output_directory.glob("*.tmp")) == [running_check_path]
