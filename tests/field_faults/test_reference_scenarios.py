"""The timing promises on the reference scenarios. The README lists the open bugs."""

import json
import math
import random
import subprocess
import sys
from dataclasses import replace
from operator import attrgetter

import pytest

from cellmesh.protocol.core.records import POSITION, STATUS, TELEMETRY
from cellmesh.protocol.interface import WriteState
from cellmesh.scenario.editing import truncate_scenario
from cellmesh.scenario.loading import load_scenario
from cellmesh.scenario.model import (
    BOOT_WINDOW_S,
    Action,
    Event,
    Message,
    MessageFlag,
    NodeKind,
    to_microseconds,
)
from cellmesh.scenario.scaling import scale_messages
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from tests.support.open_bugs import (
    PromiseMissedError,
    check_limit,
    expect_miss,
    finish_without_violation,
)

pytestmark = pytest.mark.slow


def run_safely(output_directory, scenario, extension_s=0):
    """Return the summary of a run without a safety violation or a late gone report."""
    mesh = Simulation(RunSetup(scenario), output_directory)
    mesh.advance_to(to_microseconds(scenario.settings.end_s + extension_s))
    summary = mesh.finish().summary
    assert (summary["safety_violation_counts"], summary["late_gone_count"]) == ({}, 0)
    return summary


def run_reference(tmp_path, name, duration_s, seed=3, extension_s=0):
    scenario = truncate_scenario(load_scenario(name).replace_seed(seed), duration_s)
    return run_safely(tmp_path / f"run-{seed}", scenario, extension_s)


def extend_scenario(scenario, messages=(), events=()):
    return replace(
        scenario,
        messages=tuple(sorted((*scenario.messages, *messages), key=attrgetter("time_s"))),
        events=tuple(sorted((*scenario.events, *events), key=attrgetter("time_s"))),
    )


def create_reply_storm():
    """Return Millbrook with an order, 150 replies and 12 calls, while three repeaters crash."""
    scenario, rng = load_scenario("millbrook").replace_seed(3), random.Random(1)
    nodes, coordinator = scenario.nodes, scenario.node_index_by_name["coordinator"]
    radios = [i for i, x in enumerate(nodes) if x.kind is NodeKind.HANDHELD and x.on_roster]
    radios.remove(coordinator)
    senders = rng.sample(radios, 162)
    messages = [Message(1900, coordinator, "#all", "Leave the valley now", (MessageFlag.CONFIRM,))]
    messages += (
        Message(rng.uniform(1910, 2000), each, "coordinator", "Leaving the north gate now")
        for each in senders[:150]
    )
    urgent = (MessageFlag.URGENT,)
    messages += (
        Message(rng.uniform(1940, 2060), each, "coordinator", "MAYDAY, four are cut off", urgent)
        for each in senders[150:]
    )
    get_point = attrgetter("latitude", "longitude")
    repeaters = sorted(
        (index for index, node in enumerate(nodes) if node.kind is NodeKind.REPEATER),
        key=lambda each: math.dist(get_point(nodes[each]), get_point(nodes[coordinator])),
    )
    nearest = tuple(repeaters[:3])
    events = (Event(1960, Action.CRASH, nearest), Event(3200, Action.START, nearest))
    return extend_scenario(scenario, messages, events)


@expect_miss("journal/bug-stale-copies.md#relays-starved-telemetry")
def test_telemetry_of_millbrook_is_not_starved(tmp_path):
    summary = run_reference(tmp_path, "millbrook", 2400)
    check_limit([summary["telemetry_staleness_s"]["p50"]], 600, 650)


def test_surge_gets_its_messages_through(tmp_path):
    scenario = truncate_scenario(scale_messages(load_scenario("millbrook"), 3), 3000)
    assert run_safely(tmp_path, scenario)["message_delivery_ratio"] > 0.999


def test_churn_reports_no_running_radio_gone(tmp_path):
    summaries = [run_reference(tmp_path, "churn", 3000, seed) for seed in (1, 2, 3)]
    assert [summary["false_gone_count"] for summary in summaries] == [0, 0, 0]


def test_implosion_reports_no_running_radio_gone(tmp_path):
    assert run_reference(tmp_path, "implosion", 4500, 2)["false_gone_count"] == 0


def test_overloaded_mesh_reports_no_running_radio_gone(tmp_path):
    assert run_reference(tmp_path, "thousand", 1000)["false_gone_count"] == 0


def test_receipt_crosses_millbrook_just_after_its_start(tmp_path):
    """The limits are those for which the tests wait with a real Meshtastic client."""
    scenario = truncate_scenario(load_scenario("millbrook"), 910)
    radios = [node for node in scenario.nodes if node.kind == "handheld" and node.on_roster]
    sender, *_, reader = (node.name for node in sorted(radios, key=lambda node: node.longitude))
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(BOOT_WINDOW_S)
    message_id = mesh.send_message(sender, reader, "Direct from the west end")
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.DELIVERED, 180, 5)
    mesh.wait_until(lambda: len(mesh.list_owners(sender)) == len(scenario.nodes), 420, 5)
    finish_without_violation(mesh)


@expect_miss("journal/bug-slow-cold-start.md")
def test_receipts_return_within_two_minutes_just_after_the_start_of_millbrook(tmp_path):
    scenario = truncate_scenario(load_scenario("millbrook"), 910)
    radios = [node for node in scenario.nodes if node.kind == "handheld" and node.on_roster]
    names = [node.name for node in random.Random(1).sample(radios, 40)]
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(BOOT_WINDOW_S)
    pairs, sent_s, delays_s = list(zip(names[::2], names[1::2], strict=True)), {}, {}
    for now_s in range(0, 900, 5):
        if pairs and now_s % 15 == 0:
            sent_s[mesh.send_message(*pairs.pop(), "Radio check")] = now_s
        for message_id in sent_s.keys() - delays_s.keys():
            if mesh.get_message_state(message_id) is WriteState.DELIVERED:
                delays_s[message_id] = now_s - sent_s[message_id]
        mesh.advance(5)
    finish_without_violation(mesh)
    check_limit([delays_s.get(each) for each in sent_s], 120, 600)


@expect_miss("journal/window-backlogs.md")
def test_reply_storm_of_mayday_drains_in_three_minutes(tmp_path):
    check_limit([run_safely(tmp_path, create_reply_storm())["message_delay_s"]["p99"]], 180, 600)


@expect_miss("journal/bug-stale-copies.md")
def test_millbrook_has_no_stuck_copy(tmp_path):
    check_limit([run_reference(tmp_path, "millbrook", 1500)["stuck_copy_count"]], 0, 260_000)


@expect_miss("journal/bug-stale-copies.md")
def test_no_copy_of_district_is_over_a_minute_stale(tmp_path):
    summary = run_reference(tmp_path, "district", 1500)
    worst_s = [summary[f"{kind}_staleness_s"]["max"] for kind in ("position", "telemetry")]
    check_limit(worst_s, 60, 1200)


@expect_miss("journal/bug-slow-convergence.md")
def test_district_converges_within_two_minutes_of_quiet(tmp_path):
    summaries = [run_reference(tmp_path, "district", 1500, seed, 450) for seed in (1, 2, 3)]
    check_limit([summary["convergence_s"] for summary in summaries], 120, 750)


def count_lagging_pairs(mesh):
    """Count each reader and owner with a differing or unproven cell. The checker lists 1,000."""
    states = [mesh.get_node(each)._state for each in range(len(mesh.setup.scenario.nodes))]
    return sum(
        reader.presence.has_unreadable_cells(address)
        or any(
            reader.store.get_record((address, kind)) != owner.store.get_record((address, kind))
            for kind in (POSITION, TELEMETRY, STATUS)
        )
        for reader in states
        for address, owner in enumerate(states)
    )


@expect_miss("journal/repair-in-dense-meshes.md#what-stands-in-the-way")
def test_millbrook_converges_in_half_an_hour_of_quiet_after_a_blackout(tmp_path):
    scenario, quiet_s = truncate_scenario(load_scenario("millbrook").replace_seed(3), 900), 960
    nodes = tuple(range(len(scenario.nodes)))
    kept_events = tuple(each for each in scenario.events if not 600 <= each.time_s <= 700)
    scenario = truncate_scenario(replace(scenario, events=kept_events), quiet_s + 1500)
    events = (Event(600, Action.CRASH, nodes), Event(660, Action.START, nodes))
    scenario = extend_scenario(scenario, events=(*events, Event(quiet_s, Action.QUIET)))
    mesh = Simulation(RunSetup(scenario), tmp_path)
    mesh.advance(scenario.settings.end_s - 1)
    pair_count = count_lagging_pairs(mesh)
    result = mesh.finish()
    assert (result.violations, result.undelivered_messages) == ([], [])
    check_limit([pair_count], 0, 2000)


def test_cold_start_of_thousand_delivers_every_message_in_five_minutes_of_quiet(tmp_path):
    assert run_reference(tmp_path, "thousand", 1000)["message_delivery_ratio"] == 1


@pytest.mark.parametrize("case", [("thousand", 1200, 3), ("churn", 4500, 2)], ids=str)
def test_overloaded_mesh_delivers_every_message_in_five_minutes_of_quiet(tmp_path, case):
    assert run_reference(tmp_path, *case)["message_delivery_ratio"] == 1


@expect_miss("journal/bug-slow-convergence.md")
def test_readers_of_implosion_catch_up_within_two_minutes(tmp_path):
    check_limit([run_reference(tmp_path, "implosion", 3100)["catch_up_delay_s"]["p99"]], 120, 700)


@expect_miss("journal/bug-stale-copies.md")
def test_run_that_misses_a_timing_promise_exits_with_status_1(tmp_path):
    arguments = ["district", "--duration", "1500", "--in-process", "--output", tmp_path / "run"]
    process = subprocess.run([sys.executable, "-m", "cellmesh", "run", *arguments], check=False)
    summary = json.loads((tmp_path / "run" / "summary.json").read_text(encoding="utf-8"))
    outcomes = {verdict["outcome"] for verdict in summary["promises"].values()}
    assert ("missed" in outcomes, "broken" in outcomes) == (True, False)
    if process.returncode == 0:
        raise PromiseMissedError("the exit status is 0")
    assert process.returncode == 1
