"""How soon a revocation, and the network key with it, reaches nodes that are far or were away."""

import math
from itertools import combinations, pairwise, product

import pytest

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.core.presence import GONE_TIMEOUT_US
from cellmesh.protocol.core.records import REVOCATION, ROSTER
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.sync.announcements import ANSWER_RESERVE_TURNS
from cellmesh.protocol.wire.envelope import open_frame
from cellmesh.scenario.model import Link, Node, NodeKind, RadioConfig, Scenario, Settings
from cellmesh.simulation.setup import RunSetup
from cellmesh.simulation.stepping import Simulation
from cellmesh.soak.findings import TIMING_KINDS
from cellmesh.soak.search import CaseKey, evaluate_case
from tests.field_faults.test_roster import (
    change_roster,
    ignore_revocations,
    view_roster,
    wait_for_text,
)
from tests.support.open_bugs import finish_without_violation, measure_wait_s

LINK_LOSS_DB = 125
# A group that rejoins later reports running radios gone.
REJOIN_TIMEOUT_S = GONE_TIMEOUT_US / 1e6 * 2 / 3


def start_linked_mesh(names, pairs, output_directory=None, duration_s=6000, **settings):
    """Only `pairs` hear each other. A name that starts with "ridge" is a repeater's."""
    nodes = tuple(
        Node(name, NodeKind.REPEATER, 45, -120 + index / 1000, 15, 27, ())
        if name.startswith("ridge")
        else Node(name, NodeKind.HANDHELD, 45, -120 + index / 1000, 1.5, 22, ("#all",))
        for index, name in enumerate(names)
    )
    linked = set(map(frozenset, pairs))
    links = tuple(
        Link(first, second, LINK_LOSS_DB if {names[first], names[second]} in linked else math.inf)
        for first, second in combinations(range(len(names)), 2)
    )
    scenario = Scenario("links", Settings(duration_s=duration_s, **settings), nodes, links=links)
    return Simulation(RunSetup(scenario), output_directory)


def has_revocation(mesh, readers, name):
    return all(mesh.get_owner(reader, name).is_revoked for reader in readers)


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_crew_on_another_clock_gets_the_key_through_a_radio_that_does_not_relay(seed):
    near, far = ["ridge-near", "ana", "ben", "cho", "bridge"], ["ridge-far", "dev", "eve", "fay"]
    lost = ["lost-1", "lost-2", "lost-3"]
    pairs = [*combinations(near, 2), *combinations(far, 2), ("bridge", "ridge-far")]
    mesh = start_linked_mesh(near + far + lost, pairs, seed=seed)
    mesh.advance(100)
    mesh.apply_action("crash", far + lost)
    for name in lost:
        change_roster(mesh, "revoke", name)
    mesh.advance(500)
    mesh.apply_action("start", far)
    mesh.wait_until(lambda: has_revocation(mesh, far, lost[-1]), REJOIN_TIMEOUT_S)


@pytest.mark.parametrize("seed", [1, 2])
def test_revocation_does_not_split_a_chain_under_a_duty_cycle_limit(seed):
    repeaters, radios = [f"ridge-{index}" for index in range(4)], ["ana", "ben", "cho", "dev"]
    pairs = [*pairwise(repeaters), *zip(repeaters, radios, strict=True)]
    radio = RadioConfig(max_duty_cycle=0.01)
    mesh = start_linked_mesh([*repeaters, *radios, "lost"], pairs, seed=seed, radio=radio)
    mesh.advance(1800)
    change_roster(mesh, "revoke", "lost")
    mesh.wait_until(lambda: has_revocation(mesh, repeaters + radios, "lost"), REJOIN_TIMEOUT_S)
    mesh.send_message("dev", "ana", "help", urgent=True)
    wait_for_text(mesh, "ana", "help", REJOIN_TIMEOUT_S)
    for _ in range(40):
        mesh.advance(30)
        for reader, owner in (("ana", "dev"), ("dev", "ana")):
            assert mesh.get_owner(reader, owner).state is not OwnerState.GONE


def test_revocations_in_a_row_share_one_record_and_one_key_change(start_mesh):
    lost = [f"lost-{index}" for index in range(10)]
    mesh = start_mesh(("ana", "ben", *lost), duration_s=1200)
    mesh.apply_action("crash", lost)
    start_us = mesh.now_us
    for name in lost:
        change_roster(mesh, "revoke", name)
        assert view_roster(mesh, "ana").entries[mesh.get_index(name)].is_pending
        mesh.advance(3)
    mesh.wait_until(lambda: has_revocation(mesh, ["ridge", "ben"], lost[-1]), 200)
    state = mesh.get_node("ben")._state
    records = [each for each in state.store.iterate_records() if each[1] == REVOCATION]
    assert (len(records), len(state.roster.key_periods)) == (1, 1)
    assert mesh.now_us + view_roster(mesh, "ben").key_switch_in_us <= start_us + 301e6
    assert mesh.finish().violations == []
    assert not any(each.is_pending for each in view_roster(mesh, "ana").entries)


def test_late_entry_precedes_a_backlog_of_messages_on_a_single_path():
    names = ["ridge-near", "ridge-far", "ana", "ben"]
    mesh = start_linked_mesh(names, pairwise(["ana", "ridge-near", "ridge-far", "ben"]))
    mesh.advance(400)
    mesh.apply_action("partition", ["ana"])
    change_roster(mesh, "channels", "ben", "#all #task-force")
    ids = [mesh.send_message("ana", "#all", f"report {x} from the north flank") for x in range(120)]
    source, relay = (mesh.get_node(name)._state for name in ("ana", "ridge-near"))
    now_us = mesh._read_monotonic_us("ridge-near")
    for message_id in ids:
        relay.merge_record(source.store.get_record(message_id), now_us, now_us)
    relay.merge_record(source.store.cells[ROSTER][3], DISTANT_PAST_US, now_us)
    mesh.wait_until(
        lambda: "#task-force" in mesh.get_owner("ridge-far", "ben").member.channels, 900
    )
    assert len(mesh.get_node("ridge-far")._state.store.rings.get(2, ())) < len(ids) / 8


def test_node_that_learns_a_revocation_announces_its_own_despite_a_spent_budget(start_mesh):
    mesh = start_mesh(("ana", "ben", "cho", "dev"), duration_s=3600)
    ignore_revocations(mesh, "cho")
    mesh.apply_action("crash", ["dev"])
    mesh.apply_action("partition", ["ben", "cho"])
    change_roster(mesh, "revoke", "dev")
    change_roster(mesh, "revoke", "cho", writer="ben")
    mesh.advance(2000)  # The frames of "cho" spend the budget of "ben".
    mesh.apply_action("heal")
    mesh.wait_until(lambda: has_revocation(mesh, ["ben"], "dev"), 300)
    announcer = mesh.get_node("ben")._gossip._announcer
    assert announcer._own_budget.get_available_us(ANSWER_RESERVE_TURNS) < (
        mesh._read_monotonic_us("ben")
    )
    mesh.wait_until(lambda: has_revocation(mesh, ["ana"], "cho"), 300)


def measure_rejoin_delay_s(seed):
    """Two repeaters meet after the key change, on a link that loses 70% of the frames."""
    names, revoked = ["ana", "ridge-near", "ridge-far", "ben"], ["lost-1", "lost-2"]
    mesh = start_linked_mesh(names + revoked, pairwise(names), seed=seed)
    mesh.advance(100)
    mesh.apply_action("crash", revoked)
    mesh.apply_action("partition", names[2:])
    for name in revoked:
        change_roster(mesh, "revoke", name)
    mesh.advance(400)
    mesh.apply_action("heal")
    mesh.apply_action("loss", value=0.7)
    delay_s = measure_wait_s(
        mesh, lambda: has_revocation(mesh, ["ridge-far"], revoked[-1]), REJOIN_TIMEOUT_S, 5
    )
    assert not any(mesh.get_owner("ridge-far", name).is_revoked for name in names)
    return delay_s


@pytest.mark.slow
def test_late_revocation_crosses_a_lossy_link_before_radios_are_reported_gone():
    assert None not in [measure_rejoin_delay_s(seed) for seed in range(1, 25)]


def count_announcements(mesh, senders, duration_s):
    frames, key = mesh.capture_frames(), mesh.get_node("ana")._gossip._framer.keys.announcement_key
    mesh.advance(duration_s)
    indexes = set(map(mesh.get_index, senders))
    return sum(each.sender in indexes and bool(open_frame(key, each.payload, 0)) for each in frames)


def test_member_that_hears_no_announcement_gets_more_of_them_only_for_a_gone_timeout(start_mesh):
    mesh = start_mesh(duration_s=4000)
    mesh.apply_action("crash", ["cho"])
    ignore_revocations(mesh, "ben")
    change_roster(mesh, "revoke", "cho")
    mesh.advance(600)  # Beyond the switch and the burst.
    early_count = count_announcements(mesh, ["ridge", "ana"], 600)
    mesh.advance(600)
    assert early_count > 2 * count_announcements(mesh, ["ridge", "ana"], 600) > 0


def test_radios_with_two_revocations_in_force_share_one_budget_for_their_answers(start_mesh):
    radios = ["ana", "ben", *(f"crew-{index}" for index in range(6))]
    mesh = start_mesh((*radios, "cho", "dev"), duration_s=4000)
    ignore_revocations(mesh, "cho")
    mesh.apply_action("crash", ["dev"])
    mesh.apply_action("partition", ["ben"])
    change_roster(mesh, "revoke", "cho")
    change_roster(mesh, "revoke", "dev", writer="ben")
    mesh.apply_action("heal")
    mesh.advance(1200)
    assert len(mesh.get_node("ana")._state.roster.key_periods[-1].revocations) == 2
    assert 0 < count_announcements(mesh, radios, 1200) < 100  # With a budget each, about 150.


def measure_entry_delay_s(seed, output_directory):
    """An entry is signed in a cut-off end of a chain, which heals as both ends have a backlog."""
    names = ["ana", *(f"hop-{index}" for index in range(6)), "ben"]
    mesh = start_linked_mesh(names, pairwise(names), output_directory, 2200, seed=seed)
    mesh.advance(400)
    mesh.apply_action("partition", names[:2])
    change_roster(mesh, "channels", "ben", "#all #task-force")
    mesh.advance(300)
    for name, index in product(("ana", "ben"), range(120)):
        mesh.send_message(name, "#all", f"report {index} from the north flank")
    mesh.apply_action("heal")
    start_us = mesh.now_us
    mesh.wait_until(lambda: "#task-force" in mesh.get_owner("ben", "ben").member.channels, 1500)
    delay_s = (mesh.now_us - start_us) / 1e6
    finish_without_violation(mesh)
    return delay_s


@pytest.mark.slow
def test_entry_that_a_chain_missed_is_repaired_during_a_backlog(tmp_path):
    delays_s = [measure_entry_delay_s(seed, tmp_path / str(seed)) for seed in range(1, 11)]
    assert max(delays_s) <= 120


class StalledBacklogError(AssertionError):
    pass


@pytest.mark.slow
@pytest.mark.xfail(
    strict=True, raises=StalledBacklogError, reason="journal/bug-roster-converges-late.md"
)
def test_backlog_drains_along_a_chain_of_handhelds():
    key = CaseKey(9100096, is_fire_day=True, has_roster_changes=True)
    kinds = {each.kind for each in evaluate_case(key).findings}
    assert kinds <= TIMING_KINDS | {"message_stalled"}
    if kinds & {"message_stalled", "no_convergence"}:
        raise StalledBacklogError(f"{kinds=}")
