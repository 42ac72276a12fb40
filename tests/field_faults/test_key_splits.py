"""Groups that each hold revocations which the other lacks, and the queries that join them."""

from itertools import combinations, pairwise

import pytest

from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.sync.announcements import KeyAnnouncer
from cellmesh.protocol.sync.key_answers import BURST_TURN_COUNT, LAPS_PER_TURN
from cellmesh.protocol.wire.envelope import Header, open_frame, seal_frame
from cellmesh.protocol.wire.key_query_codec import (
    CHECK_COUNT,
    QUERY_SIZE_BYTES,
    KeyQuery,
    decode_query,
    encode_query,
)
from cellmesh.scenario.model import RadioConfig
from tests.field_faults.test_key_changes import has_revocation, start_linked_mesh
from tests.field_faults.test_roster import SWITCH_TIMEOUT_S, change_roster, read_key, wait_for_text
from tests.support.open_bugs import check_limit, expect_miss, measure_wait_s

NEAR, FAR = ["ana", "ridge-near", "cho", "dev", "bridge"], ["ridge-far", "eve", "fay", "ben"]
LOST = [f"lost-{index}" for index in range(4)]
JOIN_TIMEOUT_S = 400  # Evidence from before a short partition then does not expire.


def heal_split_mesh(seed, clock_step_s):
    """Return a mesh just after the heal of two groups that have each revoked two radios."""
    pairs = [*combinations(NEAR, 2), *combinations(FAR, 2), ("bridge", "ridge-far")]
    mesh = start_linked_mesh(NEAR + FAR + LOST, pairs, seed=seed)
    mesh.advance(100)
    mesh.apply_action("crash", LOST)
    mesh.apply_action("partition", FAR)
    if clock_step_s:
        mesh.apply_action("crash", FAR)
        mesh.apply_action("clock_step", FAR, clock_step_s)
        mesh.apply_action("start", FAR)
    mesh.advance(100)
    for name, writer in zip(LOST, ("ana", "ana", "ben", "ben"), strict=True):
        change_roster(mesh, "revoke", name, writer=writer)
    mesh.advance(SWITCH_TIMEOUT_S)
    mesh.apply_action("heal")
    return mesh


@pytest.mark.parametrize("clock_step_s", [0, 47.3])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_groups_with_different_revocations_join_through_a_radio(seed, clock_step_s):
    mesh = heal_split_mesh(seed, clock_step_s)
    mesh.wait_until(lambda: all(has_revocation(mesh, NEAR + FAR, x) for x in LOST), JOIN_TIMEOUT_S)
    mesh.wait_until(lambda: len({read_key(mesh, name) for name in NEAR + FAR}) == 1, 60)


@pytest.mark.parametrize("seed", [1, 2])
def test_radios_join_although_a_query_names_only_some_of_their_revocations(seed):
    writers = [f"crew-{index}" for index in range(CHECK_COUNT + 2)]
    members, lost = ["ridge", *writers], [f"lost-{name}" for name in writers]
    mesh = start_linked_mesh(members + lost, combinations(members, 2), seed=seed)
    mesh.advance(70)
    mesh.apply_action("crash", lost)
    for writer, name in zip(writers, lost, strict=True):
        mesh.apply_action("partition", [writer])
        change_roster(mesh, "revoke", name, writer=writer)
    mesh.advance(400)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: len({read_key(mesh, name) for name in members}) == 1, JOIN_TIMEOUT_S)


def measure_notice_delay_s(seed):
    mesh = heal_split_mesh(seed, 0)
    mesh.apply_action("shutdown", ["ben"])
    delay_s = measure_wait_s(mesh, lambda: mesh.get_owner("ana", "ben").has_shut_down, 600, 5)
    assert all(mesh.get_owner("ana", name).state is not OwnerState.GONE for name in FAR[:-1])
    return delay_s


@expect_miss("journal/bug-keys-stay-split.md")
def test_shutdown_is_reported_within_two_minutes_across_a_late_revocation():
    check_limit([measure_notice_delay_s(seed) for seed in range(1, 4)], 120, 600)


def measure_limited_spread_s(seed):
    """Three repeaters in a line at a duty cycle of 0.01 carry more messages than they can."""
    repeaters, radios = [f"ridge-{index}" for index in range(3)], ["ana", "cho", "ben"]
    pairs = [*pairwise(repeaters), *zip(repeaters, radios, strict=True)]
    radio = RadioConfig(max_duty_cycle=0.01)
    mesh = start_linked_mesh([*repeaters, *radios, *LOST[:2]], pairs, seed=seed, radio=radio)
    mesh.advance(600)
    start_s = 1800
    for time_s in range(0, start_s + 1500, 30):
        if time_s % 90 == 0:
            text = f"report {time_s}: crew holds the line at the north flank, all well"
            mesh.send_message(radios[time_s // 90 % len(radios)], "#all", text)
        if time_s - start_s in (0, 60):
            change_roster(mesh, "revoke", LOST[time_s > start_s])
        mesh.advance(30)
        if time_s > start_s + 60 and has_revocation(mesh, repeaters + radios, LOST[1]):
            assert not any(mesh.get_owner("ben", x).is_revoked for x in repeaters + radios)
            return time_s + 30 - start_s
    return None


@pytest.mark.slow
@expect_miss("journal/bug-keys-stay-split.md")
def test_revocation_precedes_its_key_change_in_an_overloaded_limited_line():
    check_limit([measure_limited_spread_s(seed) for seed in range(1, 21)], 300, 1500)


def inject_query(mesh, receiver, sender, query):
    node = mesh.get_node(receiver)
    mesh_us = mesh._read_monotonic_us(receiver) + node._state.clock.offset_us
    header = Header(True, mesh.get_index(sender), 1, node._gossip.grid.find_next_slot(mesh_us))
    key = node._gossip._framer.keys.announcement_key
    mesh.inject_frame(receiver, seal_frame(key, header, encode_query(query)))


def start_mesh_without(start_mesh, name):
    mesh = start_mesh(duration_s=3000)
    mesh.apply_action("crash", [name])
    change_roster(mesh, "revoke", name)
    mesh.advance(SWITCH_TIMEOUT_S)
    return mesh


def test_request_is_answered_with_the_revocation_in_the_reserved_time(start_mesh, monkeypatch):
    mesh = start_mesh_without(start_mesh, "cho")
    monkeypatch.setattr(KeyAnnouncer, "claim_turn", lambda *_: False)  # Those are no replies.
    gossip, frames = mesh.get_node("ben")._gossip, mesh.capture_frames()
    for name in ("ridge", "ana", "ben"):
        inject_query(mesh, name, "cho", KeyQuery(mesh.get_index("ben"), True))
    mesh.advance(gossip.grid.round_us / 1e6 + 1)
    key = gossip._framer.keys.announcement_key
    (reply,) = [each for each in frames if open_frame(key, each.payload, 0)]
    assert reply.sender == mesh.get_index("ben")
    assert len(open_frame(key, reply.payload, 0)[1]) > QUERY_SIZE_BYTES
    assert reply.receivers == [mesh.get_index("ridge"), mesh.get_index("ana")]


def test_queries_of_a_revoked_radio_reserve_a_bounded_time(start_mesh):
    mesh = start_mesh_without(start_mesh, "cho")
    gossip, reserved_times = mesh.get_node("ridge")._gossip, set()
    start_us = mesh.now_us
    for _ in range(300):
        inject_query(mesh, "ridge", "cho", KeyQuery(mesh.get_index("ana"), True))
        mesh.advance(5)
        reserved_times.add(gossip._announcer.queries._reserved_us)
    lap_count = (mesh.now_us - start_us) / gossip.grid.lap_us
    assert 1 < len(reserved_times) <= BURST_TURN_COUNT + lap_count / LAPS_PER_TURN
    mesh.send_message("ana", "ben", "still here")
    wait_for_text(mesh, "ben", "still here", 60)


@pytest.mark.parametrize("checks", [(), (1,), (7, 300, 32767)])
def test_query_keeps_its_fields_and_its_size(checks):
    query = KeyQuery(1023, bool(checks), frozenset(checks))
    assert len(encode_query(query)) == QUERY_SIZE_BYTES
    assert decode_query(encode_query(query)) == query
