"""The tables of `cellmesh sites`, and its printable page."""

import base64
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import jinja2
import numpy as np

from cellmesh.channel.draws import Floats
from cellmesh.planning.plans import format_range
from cellmesh.planning.sites import Shortfall
from cellmesh.scenario.elevation_grid import decode_elevations
from cellmesh.scenario.model import Node, Scenario
from cellmesh.scenario.presets import describe_modem

MAX_CANDIDATE_ROW_COUNT = 10


class Section(NamedTuple):
    title: str
    rows: Sequence[Sequence[str]]  # The header first.
    notes: Sequence[str] = ()


def _list_site_cells(scenario: Scenario, site: Node) -> tuple[str, ...]:
    ground = "-"
    if scenario.settings.terrain:
        grid = decode_elevations(scenario.settings.terrain)
        [elevation_m] = grid.interpolate_elevations_m(
            grid.locate_cells(*np.array([site.coordinates]).T)
        )
        ground = f"{elevation_m:.0f} m"
    position = f"{site.latitude:.5f},{site.longitude:.5f}"
    return site.name, position, ground, f"{site.antenna_height_m:g} m"


def _format_count(count: float) -> str:
    return "<0.1" if 0 < count < 0.05 else f"{round(count, 1):g}"


def create_site_section(
    scenario: Scenario, sites: Sequence[Node], shortfalls: Sequence[Shortfall], seeds: Sequence[int]
) -> Section:
    cells = [("(now)", "", "", ""), *(_list_site_cells(scenario, site) for site in sites)]
    rows: list[Sequence[str]] = [
        ("SITE", "POSITION", "GROUND", "ANTENNA", "RADIOS WITH NO REPEATER", "WITH NO PATH")
    ]
    for site_cells, shortfall in zip(cells, shortfalls, strict=True):
        counts = shortfall.no_repeater_counts, shortfall.no_path_counts
        rows.append((*site_cells, *(format_range(each, _format_count) for each in counts)))
    return Section(
        f"Sites in the order of their gain, over seeds {seeds[0]} to {seeds[-1]}",
        rows,
        [
            "Each row includes the sites above it. "
            "Roads, land rights and power are not considered.",
            f"This table and the map are for {describe_modem(scenario.settings.radio)}.",
        ],
    )


def create_candidate_section(
    scenario: Scenario, candidates: Sequence[Node], gains: Floats
) -> Section:
    best = np.argsort(-gains, kind="stable")[:MAX_CANDIDATE_ROW_COUNT].tolist()
    return Section(
        f"The best {len(best)} of {len(candidates)} candidates, each added alone",
        [
            ("SITE", "POSITION", "GROUND", "ANTENNA", "GAIN"),
            *((*_list_site_cells(scenario, candidates[i]), f"{gains[i]:.1f}") for i in best),
        ],
        ["A radio gains 1 for a path, 1 for its first repeater, and 0.1 for its second."],
    )


def write_site_page(
    path: Path, title: str, caveats: Sequence[str], sections: Sequence[Section], map_path: Path
) -> None:
    environment = jinja2.Environment(loader=jinja2.PackageLoader(__package__), autoescape=True)
    page = environment.get_template("sites.html").render(
        title=title,
        caveats=caveats,
        sections=sections,
        map_base64=base64.b64encode(map_path.read_bytes()).decode(),
    )
    path.write_text(page, encoding="utf-8")
