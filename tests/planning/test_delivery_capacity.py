"""The size up to which messages are delivered, on given summaries."""

from cellmesh.planning.capacity import Point
from cellmesh.planning.cases import Case, Variant
from cellmesh.planning.charts import draw_capacity
from cellmesh.planning.tables import list_capacity_conclusions, list_capacity_rows
from tests.planning.test_selection import create_result, search_capacity


def test_any_variant_may_meet_the_delivery_limit(monkeypatch):
    figures = {
        Variant("flood", "texts"): [(1, 500), (1, 500), (0.9, 500)],
        Variant("flood", "positions"): [(1, 30), (0.98, 30), (0.98, 30)],
    }
    curves, _ = search_capacity(monkeypatch, figures)
    assert (curves[0].delivery_capacity, curves[0].capacity) == (3, 2)
    assert list_capacity_conclusions(curves)[1] == "  flood: 3 (not 4)"
    assert [row[1:4] for row in list_capacity_rows(curves)[1:]] == [
        ("2", "positions", "100.0%"),
        ("3", "positions", "98.0%"),
        ("3", "texts", "100.0%"),
        ("4", "positions", "98.0%"),
    ]


def test_size_without_samples_has_a_row_and_a_chart(monkeypatch, tmp_path):
    curves, _ = search_capacity(monkeypatch, {Variant("cells"): [(None, 10)]})
    draw_capacity(tmp_path / "chart.png", "title", curves)
    assert (tmp_path / "chart.png").stat().st_size
    assert "no samples" in list_capacity_rows(curves)[1]


def test_seed_without_messages_does_not_fail_a_size():
    variant = Variant("cells")
    point = Point(2, variant, [create_result(Case(None, variant), each, 10) for each in (1, None)])
    assert point.delivers_messages()
    assert point.is_within_limits()
