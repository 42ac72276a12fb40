"""The PNG charts of the comparison and of the capacity search."""

import math
from collections.abc import Sequence
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter, PercentFormatter

from cellmesh.planning.capacity import (
    MAX_STALENESS_P95_S,
    MIN_DELIVERY_RATIO,
    MIN_ON_TIME_RATIO,
    Curve,
)
from cellmesh.planning.comparison import Row
from cellmesh.planning.tables import format_ratio, format_seconds

# From Okabe and Ito's palette for colour-blind readers.
COLORS = {"cells": "#0072b2", "flood": "#d55e00", "flood-repeaters": "#e69f00"}
USER_PROTOCOL_COLOR = "#009e73"
WIDTH_INCHES = 11
DOTS_PER_INCH = 110
SIZE_MARGIN_FACTOR = 1.2
ON_TIME_TITLE = "Within 60 s, between connected radios"
STALENESS_TITLE = "Position staleness, 95th percentile"


def draw_comparison(path: Path, title: str, rows: Sequence[Row]) -> None:
    figure = _create_figure(title, 1.4 + 0.45 * len(rows))
    results = [row.result for row in rows]
    panels = (
        (
            "Messages delivered,\nto all recipients",
            [result.intended_delivery_ratio for result in results],
            format_ratio,
        ),
        (
            "Delivered within 60 s,\nto recipients in contact",
            [result.on_time_ratio for result in results],
            format_ratio,
        ),
        (
            "Message delay,\n99th percentile",
            [result.get_percentile("message_delay_s", "p99") for result in results],
            format_seconds,
        ),
        (
            STALENESS_TITLE.replace(", ", ",\n"),
            [result.position_staleness_p95_s for result in results],
            format_seconds,
        ),
    )
    for axes, (panel_title, values, format_value) in zip(
        figure.subplots(1, len(panels), sharey=True), panels, strict=True
    ):
        # An infinite value fills the panel with a hatched bar.
        longest = max(filter(math.isfinite, values), default=0) or 1
        longest *= 1.5 if math.inf in values else 1
        bars = axes.barh(
            [row.label for row in rows],
            [0 if math.isnan(value) else min(value, longest) for value in values],
            color=[
                COLORS.get(result.case.variant.protocol, USER_PROTOCOL_COLOR) for result in results
            ],
            hatch=["//" if math.isinf(value) else "" for value in values],
            edgecolor="white",
        )
        axes.bar_label(bars, [format_value(value) for value in values], padding=4)
        axes.set(xlim=(0, 1.3 * longest), xticks=[], ylim=(len(rows) - 0.5, -0.5))
        axes.set_title(panel_title, loc="left", fontsize=11)
        axes.tick_params(left=False)
        axes.spines[["top", "right", "bottom"]].set_visible(False)
    figure.savefig(path)


def draw_capacity(path: Path, title: str, curves: Sequence[Curve]) -> None:
    figure = _create_figure(title, 4.6)
    delivery_axes, on_time_axes, staleness_axes = figure.subplots(1, 3)
    for index, curve in enumerate(curves):
        zorder = 2 + len(curves) - index  # Where curves coincide, the first is visible.
        sizes = [point.size for point in curve.points]
        color = COLORS.get(curve.protocol, USER_PROTOCOL_COLOR)
        face_colors = [color if point.is_within_limits() else "white" for point in curve.points]
        label = f"{curve.protocol}: {curve.capacity or 'none'}"
        delivery_ratios = {point.size: point.delivery_ratio for point in curve.all_points}
        for axes, values in (
            (delivery_axes, list(delivery_ratios.values())),
            (staleness_axes, [point.staleness_p95_s for point in curve.points]),
            (on_time_axes, [point.on_time_ratio for point in curve.points]),
        ):
            axes.plot(sizes, values, color=color, label=label, zorder=zorder)
            axes.scatter(sizes, values, c=face_colors, edgecolors=color, zorder=zorder)
    # Without samples an axis has no positive limits, which a logarithmic scale needs.
    sizes = [max(point.size, 1) for curve in curves for point in curve.points]
    for axes in figure.axes:
        axes.set_xlim(min(sizes) / SIZE_MARGIN_FACTOR, max(sizes) * SIZE_MARGIN_FACTOR)
    _format_curve_axes(staleness_axes, f"{STALENESS_TITLE}, s", MAX_STALENESS_P95_S, "120 s")
    _format_curve_axes(on_time_axes, ON_TIME_TITLE, MIN_ON_TIME_RATIO, "99%")
    _format_curve_axes(delivery_axes, "All messages delivered", MIN_DELIVERY_RATIO, "99%")
    for axes in figure.axes:
        axes.set_xlabel(curves[0].unit.capitalize())
    delivery_axes.set_ylim(min(0.9, delivery_axes.get_ylim()[0]), 1.003)
    delivery_axes.yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    # Far beyond the limits, only the direction of a curve matters.
    staleness_axes.set_ylim(0, 2.5 * MAX_STALENESS_P95_S)
    on_time_axes.set_ylim(0.9, 1.003)
    on_time_axes.yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    figure.legend(
        *staleness_axes.get_legend_handles_labels(),
        title=f"The most {curves[0].unit} within the delay and staleness limits (filled markers)",
        loc="outside lower center",
        ncols=len(curves),
        frameon=False,
    )
    figure.savefig(path)


def _create_figure(title: str, height_inches: float) -> Figure:
    figure = Figure((WIDTH_INCHES, height_inches), DOTS_PER_INCH, layout="constrained")
    figure.suptitle(title, parse_math=False, fontweight="bold")
    return figure


def _format_curve_axes(axes: Axes, title: str, limit: float, limit_text: str) -> None:
    axes.set_title(title, loc="left", fontsize=11)
    axes.set_xscale("log")
    axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.xaxis.set_major_formatter("{x:g}")
    axes.xaxis.set_minor_formatter(NullFormatter())
    axes.axhline(limit, color="gray", linestyle="--", linewidth=1)
    axes.text(1.01, limit, limit_text, transform=axes.get_yaxis_transform(), va="center")
    axes.grid(alpha=0.25)
    axes.spines[["top", "right"]].set_visible(False)
