"""The search and selection rules, on given summaries."""

import math

import pytest

from cellmesh.baselines.options import ManagedFloodOptions, RepeaterFloodOptions, parse_options
from cellmesh.cli.experiment import finish_experiment
from cellmesh.errors import InputError
from cellmesh.planning import capacity
from cellmesh.planning.cases import Case, CaseResult, Variant, run_cases
from cellmesh.planning.comparison import select_rows
from cellmesh.planning.routers import rank_repeaters
from cellmesh.planning.series import generate_valleys, vary_radios
from cellmesh.planning.tables import format_ratio, list_capacity_conclusions
from cellmesh.planning.variants import list_capacity_variants, list_comparison_variants
from cellmesh.protocol.provisioning import Member
from cellmesh.protocol.provisioning import NodeKind as MemberKind
from cellmesh.scenario.generator import GeneratorSettings
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import ChannelConfig, Node, NodeKind, Scenario, Settings
from cellmesh.sweep.executor import open_executor


def create_result(case, on_time_ratio, p95_s, max_s=None):
    staleness = {"sample_count": 1, "p95": p95_s, "max": max_s}
    summary = {
        "seed": case.scenario.settings.seed if case.scenario else 1,
        "intended_delivery_ratio": on_time_ratio,
        "intended_delivery_count": 0 if on_time_ratio is None else 1,
        "message_on_time_ratio": on_time_ratio,
        "message_delay_s": {"sample_count": 0 if on_time_ratio is None else 1},
        "position_staleness_s": staleness,
        "telemetry_staleness_s": staleness,
        "status_staleness_s": {"sample_count": 0},
    }
    return CaseResult(case, {}, summary, 0)


def search_capacity(monkeypatch, figures, is_eager=False):
    """`figures` maps a variant to the arguments of `create_result` at 2, 3, 4 and more radios."""
    run_sizes = set()

    def look_up_cases(cases, executor):
        for case in reversed(list(cases)) if is_eager else cases:
            radio_count = len(case.scenario.nodes) - 1
            run_sizes.add(radio_count)
            yield create_result(case, *figures[case.variant][radio_count - 2])

    monkeypatch.setattr(capacity, "run_cases", look_up_cases)
    variants = {
        variant.protocol: [each for each in figures if each.protocol == variant.protocol]
        for variant in figures
    }
    radio_counts = range(2, 2 + max(map(len, figures.values())))
    search = capacity.CapacitySearch(
        variants, generate_valleys(GeneratorSettings(), radio_counts, [1, 2])
    )
    return search.measure_curves(None, lambda result: None), run_sizes


def test_one_variant_must_meet_both_limits(monkeypatch):
    figures = {
        Variant("flood", "texts"): [(1, 500), (1, 500), (1, 500)],
        Variant("flood", "positions"): [(0.99, 120), (0.989, 30), (None, 30)],
    }
    (curve,), _ = search_capacity(monkeypatch, figures)
    assert curve.capacity == 2
    assert curve.points[0].variant.name == "positions"


@pytest.mark.parametrize(("is_eager", "expected_last_run_size"), [(False, 6), (True, 7)])
def test_search_ends_after_two_stale_sizes_in_any_completion_order(
    monkeypatch, is_eager, expected_last_run_size
):
    figures = {Variant("flood"): [(1, 10), (1, 121), (1, 10), (1, 121), (1, None), (1, 10)]}
    (curve,), run_sizes = search_capacity(monkeypatch, figures, is_eager)
    assert max(run_sizes) == expected_last_run_size
    assert [point.size for point in curve.points] == [2, 3, 4, 5, 6]
    assert curve.capacity == 4


def test_conclusions_name_failed_smaller_sizes_and_the_ratio(monkeypatch):
    figures = {
        Variant("cells"): [(1, 10, 60), (0.9, 10, 61), (1, 10, 61), (1, 10, None)],
        Variant("flood"): [(1, 10), (0.9, 10), (0.9, 10), (0.9, 10)],
    }
    curves, _ = search_capacity(monkeypatch, figures)
    assert list_capacity_conclusions(curves)[4:] == [
        "  cells: 5 (the largest size tried; not 3), 2.5 times the best flooding",
        "  flood: 2 (not 3)",
        "Most radios at which no copy is more than 60 s stale:",
        "  cells: 2 (not 3)",
    ]


def test_default_radio_factors_end_at_the_node_limit():
    assert list(vary_radios(load_scenario("millbrook"), (), [1]).scenarios) == [300, 600, 900]


def test_comparison_shows_each_baseline_at_its_best_for_each_kind_of_traffic():
    figures = [
        ("cells", "default", 1, 20),
        ("flood", "a", 0.9, 4000),
        ("flood", "b", 0.5, 300),
        ("flood", "c", 0.9, 3000),
        ("flood-repeaters", "a", None, 900),
        ("flood-repeaters", "b", None, 800),
    ]
    rows = select_rows([create_result(Case(None, Variant(*row[:2])), *row[2:]) for row in figures])
    assert [(label, result.case.variant.name) for label, result in rows] == [
        ("cells", "default"),
        ("flood, best for messages", "c"),
        ("flood, best for positions", "b"),
        ("flood-repeaters, best", "b"),
    ]


def test_ratio_is_never_rounded_up_to_a_limit():
    ratios = (0.9899, 0.99, 0.99999, math.nan)
    assert list(map(format_ratio, ratios)) == ["98.9%", "99.0%", "99.9%", "-"]


@pytest.mark.parametrize(
    ("protocol", "options_type"),
    [("flood", ManagedFloodOptions), ("flood-repeaters", RepeaterFloodOptions)],
)
def test_every_variant_has_valid_options(protocol, options_type):
    variants = list_comparison_variants(protocol, load_scenario("district"))
    for variant in variants + list_capacity_variants(protocol):
        assert parse_options(variant.options, options_type).node_table_size == 0


def create_line_scenario():
    """Repeaters reach 21 km to each other and 6 km to a radio."""

    def create_node(name, kind, east_m):
        height_m = 15 if kind is NodeKind.REPEATER else 1.5
        return Node(name, kind, 0, east_m / METRES_PER_DEGREE, height_m, 22, ())

    repeaters = {"East": 30_000, "Bridge": 15_000, 'West, "old" mast': 0}
    radios_east_m = [-1000] * 5 + [31_000] * 3
    nodes = [create_node(name, NodeKind.REPEATER, east_m) for name, east_m in repeaters.items()]
    nodes += [create_node(f"r{i}", NodeKind.HANDHELD, m) for i, m in enumerate(radios_east_m)]
    return Scenario("line", Settings(channel=ChannelConfig(shadowing_db=0)), tuple(nodes))


def test_routers_are_ranked_by_coverage_and_stay_connected():
    assert rank_repeaters(create_line_scenario()) == ['West, "old" mast', "Bridge", "East"]


def test_router_names_survive_the_options():
    scenario = create_line_scenario()
    options = Variant("flood", router_count=2).resolve_options(scenario)
    members = [Member(0, node.name, MemberKind.REPEATER, (), b"") for node in scenario.nodes[:3]]
    is_router = parse_options(options, ManagedFloodOptions).is_router
    assert list(map(is_router, members)) == [False, True, True]


def test_failed_case_is_named():
    case = Case(create_line_scenario(), Variant("flood", "typo", {"hop_limt": "3"}))
    with (
        pytest.raises(InputError, match=r"flood \(typo\) on line, seed 1: .*hop_limt"),
        open_executor(1) as executor,
    ):
        list(run_cases([case], executor))


def test_broken_promise_is_named_and_fails_the_command(tmp_path):
    summary = {"safety_violation_count": 0, "false_gone_count": 3, "late_gone_count": 0}
    result = CaseResult(Case(create_line_scenario(), Variant("cells")), {}, summary, 1)
    with pytest.raises(SystemExit, match="1"):
        finish_experiment(tmp_path, "table", [result])
    expected = "A promise is broken by cells (default) on line, seed 1: false_gone_count=3\n"
    assert (tmp_path / "table.txt").read_text().endswith(expected)
