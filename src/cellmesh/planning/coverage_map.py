"""The map of `cellmesh coverage`. Shapes and line styles keep it legible in greyscale."""

import math
import warnings
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from matplotlib import colormaps
from matplotlib.axes import Axes
from matplotlib.collections import LineCollection
from matplotlib.colors import to_rgba_array
from matplotlib.figure import Figure
from numpy.typing import NDArray

from cellmesh.analysis.coverage import Coverage, RadioCoverage, list_sample_times_s
from cellmesh.channel.draws import Floats
from cellmesh.channel.propagation import CONNECTED_MARGIN_DB, Propagation
from cellmesh.errors import InputError
from cellmesh.planning.link_sources import is_model_contradicted
from cellmesh.planning.repeater_links import LinkSource, RepeaterLink
from cellmesh.scenario.elevation_grid import compute_hillshade, decode_elevations
from cellmesh.scenario.model import (
    DEFAULT_ANTENNA_HEIGHTS_M,
    DEFAULT_TX_POWERS_DBM,
    ElevationFile,
    Node,
    NodeKind,
    Scenario,
    to_microseconds,
)

WIDTH_INCHES = 11
DOTS_PER_INCH = 130
MIN_PADDING_KM = 0.5
MIN_SIDE_RATIO = 0.4  # Of the map's shorter side to its longer one.
HILLSHADE_POINT_COUNT = 500_000
ZONE_PATH_COUNT = 1_000_000  # On terrain, from all repeaters to all pixels: about 4 CPU seconds.
MIN_ZONE_POINT_COUNT = 20_000
PROBE = Node(
    *("", NodeKind.HANDHELD, 0, 0),
    DEFAULT_ANTENNA_HEIGHTS_M[NodeKind.HANDHELD],
    DEFAULT_TX_POWERS_DBM[NodeKind.HANDHELD],
    channels=(),
)
MAX_RADIO_LABEL_COUNT = 10
MIN_LABEL_SPACING = 0.06  # Of the map's longer side. One label then stands for a crew.
NO_ELEVATION_COLOR = "#f3e6c4"
ZONES = {  # Translucent, over the hillshade.
    "Out of range": "#ffffff00",
    "In range of one repeater": "#56b4e940",
    "In range of two or more": "#2b8fd068",
}
# By `classify_radio`. The colours are from Okabe and Ito's palette.
RADIO_STYLES: Sequence[Mapping[str, Any]] = (
    {"label": "Radio with no path at times", "marker": "X", "color": "#d55e00", "s": 70},
    {"label": "Radio with no repeater at times", "marker": "s", "color": "#e69f00", "s": 34},
    {"label": "Radio with one repeater at times", "marker": "D", "color": "#cc79a7", "s": 24},
    {"label": "Radio with two or more", "marker": "o", "color": "#0072b2", "s": 16},
)
# By `classify_link`.
LINK_STYLES: Sequence[Mapping[str, Any]] = (
    {"label": "Blocked link", "color": "#777777", "linestyle": ":"},
    {"label": f"Link under {CONNECTED_MARGIN_DB} dB", "color": "#d55e00", "linestyle": "--"},
    {"label": "Measured link, margin in dB", "color": "#009e73", "linewidth": 3},
    {"label": "Modelled link, margin in dB", "color": "#333333", "linewidth": 1},
)

Points = Mapping[str, Floats]  # Node name -> (east_km, north_km).


def classify_radio(radio: RadioCoverage) -> int:
    shares = (radio.disconnected_share, radio.no_repeater_share, radio.one_repeater_share)
    return next((index for index, share in enumerate(shares) if share), len(shares))


def classify_link(link: RepeaterLink) -> int:
    if link.margin_db is None:
        return 0
    if link.margin_db < CONNECTED_MARGIN_DB:
        return 1
    return 2 if link.source is LinkSource.MEASURED else 3


def draw_coverage_map(
    path: Path, title: str, scenario: Scenario, coverage: Coverage, links: Sequence[RepeaterLink]
) -> None:
    propagation = Propagation(scenario)
    times_us = list(map(to_microseconds, list_sample_times_s(scenario)))
    paths_km = propagation.mobility.compute_paths_m(times_us).T / 1000  # [node, time, axis]
    centre_km = (paths_km.min(axis=(0, 1)) + paths_km.max(axis=(0, 1))) / 2
    paths_km -= centre_km
    half_size_km = paths_km.max(axis=(0, 1))
    half_size_km += max(MIN_PADDING_KM, 0.15 * half_size_km.max())
    half_size_km = half_size_km.clip(MIN_SIDE_RATIO * half_size_km.max())
    tracks = {node.name: paths_km[index] for index, node in enumerate(scenario.nodes)}
    points = {name: track[0] for name, track in tracks.items()}

    height_inches = 1.5 + WIDTH_INCHES * min(1, half_size_km[1] / half_size_km[0])
    figure = Figure((WIDTH_INCHES, height_inches), DOTS_PER_INCH, layout="constrained")
    axes = figure.subplots()
    axes.set_title(title, parse_math=False, fontweight="bold")
    axes.set(aspect="equal", xlabel="East, km", ylabel="North, km")
    repeaters = [scenario.node_index_by_name[repeater.name] for repeater in coverage.repeaters]
    if scenario.settings.terrain:
        _draw_hillshade(axes, scenario.settings.terrain, propagation, centre_km, half_size_km)
    if is_model_contradicted(scenario):
        axes.plot([], [], " ", label="Range is not shaded: links.csv contradicts the model")
    else:
        _draw_zones(axes, propagation, repeaters, centre_km, half_size_km)
    _draw_radios(axes, points, coverage.radios)
    _label_weak_radios(axes, tracks, coverage.radios, 2 * MIN_LABEL_SPACING * half_size_km.max())
    _draw_links(axes, points, links, MIN_LABEL_SPACING * half_size_km.max())
    _draw_repeaters(axes, points, coverage)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    try:
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "Glyph .* missing from")  # Emoji in names.
            figure.savefig(path)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def _create_grid_m(centre_km: Floats, half_size_km: Floats, point_count: int) -> Floats:
    """Return the centres of about `point_count` square pixels, indexed [axis, row, column]."""
    counts = np.ceil(half_size_km * math.sqrt(point_count / half_size_km.prod())).astype(int)
    offsets_km = [
        ((2 * np.arange(count) + 1) / count - 1) * half_km
        for count, half_km in zip(counts, half_size_km, strict=True)
    ]
    grid_m: Floats = 1000 * (np.stack(np.meshgrid(*offsets_km)) + centre_km[:, None, None])
    return grid_m


def _draw_image(axes: Axes, pixels: Floats, half_size_km: Floats, **style: Any) -> None:
    east_km, north_km = half_size_km.tolist()
    axes.imshow(pixels, origin="lower", extent=(-east_km, east_km, -north_km, north_km), **style)


def _draw_hillshade(
    axes: Axes,
    file: ElevationFile,
    propagation: Propagation,
    centre_km: Floats,
    half_size_km: Floats,
) -> None:
    grid, projection = decode_elevations(file), propagation.mobility.projection
    points_m = _create_grid_m(centre_km, half_size_km, HILLSHADE_POINT_COUNT)
    cells = grid.locate_cells(*projection.unproject(points_m.reshape(2, -1)))
    elevations_m = grid.interpolate_elevations_m(cells).reshape(points_m.shape[1:])
    brightness = compute_hillshade(elevations_m, points_m[1, :, 0], points_m[0, 0])
    colormap = colormaps["gray"].with_extremes(bad=NO_ELEVATION_COLOR)
    _draw_image(axes, brightness, half_size_km, cmap=colormap, vmin=-0.3, vmax=0.85)
    if np.isnan(brightness).any():
        axes.fill([], [], facecolor=NO_ELEVATION_COLOR, label="No elevations, so unknown")


def count_repeaters_in_range(
    propagation: Propagation, repeaters: Sequence[int], positions_m: Floats
) -> NDArray[np.int64]:
    """Return how many of `repeaters` a default handheld at each position has a link to."""
    counts = np.zeros(positions_m.shape[1], np.int64)
    for repeater in repeaters:
        is_open = counts < len(ZONES) - 1  # The map does not distinguish higher counts.
        margins_db = propagation.compute_probe_margins_db(repeater, PROBE, positions_m[:, is_open])
        counts[is_open] += margins_db >= CONNECTED_MARGIN_DB
    return counts


def _draw_zones(
    axes: Axes,
    propagation: Propagation,
    repeaters: Sequence[int],
    centre_km: Floats,
    half_size_km: Floats,
) -> None:
    point_count = max(MIN_ZONE_POINT_COUNT, ZONE_PATH_COUNT // max(len(repeaters), 5))
    if not propagation.terrain_loss:
        point_count = HILLSHADE_POINT_COUNT
    points_m = _create_grid_m(centre_km, half_size_km, point_count)
    counts = count_repeaters_in_range(propagation, repeaters, points_m.reshape(2, -1))
    colors = to_rgba_array(list(ZONES.values()))
    _draw_image(axes, colors[counts.reshape(points_m.shape[1:])], half_size_km)
    for label, color in ZONES.items():
        axes.fill([], [], facecolor=color, edgecolor="#999999", label=label)


def _draw_radios(axes: Axes, points: Points, radios: Sequence[RadioCoverage]) -> None:
    for index, style in enumerate(RADIO_STYLES):
        if starts := [points[radio.name] for radio in radios if classify_radio(radio) == index]:
            east_km, north_km = np.array(starts).T
            zorder = 3 - index / len(RADIO_STYLES)
            axes.scatter(east_km, north_km, edgecolor="white", lw=0.4, zorder=zorder, **style)


def _label_weak_radios(
    axes: Axes, tracks: Mapping[str, Floats], radios: Sequence[RadioCoverage], spacing_km: float
) -> None:
    weak_radios = [radio for radio in radios if radio.disconnected_share or radio.no_repeater_share]
    labelled_points: list[Floats] = []
    for radio in sorted(weak_radios, key=classify_radio):
        track = tracks[radio.name]
        is_apart = all(np.hypot(*(track[0] - point)) > spacing_km for point in labelled_points)
        if is_apart and len(labelled_points) < MAX_RADIO_LABEL_COUNT:
            labelled_points.append(track[0])
            axes.plot(*track.T, color=RADIO_STYLES[classify_radio(radio)]["color"], linewidth=0.7)
            _draw_label(axes, radio.name, track[0], -12)


def _draw_links(
    axes: Axes, points: Points, links: Sequence[RepeaterLink], min_labelled_km: float
) -> None:
    links = [link for link in links if link.is_backbone or link.source is not LinkSource.MODEL]
    for index, style in enumerate(LINK_STYLES):
        if members := [link for link in links if classify_link(link) == index]:
            segments = [[points[link.first], points[link.second]] for link in members]
            axes.add_collection(LineCollection(segments, zorder=4, **style))
    for link in links:
        if link.margin_db is not None and link.distance_m >= 1000 * min_labelled_km:
            middle = (points[link.first] + points[link.second]) / 2
            _draw_label(axes, f"{link.margin_db:+.0f}", middle, 0, fontstyle="italic")


def _draw_repeaters(axes: Axes, points: Points, coverage: Coverage) -> None:
    if coverage.repeaters:
        east_km, north_km = np.array([points[each.name] for each in coverage.repeaters]).T
        axes.scatter(east_km, north_km, 90, "black", marker="^", label="Repeater", zorder=5)
    for repeater in coverage.repeaters:
        _draw_label(axes, repeater.name, points[repeater.name], 11, fontweight="bold")


def _draw_label(axes: Axes, text: str, point: Floats, offset_points: int, **font: Any) -> None:
    axes.annotate(
        text,
        (point[0], point[1]),
        (0, offset_points),
        textcoords="offset points",
        horizontalalignment="center",
        verticalalignment="center",
        fontsize=8,
        parse_math=False,
        bbox={"boxstyle": "round,pad=0.1", "facecolor": "white", "alpha": 0.8, "linewidth": 0},
        zorder=6,
        **font,
    )
