"""A crew with its own tree, whose only link to the mesh ends at a radio that does not relay."""

import math
from itertools import combinations, pairwise

import pytest

from cellmesh.scenario.model import Link, Node, NodeKind, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.field_faults.test_roster import wait_for_text
from tests.support.inbox import read_texts
from tests.support.open_bugs import (
    check_limit,
    expect_miss,
    finish_without_violation,
    measure_wait_s,
)
from tests.support.small_mesh import wait_for_non_relay

VALLEY, CREW = ["peak-0", "peak-1", "base", "near"], [f"crew-{index}" for index in range(4)]


def start_groups(valley, crew, seed, margin_db, output_directory=None):
    """Return two groups whose only link, of `margin_db`, is between "near" and "crew-0"."""
    names = valley + crew
    nodes = [
        Node(name, NodeKind.REPEATER, 45 + index / 50, -120, 15, 27, ())
        if name.startswith("peak")
        else Node(name, NodeKind.HANDHELD, 45, -120, 1.5, 22, ("#all",))
        for index, name in enumerate(names)
    ]
    margins_db = dict.fromkeys([*combinations(valley, 2), *combinations(crew, 2)], 25)
    margins_db["near", "crew-0"] = margin_db
    links = tuple(
        Link(*map(names.index, pair), 153.5 - margins_db.get(pair, -math.inf))
        for pair in combinations(names, 2)
    )
    scenario = Scenario("crew", Settings(seed=seed, duration_s=1600), tuple(nodes), links=links)
    return Simulation(RunSetup(scenario), output_directory)


def measure_delay_after_heal_s(output_directory, seed, partition_start_s):
    """Return None after 900 s."""
    mesh = start_groups(VALLEY, CREW, seed, 10, output_directory / str(seed))
    mesh.advance(partition_start_s)
    mesh.apply_action("partition", CREW)
    mesh.advance(400)
    mesh.apply_action("heal")
    mesh.send_message(CREW[-1], "base", "help")
    delay_s = measure_wait_s(mesh, lambda: read_texts(mesh, "base") == ["help"], 900, 5)
    finish_without_violation(mesh)
    return delay_s


@pytest.mark.parametrize("partition_start_s", [0, 300])
def test_crew_joins_the_mesh_through_a_radio_that_does_not_relay(tmp_path, partition_start_s):
    for seed in range(1, 5):
        assert measure_delay_after_heal_s(tmp_path, seed, partition_start_s) is not None, f"{seed=}"


@expect_miss("journal/bug-crew-never-joins.md")
def test_crew_joins_within_two_minutes(tmp_path):
    check_limit(
        [measure_delay_after_heal_s(tmp_path, seed, 300) for seed in range(1, 17)], 120, 450
    )


@pytest.mark.parametrize("seed", range(3, 7))
def test_crew_with_a_repeater_joins_a_mesh_whose_owners_share_report_slots(seed):
    mesh = start_groups(["peak-2", "peak-3", *VALLEY], ["peak-4", *CREW[:3]], seed, 10)
    mesh.advance(400)
    mesh.send_message("crew-2", "base", "help")
    mesh.wait_until(lambda: read_texts(mesh, "base") == ["help"], 900, 5)


def measure_large_join_s(repeater_count, seed):
    """Each group has 40 radios and `repeater_count` repeaters. Return None after 1,100 s."""
    peaks = [f"peak-{index}" for index in range(2 * repeater_count)]
    valley = [*peaks[:repeater_count], "base", "near", *(f"radio-{x}" for x in range(38))]
    crew = [*(f"crew-{index}" for index in range(40)), *peaks[repeater_count:]]
    mesh = start_groups(valley, crew, seed, 10)
    mesh.advance(70)
    mesh.apply_action("partition", crew)
    mesh.advance(380)
    mesh.apply_action("heal")
    mesh.send_message("crew-39", "base", "help")
    return measure_wait_s(mesh, lambda: read_texts(mesh, "base") == ["help"], 1100, 5)


@pytest.mark.slow
@pytest.mark.parametrize("seed", [1, 2])
def test_two_large_groups_join_through_radios_that_do_not_relay(seed):
    assert (measure_large_join_s(0, seed) or math.inf) <= 400


@pytest.mark.slow
@expect_miss("journal/bug-crew-never-joins.md")
def test_two_large_groups_with_repeaters_join_within_two_minutes():
    check_limit([measure_large_join_s(2, 1)], 120, 1100)


def test_radio_that_returns_to_an_incomplete_group_makes_no_neighbour_relay():
    mesh = start_groups(VALLEY, [f"crew-{index}" for index in range(8)], 1, -math.inf)
    mesh.advance(70)
    mesh.apply_action("crash", ["near"])
    mesh.advance(400)
    mesh.apply_action("start", ["near"])
    discovery = mesh.get_node("base")._gossip._discovery
    for _ in range(30):
        mesh.advance(10)
        assert discovery.may_be_at_boundary
        assert not discovery.is_at_boundary(mesh._read_monotonic_us("base"))


def test_repeaters_on_two_clocks_join_although_all_their_turns_collide():
    names, far = ["ana", "ridge-a", "ridge-b", "ben"], ["ridge-b", "ben"]
    for step_index in range(12):  # One lap in all, so some phases make every turn collide.
        mesh = start_linked_mesh(names, pairwise(names), seed=step_index)
        mesh.advance(150)
        mesh.apply_action("partition", far)
        mesh.apply_action("crash", far)
        mesh.apply_action("clock_step", far, 60 + 1.1 * step_index)
        mesh.apply_action("start", far)
        mesh.advance(500)
        mesh.apply_action("heal")
        mesh.send_message("ana", "ben", "help")
        wait_for_text(mesh, "ben", "help", 90)


def test_advertisements_displace_no_row_of_a_cut_off_crew():
    valley = VALLEY + [f"radio-{index}" for index in range(8)]
    mesh = start_groups(valley, CREW, 1, -math.inf)
    mesh.advance(400)
    gossip, displaced_rows = mesh.get_node(wait_for_non_relay(mesh, CREW))._gossip, []
    build_advertisement, slots = gossip._build_advertisement, []

    def record_advertisement(slot, now_us):
        slots.append(slot)
        if gossip.uplink.find_report_slot(slot) == slot and gossip.relay is None:
            displaced_rows.append(gossip.uplink.reporter.unechoed_row)
        return build_advertisement(slot, now_us)

    gossip._build_advertisement = record_advertisement
    mesh.advance(1000)
    assert len(slots) > 10
    assert not any(displaced_rows)


def test_radio_without_spare_airtime_does_not_advertise():
    mesh = start_groups(VALLEY, CREW, 1, -math.inf)
    mesh.advance(400)
    gossip, slots = mesh.get_node(CREW[-1])._gossip, []
    gossip._budget.has_surplus = lambda _: False
    mesh.advance(30)
    gossip._build_advertisement = lambda slot, _: slots.append(slot)
    mesh.advance(300)
    assert slots == []
