"""The rows of text that `cellmesh compare` and `cellmesh capacity` print."""

import math
from collections.abc import Callable, Sequence

from cellmesh.analysis.conclusions import describe_outcomes, list_topology_rows
from cellmesh.node.protocols import get_protocol_entry
from cellmesh.planning.capacity import Curve, Point
from cellmesh.planning.comparison import Row

NO_SAMPLES = "-"


def format_seconds(value_s: float) -> str:
    if math.isnan(value_s):
        return NO_SAMPLES
    return "never" if math.isinf(value_s) else f"{value_s:.{1 if value_s < 1000 else 0}f} s"


def format_ratio(ratio: float) -> str:
    """Round down, so that only a ratio that meets a limit, or 100%, is printed as such."""
    return NO_SAMPLES if math.isnan(ratio) else f"{math.floor(round(ratio * 1e3, 6)) / 10:.1f}%"


def list_comparison_rows(rows: Sequence[Row]) -> list[Sequence[str]]:
    table: list[Sequence[str]] = [
        ("", "", "MESSAGES", "IN CONTACT,", "DELAY", "", "POSITION", "STALENESS", "SAFETY"),
        ("PROTOCOL", "VARIANT", "DELIVERED", "IN 60 S", "P50", "P99", "P50", "P95", "VIOLATIONS"),
    ]
    for label, result in rows:
        percentiles = [
            ("message_delay_s", "p50"),
            ("message_delay_s", "p99"),
            ("position_staleness_s", "p50"),
            ("position_staleness_s", "p95"),
        ]
        table.append(
            (
                label,
                result.case.variant.name,
                format_ratio(result.intended_delivery_ratio),
                format_ratio(result.on_time_ratio),
                *(format_seconds(result.get_percentile(*each)) for each in percentiles),
                str(result.summary["safety_violation_count"]),
            )
        )
    return table


def list_comparison_conclusions(rows: Sequence[Row]) -> list[str]:
    """The topology is that of the scenario, so it is the same for all rows."""
    lines = [f"{label}: {text}" for label, text in list_topology_rows(rows[0].result.summary)]
    for label, result in rows:
        if result.summary["promises_enforced"]:
            outcomes = (each["outcome"] for each in result.summary["promises"].values())
            ratio = result.summary["intended_delivery_ratio"]
            lines.append(f"{label}: {describe_outcomes(outcomes, ratio)}")
    return lines


def list_capacity_rows(curves: Sequence[Curve]) -> list[Sequence[str]]:
    table: list[Sequence[str]] = [
        (
            *("PROTOCOL", curves[0].unit.upper(), "VARIANT", "DELIVERED"),
            *("IN 60 S", "POSITION P95", "WITHIN", "MAX STALENESS"),
        )
    ]
    table += [
        (
            curve.protocol,
            str(point.size),
            point.variant.name,
            format_ratio(point.delivery_ratio),
            format_ratio(point.on_time_ratio),
            format_seconds(point.staleness_p95_s),
            _describe_verdict(point),
            format_seconds(point.max_staleness_s),
        )
        for curve in curves
        for point in curve.all_points
    ]
    return table


def list_capacity_conclusions(curves: Sequence[Curve]) -> list[str]:
    baseline_capacity = max(
        (each.capacity for each in curves if not get_protocol_entry(each.protocol).makes_promises),
        default=0,
    )
    unit = curves[0].unit
    lines = [
        f"Most {unit} with 99% of all messages delivered, counting every addressed recipient:",
        *(
            f"  {each.protocol}: {_describe_limit(each, Point.delivers_messages)}"
            for each in curves
        ),
        f"Most {unit} at which connected radios get 99% of messages within 60 s, "
        "and position p95 is within 120 s:",
    ]
    promise_lines = [f"Most {unit} at which no copy is more than 60 s stale:"]
    for curve in curves:
        line = f"  {curve.protocol}: {_describe_limit(curve, Point.is_within_limits)}"
        if get_protocol_entry(curve.protocol).makes_promises:
            promise_lines.append(
                f"  {curve.protocol}: {_describe_limit(curve, Point.keeps_staleness_promise)}"
            )
            if baseline_capacity and curve.capacity:
                line += f", {curve.capacity / baseline_capacity:.1f} times the best flooding"
        lines.append(line)
    return lines + promise_lines if len(promise_lines) > 1 else lines


def _describe_verdict(point: Point) -> str:
    if math.isnan(point.on_time_ratio + point.staleness_p95_s):
        return "no samples"
    if not point.is_within_limits():
        return "no"
    return "yes" if point.delivers_messages() else "connected only"


def _describe_limit(curve: Curve, is_met: Callable[[Point], bool]) -> str:
    """Name the largest size that passes, the next one, and any smaller ones that fail."""
    passed_counts = {point.size for point in curve.all_points if is_met(point)}
    failed_counts = [point.size for point in curve.points if point.size not in passed_counts]
    limit = curve.find_max_size(is_met)
    if not limit:
        return "none of the sizes tried"
    smaller_counts = [count for count in failed_counts if count < limit]
    named_counts = failed_counts[: len(smaller_counts) + 1]
    notes = ["the largest size tried"] if named_counts == smaller_counts else []
    if named_counts:
        notes.append(f"not {', '.join(map(str, named_counts))}")
    return f"{limit} ({'; '.join(notes)})"
