"""Renders the report. The page has no script and refers to no other file or address."""

import math
from dataclasses import dataclass

import jinja2
import msgspec

from cellmesh.analysis.conclusions import (
    describe_outcomes,
    list_topology_rows,
)
from cellmesh.analysis.coverage import compute_coverage
from cellmesh.analysis.metrics.isolation import list_repeater_coverage
from cellmesh.analysis.report import formatting, node_map, timeline
from cellmesh.analysis.report.opening import compose_opening
from cellmesh.analysis.report.results import MessageRow, RunResults
from cellmesh.analysis.verdicts import PROMISE_TEXTS
from cellmesh.analysis.violations import UNAVOIDABLE_KINDS
from cellmesh.scenario.ground import describe_ground_caveat
from cellmesh.scenario.model import COVERAGE_SEED_COUNT, NodeKind

GENERATOR_TAG = '<meta name="generator" content="cellmesh report">'
LISTED_ROW_COUNT = 10
DUTY_CYCLE_LIMITS = {"repeater": 0.33, "radio": 0.10}  # The design limits for battery and sun.
PURPOSE_LABELS = {
    "telemetry": "Battery and temperature",
    "liveness": "Signs of life",
    "summaries": "Comparing what each node has",
    "repair": "Resending what was missed",
    "scheduling": "Agreeing who transmits when",
    "overhead": "Preambles, headers and authentication",
}


@dataclass(frozen=True, slots=True)
class NodeFigures:
    name: str
    is_repeater: bool
    duty_cycle: float
    owner_staleness_s: float  # Of its position, at the other nodes.
    reader_staleness_s: float  # Of the others' positions, at this node.
    max_delay_s: float  # Of the messages to this node.
    undelivered_count: int
    cut_off_s: float
    point: tuple[float, float]

    @property
    def worst_staleness_s(self) -> float:
        values = (self.owner_staleness_s, self.reader_staleness_s)
        return max((value for value in values if not math.isnan(value)), default=math.nan)

    @property
    def is_measured(self) -> bool:
        return any(self.service_cost) or not math.isnan(self.worst_staleness_s)

    @property
    def service_cost(self) -> tuple[float, ...]:
        staleness_s = self.worst_staleness_s
        return self.undelivered_count, self.cut_off_s, 0 if math.isnan(staleness_s) else staleness_s


def _list_slowest_messages(results: RunResults) -> list[MessageRow]:
    timed = [row for row in results.messages if not math.isnan(row.intended_completion_s)]
    return sorted(
        timed, key=lambda row: (-row.intended_completion_s, -row.intended_undelivered_count)
    )


def _build_charts(results: RunResults, axis: timeline.Timeline) -> dict[str, timeline.Chart | None]:
    delays, staleness = results.delays, results.staleness
    return {
        "delay": axis.build_chart(
            {
                "typical delivery": [(row.time_s, row.message_delay_p50_s) for row in delays],
                "slowest delivery": [(row.time_s, row.message_delay_max_s) for row in delays],
            }
        ),
        "staleness": axis.build_chart(
            {
                "typical copy": [(row.time_s, row.position_staleness_p50_s) for row in staleness],
                "95% of copies are fresher": [
                    (row.time_s, row.position_staleness_p95_s) for row in staleness
                ],
            }
        ),
    }


def _create_environment() -> jinja2.Environment:
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(__package__),
        autoescape=True,
        undefined=jinja2.StrictUndefined,
        trim_blocks=True,
        lstrip_blocks=True,
    )
    environment.filters.update(
        duration=formatting.format_duration,
        share=formatting.format_share,
        run_time=formatting.format_run_time,
        count_of=formatting.format_count,
        mean_count=formatting.format_mean_count,
        staleness_class=node_map.classify_staleness,
    )
    environment.globals.update(
        generator_tag=GENERATOR_TAG,
        listed_row_count=LISTED_ROW_COUNT,
        duty_cycle_limits=DUTY_CYCLE_LIMITS,
        purpose_labels=PURPOSE_LABELS,
        staleness_labels=node_map.STALENESS_LABELS,
        geometry=timeline,
        coverage_seed_count=COVERAGE_SEED_COUNT,
        promise_texts=PROMISE_TEXTS,
    )
    return environment


def render_report(results: RunResults) -> str:
    scenario = results.scenario
    layout = node_map.build_node_map(scenario)
    nodes = [
        NodeFigures(
            node.name,
            node.kind is NodeKind.REPEATER,
            row.duty_cycle,
            row.position_staleness_as_owner_p95_s,
            row.position_staleness_as_reader_p95_s,
            row.message_delay_as_recipient_max_s,
            row.intended_undelivered_as_recipient_count,
            row.cut_off_s,
            point,
        )
        for node, row, point in zip(scenario.nodes, results.nodes, layout.points, strict=True)
    ]
    radios = [node for node in nodes if not node.is_repeater]
    coverage = compute_coverage(scenario)
    axis = timeline.Timeline(scenario)
    template = _create_environment().get_template("report.html")
    return template.render(
        name=results.name,
        settings=scenario.settings,
        summary=results.summary,
        opening=compose_opening(results.summary),
        conclusion=describe_outcomes(
            (each.outcome for each in results.summary.promises.values()),
            results.summary.intended_delivery_ratio,
        ),
        ground_caveat=describe_ground_caveat(scenario),
        topology_rows=list_topology_rows(msgspec.structs.asdict(results.summary)),
        violations=[v for v in results.violations if v.kind not in UNAVOIDABLE_KINDS],
        layout=layout,
        nodes=nodes,
        radios=radios,
        repeaters=[node for node in nodes if node.is_repeater],
        worst_radios=sorted(
            (radio for radio in radios if radio.is_measured),
            key=lambda radio: radio.service_cost,
            reverse=True,
        ),
        unmeasured_radios=[radio for radio in radios if not radio.is_measured],
        radio_coverage={radio.name: radio for radio in coverage.radios},
        repeater_coverage={
            repeater.name: repeater for repeater in list_repeater_coverage(scenario)
        },
        slowest_messages=_list_slowest_messages(results),
        axis=axis,
        charts=_build_charts(results, axis),
    )
