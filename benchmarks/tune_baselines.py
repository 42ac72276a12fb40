"""Tune a flooding baseline by coordinate descent, and print every option's figures.

Each round changes one option at a time, then adopts the better of the best single change and all
improving changes together. SCENARIO is a scenario, or a radio count for generated valleys.
"""

import math
import statistics
from collections import defaultdict

import click

from cellmesh.node.protocols import parse_options
from cellmesh.planning.capacity import compute_load_factor
from cellmesh.planning.cases import Case, Variant, run_cases
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.generator import GeneratorSettings, generate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import NodeKind
from cellmesh.sweep.executor import open_executor

# The first value of each option is the starting point.
SHARED_VALUES = {
    "router_share": (0.5, 0.125, 0.25, 0.35, 0.7, 1),
    "position_interval_s": (300, 30, 60, 120, 900, 3600),
    "smart_interval_s": (60, 30, 90, 120, 300, 900),
    "smart_distance_m": (0, 100),
    "telemetry_interval_s": (3600, 120),
    "interval_scaling": ("false", "true"),
    "utilization_gate_percent": (25, 0, 10, 40, 60, 100),
    "node_table_size": (0, 120),
    "direct_attempts": (4, 1, 8),
    "direct_timeout_s": (15, 8, 30),
    "link_attempts": (3, 1, 6),
}
VALUES = {
    "flood": {
        **SHARED_VALUES,
        "hop_limit": (5, 1, 2, 3, 7),
        "radio_role": ("client_mute", "client"),
        "router_role": ("router", "client"),
        "zero_cost_hops": ("false", "true"),
        "text_cancel_count": (1, 2, 4),
    },
    "flood-repeaters": {
        **SHARED_VALUES,
        "hop_limit": (32, 1, 2, 3, 5),
        "relay_delay_airtimes": (2.5, 1, 5, 10, 20),
        "airtime_factor": (0, 1),
    },
}
# Each maps the on-time ratio and the staleness p95 to a cost.
OBJECTIVES = {
    "messages": lambda on_time_ratio, staleness_s: 1 - on_time_ratio,
    "positions": lambda on_time_ratio, staleness_s: staleness_s,
    "capacity": compute_load_factor,
}


def load_scenarios(source, seeds, duration_s):
    if source.isdigit():
        scenarios = [generate_scenario(GeneratorSettings(int(source), seed=seed)) for seed in seeds]
    else:
        scenarios = [load_scenario(source).replace_seed(seed) for seed in seeds]
    return [truncate_scenario(each, duration_s or each.settings.duration_s) for each in scenarios]


def measure_settings(protocol, settings_by_name, scenarios, job_count):
    """Return each setting's mean on-time ratio and mean staleness p95."""
    repeater_count = sum(node.kind is NodeKind.REPEATER for node in scenarios[0].nodes)
    cases = []
    for name, settings in settings_by_name.items():
        options = dict(settings)
        router_count = math.ceil(float(options.pop("router_share")) * repeater_count)
        variant = Variant(protocol, name, options, router_count)
        cases += [Case(scenario, variant) for scenario in scenarios]
    results = defaultdict(list)
    with open_executor(job_count) as executor:
        for result in run_cases(cases, executor):
            results[result.case.variant.name].append(result)
    figures = {}
    for name in settings_by_name:
        on_time_ratio = statistics.fmean(result.on_time_ratio for result in results[name])
        staleness_s = statistics.fmean(result.position_staleness_p95_s for result in results[name])
        click.echo(f"| {name} | {on_time_ratio:.1%} | {staleness_s:.0f} |")
        figures[name] = on_time_ratio, staleness_s
    return figures


@click.command(help=__doc__)
@click.argument("protocol", type=click.Choice(list(VALUES)))
@click.argument("objective", type=click.Choice(list(OBJECTIVES)))
@click.argument("source", metavar="SCENARIO")
@click.option("--seed", "seeds", type=int, multiple=True, default=[101], show_default=True)
@click.option("--duration", "duration_s", type=float, help="Shorten the scenario.")
@click.option("--rounds", "round_count", default=4, show_default=True)
@click.option("--start", "assignments", multiple=True, metavar="KEY=VALUE")
@click.option("--jobs", "job_count", default=4, show_default=True)
def main(protocol, objective, source, seeds, duration_s, round_count, assignments, job_count):
    scenarios = load_scenarios(source, seeds, duration_s)
    values = {key: list(map(str, each)) for key, each in VALUES[protocol].items()}
    current = {key: each[0] for key, each in values.items()} | parse_options(assignments)

    def compute_costs(settings_by_name):
        figures = measure_settings(protocol, settings_by_name, scenarios, job_count)
        return {name: OBJECTIVES[objective](*each) for name, each in figures.items()}

    for round_number in range(1, round_count + 1):
        click.echo(f"Round {round_number}: {current}")
        changes = {"unchanged": {}} | {
            f"{key}={value}": {key: value}
            for key, each in values.items()
            for value in each
            if value != current[key]
        }
        costs = compute_costs({name: current | change for name, change in changes.items()})
        improvements = [name for name in costs if costs[name] < costs["unchanged"]]
        if not improvements:
            break
        improvements.sort(key=costs.get, reverse=True)  # The best value of an option comes last.
        changes["combined"] = dict(item for name in improvements for item in changes[name].items())
        costs |= compute_costs({"combined": current | changes["combined"]})
        current |= changes[min(costs, key=costs.get)]
    click.echo(f"Best: {current}")
    compute_costs({"best": current})


if __name__ == "__main__":
    main()
