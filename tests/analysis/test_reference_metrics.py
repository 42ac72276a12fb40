"""The checker agrees with a literal implementation of the definitions on random histories."""

import random
from dataclasses import replace

import numpy as np
import pytest

from cellmesh.analysis.history.reading import History
from cellmesh.analysis.history.schema import POSITION, STATUS, TELEMETRY
from cellmesh.analysis.truth.run import Run
from cellmesh.channel.propagation import Propagation
from cellmesh.protocol.values import pack_position
from cellmesh.scenario.model import Waypoint
from tests.support.history_builder import HistoryBuilder, create_close_scenario
from tests.support.reference_metrics import ReferenceMetrics, find_components

QUIET_S, ACTIVE_S, DURATION_S = 900, 1100, 1600


def create_moving_scenario(rng, node_count, size_degrees, duration_s):
    scenario = create_close_scenario(node_count, 350, duration_s).replace_seed(rng.randrange(1000))

    def draw_waypoint(time_s):
        offsets = (round(rng.random() * size_degrees, 6) for _ in range(2))
        return Waypoint(time_s, 40 + next(offsets), next(offsets))

    nodes = []
    for index, node in enumerate(scenario.nodes):
        track = (draw_waypoint(0), draw_waypoint(2000))[: rng.choice((1, 2))]
        channels = ("#all", "#odd") if index % 2 else ("#all",)
        nodes.append(replace(node, longitude=0, track=track, channels=channels))
    return replace(scenario, nodes=tuple(nodes))


class RandomMesh:
    """Emits plausible events at whole seconds, whether or not they keep the promises."""

    def __init__(self, output_directory, seed):
        self.rng = rng = random.Random(seed)
        self.builder = HistoryBuilder(
            output_directory, create_moving_scenario(rng, 6, 0.035, DURATION_S)
        )
        self.states = ["stopped"] * 6
        self.newest_copies = {}
        self.heal_times_s = []
        self.pending = []  # (reader, message)
        self.gossip_probability = rng.choice((0.02, 0.1))
        self.builder.add_action(QUIET_S, "quiet")
        self.builder.add_action(ACTIVE_S, "active")
        for time_s in range(DURATION_S + 300):
            self.change_topology(time_s)
            for node in range(6):
                self.change_state(node, time_s)
                if self.states[node] == "active":
                    if time_s < DURATION_S:
                        self.write_values(node, time_s)
                    self.read_values(node, time_s)

    def change_topology(self, time_s):
        for action, probability in (
            ("partition", 0.001),
            ("heal", 0.0007),
            ("block_link", 0.002),
            ("unblock_link", 0.02),
        ):
            if self.rng.random() < probability:
                nodes = self.rng.sample(
                    range(6), self.rng.choice((0, 1)) if action == "heal" else 2
                )
                self.builder.add_action(time_s, action, *nodes)
                if action == "heal":
                    self.heal_times_s.append(time_s)

    def change_state(self, node, time_s):
        builder, state, draw = self.builder, self.states[node], self.rng.random()
        if state == "stopped" and draw < (0.1 if time_s < 60 else 0.002):
            builder.boot(node, time_s)
            self.states[node] = "active"
            for kind in (POSITION, TELEMETRY, STATUS):
                self.write_cell(node, time_s, kind)
        elif state != "stopped" and draw < 0.0003:
            builder.apply(node, time_s, "crash", *self.rng.choice(([], ["wipe"])))
            self.states[node] = "stopped"
        elif state == "active" and draw < 0.0006:
            builder.apply(node, time_s, "pause")
            self.states[node] = "paused"
        elif state == "paused" and draw < 0.01:
            builder.apply(node, time_s, "resume")
            self.states[node] = "active"

    def write_cell(self, node, time_s, kind):
        position = pack_position(40 + self.rng.random() / 50, self.rng.random() / 50)
        value = {POSITION: position, TELEMETRY: time_s, STATUS: str(time_s)}[kind]
        self.newest_copies[node, kind] = self.builder.write(node, time_s, value, kind)

    def write_values(self, node, time_s):
        builder, rng = self.builder, self.rng
        for kind, probability in ((POSITION, 0.02), (TELEMETRY, 0.008), (STATUS, 0.002)):
            if rng.random() < probability:
                self.write_cell(node, time_s, kind)
        if rng.random() < 0.003:
            builder.add_frame(time_s + 1, node, [(node + 1) % 6], rng.choice((None, [])))
        if rng.random() < 0.004:
            other = (node + rng.randrange(1, 6)) % 6
            recipient, readers = rng.choice(
                (("#all", range(6)), ("#odd", (1, 3, 5)), (f"node-{other}", (other,)))
            )
            if rng.random() < 0.02:
                builder.record(node, time_s, "refused_send", recipient, "text")
                return
            message = builder.send(node, time_s, recipient)
            builder.acknowledge(time_s + rng.randrange(1, 30), message)
            if rng.random() < 0.3:
                builder.evict(node, time_s + rng.randrange(1, 200), message)
            self.pending += [(reader, message) for reader in readers if reader != node]

    def read_values(self, node, time_s):
        builder, rng = self.builder, self.rng
        if rng.random() < self.gossip_probability:
            copies = [copy for copy in self.newest_copies.values() if copy[0] != node]
            builder.show(node, time_s, *(copy for copy in copies if rng.random() < 0.8))
        if rng.random() < 0.002:
            builder.record(node, time_s, "owner_gone", (node + rng.randrange(1, 6)) % 6)
        if rng.random() < 0.001:
            builder.record(node, time_s, "gone_withdrawal", (node + rng.randrange(1, 6)) % 6)
        for reader, message in list(self.pending):
            if reader == node and rng.random() < self.gossip_probability / 3:
                self.pending.remove((reader, message))
                (builder.notice_gap if rng.random() < 0.01 else builder.deliver)(
                    node, time_s, message
                )


@pytest.mark.parametrize(
    "seed", [*range(12), *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(12, 200))]
)
def test_metrics_equal_the_reference(tmp_path, seed):
    mesh = RandomMesh(tmp_path, seed)
    builder = mesh.builder
    summary, reference = builder.check().summary, ReferenceMetrics(builder)
    expected = reference.compute_staleness() | reference.compute_message_figures()
    for name, error_m in expected.pop("position_error_m").items():
        # The checker's distances are planar and the reference's are spherical.
        assert summary["position_error_m"][name] == (error_m and pytest.approx(error_m, rel=1e-3))
    for key in ("message_delivery_ratio", "message_on_time_ratio"):
        assert summary[key] == pytest.approx(expected.pop(key))
    assert {key: summary[key] for key in expected} == expected
    assert summary["map_fill_s"] == reference.summarize_map_fills()
    assert summary["false_gone_count"] == reference.count_false_gone()
    late_reports = {
        (row["kind"], int(row["node"][-1]), int(row["owner"][-1]))
        for row in builder.read_details("violations")
        if row["kind"] in ("late_gone", "shown_through_carrier")
    }
    assert late_reports == reference.list_late_reports()
    convergences_s = [period["convergence_s"] for period in summary["quiet_periods"]]
    assert convergences_s == [
        reference.compute_convergence(start_s, active_s)
        for quiet_s, active_s in ((QUIET_S, ACTIVE_S), (DURATION_S, DURATION_S + 300))
        for start_s in (quiet_s, *(t for t in mesh.heal_times_s if quiet_s < t < active_s))
    ]
    assert summary["convergence_s"] == (None if None in convergences_s else max(convergences_s))


def test_components_equal_those_of_the_full_link_matrix(tmp_path):
    scenario = create_moving_scenario(random.Random(1), 60, 0.2, 1500)
    builder = HistoryBuilder(tmp_path, scenario)
    for node in range(60):
        builder.boot(node, 0)
    builder.finalize()
    connectivity, propagation = Run(History(tmp_path)).connectivity, Propagation(scenario)
    assert len(connectivity.boundaries_us) > 100
    for time_us in range(500_000, 1800 * 1_000_000, 7_000_000):
        links = propagation.compute_links(time_us - 500_000)
        components = find_components(lambda a, b, links=links: links[a, b], range(60))
        expected = [min(components[node]) for node in range(60)]
        np.testing.assert_array_equal(connectivity.get_labels(time_us), expected)
