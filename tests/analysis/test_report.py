import json
import math
import re
import shutil
from dataclasses import replace
from itertools import pairwise

import lxml.html
import msgspec
import pytest
from click.testing import CliRunner

from cellmesh.analysis.report.formatting import format_duration, format_share
from cellmesh.analysis.report.node_map import build_node_map
from cellmesh.analysis.report.page import render_report
from cellmesh.analysis.report.results import Distribution, PromiseVerdict, load_results
from cellmesh.analysis.report.timeline import BOTTOM, TOP, Timeline
from cellmesh.analysis.verdicts import PROMISE_TEXTS, Outcome
from cellmesh.cli.main import main
from cellmesh.scenario.model import Action, Event, Message
from cellmesh.simulation.runner import run_scenario
from cellmesh.simulation.setup import RunSetup
from tests.support.browser import launch_browser
from tests.support.channel import create_layout, create_node

MARKUP_NAME = "<img src=x onerror=alert(1)>"
FORMULA_NAME = "=1+1"
REPEATER_NAME = '</svg>"{{ridge}}&'


def simulate(output_directory, nodes, **fields):
    scenario = create_layout(nodes)
    settings = replace(scenario.settings, warmup_s=400, duration_s=900)
    run_scenario(RunSetup(replace(scenario, settings=settings, **fields)), output_directory)
    return output_directory


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    nodes = [
        create_node(REPEATER_NAME, 0, 100, height_m=15, kind="repeater"),
        create_node(MARKUP_NAME, 3_000, track=[(0, 3_000, 0), (900, 3_000, 1_000)]),
        create_node(FORMULA_NAME, -3_000),
        create_node("isolated", 40_000),
    ]
    return simulate(
        tmp_path_factory.mktemp("report") / "run",
        nodes,
        messages=(Message(450, 2, MARKUP_NAME, "hello"), Message(470, 1, "#all", "hello")),
        events=(Event(800, Action.CRASH, (1,)), Event(820, Action.START, (1,))),
    )


@pytest.fixture
def output_directory(finished_run, tmp_path):
    return shutil.copytree(finished_run, tmp_path / "run")


@pytest.fixture
def clean_results(finished_run):
    return replace_summary(
        load_results(finished_run),
        promises=dict.fromkeys(PROMISE_TEXTS, PromiseVerdict(Outcome.KEPT, "")),
        intended_delivery_ratio=1,
        intended_delay_s=Distribution(3, 1, p99=60),
        cut_off_s={},
    )


def replace_summary(results, **fields):
    return replace(results, summary=msgspec.structs.replace(results.summary, **fields))


def write_report(output_directory, *options):
    return CliRunner().invoke(main, ["report", str(output_directory), *map(str, options)])


def get_headline(results):
    [headline] = lxml.html.fromstring(render_report(results)).find_class("headline")
    return " ".join(headline.text.split())


def test_page_works_offline_and_shows_names_as_text(output_directory):
    assert write_report(output_directory).exit_code == 0
    url = (output_directory / "report.html").as_uri()
    request_urls, console_messages = [], []
    with launch_browser() as browser:
        page = browser.new_page(viewport={"width": 400, "height": 800}, offline=True)
        page.on("request", lambda request: request_urls.append(request.url))
        page.on("console", lambda message: console_messages.append(message.text))
        page.goto(url)
        assert page.locator("img, script").count() == 0
        names = page.locator("#radios td:first-child").all_inner_texts()
        assert (names[0], sorted(names[1:])) == ("isolated", [MARKUP_NAME, FORMULA_NAME])
        assert FORMULA_NAME in page.locator("#messages td").all_inner_texts()
        assert page.locator("#topology td").first.inner_text() == "isolated for 8.4 min"
        assert page.locator("#repeaters td").first.inner_text() == REPEATER_NAME
        assert page.locator("#map .node").count() == 8
        assert page.locator("#map .node.staleness-5").count() == 2
        assert page.locator("#timeline .fault").all_text_contents() == [
            f"0:13:20 crash {MARKUP_NAME}",
            f"0:13:40 start {MARKUP_NAME}",
        ]
        assert page.evaluate("document.documentElement.scrollWidth") == 400
    assert (request_urls, console_messages) == ([url], [])


def test_page_shows_the_checkers_figures(finished_run):
    summary = json.loads((finished_run / "summary.json").read_text())
    page = lxml.html.fromstring(render_report(load_results(finished_run)))
    assert page.xpath("//div[@class='figures']//strong/text()") == [
        "75%",  # "isolated" misses the message to #all.
        format_duration(summary["message_delay_s"]["p99"]),
        format_duration(summary["ack_delay_s"]["p99"]),
        format_duration(summary["position_staleness_s"]["p95"]),
    ]
    assert page.xpath("//*[@id='repeaters']//td[2]/text()") == [
        format_share(summary["max_duty_cycle"]["repeater"])
    ]


def test_radios_with_missed_messages_then_stale_positions_come_first(clean_results):
    def list_worst_radios(first_fields, second_fields):
        nodes = list(clean_results.nodes)
        nodes[1] = msgspec.structs.replace(nodes[1], **first_fields)
        nodes[2] = msgspec.structs.replace(nodes[2], **second_fields)
        page = lxml.html.fromstring(render_report(replace(clean_results, nodes=nodes)))
        return page.xpath("//*[@id='radios']//td[1]/text()")[1:]  # After "isolated".

    stale = {"position_staleness_as_reader_p95_s": 5_000}
    assert list_worst_radios({}, stale) == [FORMULA_NAME, MARKUP_NAME]
    for fields in ({"intended_undelivered_as_recipient_count": 1}, {"cut_off_s": 1}):
        assert list_worst_radios(fields, stale)[0] == MARKUP_NAME


def test_report_opens_with_one_sentence(clean_results):
    page = lxml.html.fromstring(render_report(clean_results))
    assert page.xpath("//p")[0].text == (
        "This valley works: 100% of messages reached the people they were meant for, "
        "nearly all within 60 s."
    )
    assert page.find_class("conclusion")[0].text == "Every promise was kept."


def test_printed_charts_keep_their_titles_and_are_legible_in_greyscale(finished_run):
    with launch_browser() as browser:
        page = browser.new_page(viewport={"width": 718, "height": 1000})  # A4 within 1 cm margins.
        page.set_content(render_report(load_results(finished_run)))
        page.emulate_media(media="print")

        def list_styles(selector, name):
            script = f"nodes => nodes.map(node => getComputedStyle(node).{name})"
            return page.locator(selector).evaluate_all(script)

        def compute_luma(selector):
            red, green, blue = map(
                int, re.findall(r"\d+", list_styles(selector, "backgroundColor")[0])
            )
            return 0.299 * red + 0.587 * green + 0.114 * blue

        expected = ["avoid"] * page.locator("svg").count()
        assert list_styles(":has(> h3):has(> figure)", "breakInside") == expected
        sizes_px = page.locator("svg text").evaluate_all(
            "nodes => nodes.map(n => parseFloat(getComputedStyle(n).fontSize) * n.getCTM().a)"
        )
        assert min(sizes_px) >= 10
        assert set(list_styles("svg text", "fill")) == {"rgb(0, 0, 0)"}
        for name, count in (("staleness", 5), ("series", 2)):
            lumas = sorted(compute_luma(f".swatch.{name}-{index}") for index in range(count))
            assert min(lighter - darker for darker, lighter in pairwise(lumas)) > 40


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"promises": {"versions": PromiseVerdict(Outcome.BROKEN, "")}}, "does not work: some"),
        ({"promises": {"staleness": PromiseVerdict(Outcome.MISSED, "")}}, "at times out of date"),
        ({"cut_off_s": {"isolated": 1}}, "works, but part of it was out of contact"),
        ({"intended_delay_s": Distribution(3, 1, p99=60.1)}, "works, but slowly"),
        ({"intended_delivery_ratio": 0.9999}, "works, but not for everyone: 99.9%"),
        (
            {"intended_delivery_ratio": 0.2, "intended_delay_s": Distribution(5, None, p99=None)},
            "does not work: only 20% of messages",
        ),
    ],
)
def test_headline_reports_each_miss(clean_results, fields, expected):
    assert expected in get_headline(replace_summary(clean_results, **fields))


@pytest.mark.parametrize("kind", ["handheld", "repeater"])
def test_single_node_has_a_report_without_figures(tmp_path, kind):
    results = load_results(simulate(tmp_path / "run", [create_node("alone", 100, kind=kind)]))
    assert "cannot say whether the valley works" in get_headline(results)


def test_chart_keeps_the_worst_sample_and_marks_infinity():
    axis = Timeline(create_layout([create_node("a", 0)]))
    samples = [(0, 0), (600, 2), (600.1, 600), (1_200, math.inf), (1_800, math.nan), (2_400, 1)]
    [series] = axis.build_chart({"delay": samples}).series
    assert series.polylines == [
        [(axis.compute_x(0), BOTTOM), (axis.compute_x(600), TOP)],
        [(axis.compute_x(2_400), BOTTOM)],
    ]
    assert series.infinite_x == [axis.compute_x(1_200)]


def test_map_has_north_up_and_draws_a_distant_node_at_its_edge():
    nodes = [create_node(f"n{index}", index * 100, index * 10) for index in range(100)]
    layout = build_node_map(create_layout([*nodes, create_node("distant", 200_000)]))
    (west_x, south_y), (east_x, north_y) = layout.points[0], layout.points[99]
    assert (layout.outlier_count, layout.scale_bar_label) == (1, "2 km")
    assert east_x - west_x == pytest.approx(layout.scale_bar_width * 9.9 / 2, rel=0.01)
    assert east_x - west_x == pytest.approx(10 * (south_y - north_y), rel=0.01)


@pytest.mark.parametrize(
    ("duration_s", "expected"),
    [(0.3, "0.3 s"), (60, "60 s"), (60.01, "61 s"), (181, "3.1 min"), (math.inf, "never")],
)
def test_duration_rounds_up(duration_s, expected):
    assert format_duration(duration_s) == expected


@pytest.mark.parametrize(
    ("share", "expected"), [(0, "0%"), (1e-6, "0.1%"), (0.064, "6.4%"), (0.99999, "99.9%")]
)
def test_share_never_rounds_to_none_or_all(share, expected):
    assert format_share(share) == expected


def test_command_replaces_a_report_but_no_other_file(output_directory):
    assert [write_report(output_directory).exit_code for _ in range(2)] == [0, 0]
    summary_path = output_directory / "summary.json"
    expected = summary_path.read_bytes()
    result = write_report(output_directory, "--output", summary_path)
    assert (result.exit_code, summary_path.read_bytes()) == (2, expected)


def test_command_refuses_an_unwritable_path(output_directory):
    result = write_report(output_directory, "--output", output_directory / "absent" / "a.html")
    assert result.exit_code == 2
    assert "cannot write" in result.output


@pytest.mark.parametrize(
    ("file_name", "content", "expected"),
    [
        ("summary.json", None, "No such file"),
        ("summary.json", "{", "truncated"),
        ("summary.json", '{"format_version": 99}', "format_version=99"),
        ("details/timeline.csv", "time_s\nsoon\n", "time_s"),
        ("details/nodes.csv", "name\n", "names differ"),
    ],
)
def test_command_names_the_damaged_file(output_directory, file_name, content, expected):
    path = output_directory / file_name
    path.unlink()
    if content:
        path.write_text(content)
    result = write_report(output_directory)
    assert result.exit_code == 2
    assert file_name in result.output
    assert expected in result.output
