"""Who was cut off from the mesh, for how long, and which repeater the mesh depends on most."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from cellmesh.analysis.coverage import RepeaterCoverage, compute_coverage, list_seeds
from cellmesh.analysis.intervals import SECOND_US, Floats
from cellmesh.analysis.metrics.percentiles import Figures, compute_share
from cellmesh.analysis.truth.components import INACTIVE
from cellmesh.analysis.truth.run import Run
from cellmesh.scenario.model import NodeKind, Scenario


class IsolationResult(NamedTuple):
    figures: Figures
    node_columns: dict[str, Floats]


def measure_isolation(run: Run, repeaters: Sequence[RepeaterCoverage]) -> IsolationResult:
    """A node is cut off while it is active outside the component with the most radios.

    Times count from `warmup_s` to `duration_s`. Ties go to the component with the most nodes.
    During an outage, each node is its own component.
    """
    history, connectivity = run.history, run.connectivity
    is_radio = np.array([node.kind is not NodeKind.REPEATER for node in history.scenario.nodes])
    weights = 1 + is_radio * history.node_count
    boundaries_us = connectivity.boundaries_us.clip(history.warmup_us, history.duration_us)
    durations_us = np.diff(boundaries_us)
    usable_us = run.outages.measure_usable_us(boundaries_us[:-1], boundaries_us[1:])
    cut_off_us, inactive_us = np.zeros((2, history.node_count), np.int64)
    for index in np.flatnonzero(durations_us):
        is_active = connectivity.labels[:, index] != INACTIVE
        for labels, duration_us in (
            (connectivity.labels[:, index], usable_us[index]),
            (np.arange(history.node_count), durations_us[index] - usable_us[index]),
        ):
            main_label = np.bincount(labels[is_active], weights[is_active], 1).argmax()
            cut_off_us[is_active & (labels != main_label)] += duration_us
        inactive_us[~is_active] += durations_us[index]
    active_us = (durations_us.sum() - inactive_us)[is_radio].sum()
    cut_off_s = cut_off_us / SECOND_US
    figures = {
        "cut_off_s": {
            run.node_names[node]: float(cut_off_s[node])
            for node in (-cut_off_us).argsort(kind="stable")
            if cut_off_us[node]
        },
        "connected_radio_share": 1 - compute_share(cut_off_us[is_radio].sum(), active_us),
        "removed_nodes": list(history.manifest.removed_nodes),
        "removed_message_count": history.manifest.removed_message_count,
        "critical_repeater": _find_critical_repeater(repeaters),
    }
    return IsolationResult(figures, {"cut_off_s": cut_off_s, "inactive_s": inactive_us / SECOND_US})


def list_repeater_coverage(scenario: Scenario) -> list[RepeaterCoverage]:
    """Return the repeaters' figures as `cellmesh coverage` gives them by default."""
    if all(node.kind is not NodeKind.REPEATER for node in scenario.nodes):
        return []
    return compute_coverage(scenario, list_seeds(scenario)).repeaters


def _find_critical_repeater(repeaters: Sequence[RepeaterCoverage]) -> Figures | None:
    """Return the repeater that ranks first, if its loss leaves any radio without one or a path."""
    if not repeaters or not (repeaters[0].max_cut_off_count or repeaters[0].mean_sole_radio_count):
        return None
    return {"name": repeaters[0].name, "max_cut_off_count": repeaters[0].max_cut_off_count}
