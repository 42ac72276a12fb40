"""A reader can use a turn's rows only with all their sessions, so those must reach it soon."""

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.entries import Session
from cellmesh.protocol.gossip.session_parity import SessionCoder
from cellmesh.protocol.wire.envelope import HeaderForm
from tests.support.valley import generate_valley, list_nodes, start_valley


def count_missing_sessions(mesh, reader, owners):
    sessions = mesh.get_node(reader)._state.sessions
    return sum(
        sessions.get_session(owner) != mesh.get_node(owner)._state.owner.session for owner in owners
    )


def test_wiped_nodes_of_a_large_mesh_get_the_sessions_within_ten_minutes():
    mesh = start_valley(generate_valley(250, 16, duration_s=1800))
    radios = list_nodes(mesh, is_repeater=False)
    readers = [list_nodes(mesh, is_repeater=True)[0], radios[0], radios[-1]]
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, readers)
    mesh.wait_until(
        lambda: max(count_missing_sessions(mesh, each, radios) for each in readers) <= 6, 600, 10
    )


def test_restarts_in_a_large_mesh_reach_nearly_all_readers_within_three_minutes():
    mesh = start_valley(generate_valley(250, 16, duration_s=1800))
    radios = list_nodes(mesh, is_repeater=False)
    owners = radios[::12]
    for owner in owners:
        mesh.apply_action("crash", [owner])
        mesh.apply_action("start", [owner])
        mesh.advance(5)
    mesh.advance(180)
    missing_count = sum(count_missing_sessions(mesh, reader, owners) for reader in radios)
    assert missing_count < 0.01 * len(radios) * len(owners)


def test_wiped_reader_solves_parity_that_includes_its_lost_session(ridge, ben):
    sessions = [Session(owner, 1, 1000 + owner) for owner in range(20, 30)]
    ridge.merge_entries(ben.session, *sessions)
    ben = ben.boot_successor({})
    sender, reader = SessionCoder(ridge.state, 100), SessionCoder(ben.state, 100)
    for number in range(4):
        slot = ridge.grid.get_slot(SlotKind.TURN, number)
        body = ridge.envelope.create_body(HeaderForm.SHORT, slot)
        sender.add_parity(body, ridge.context.rng)
        reader.merge_parity(body.items[0], body.origin.salt, 0)
    assert [ben.state.sessions.get_session(each.owner) for each in sessions] == sessions


def test_reader_solves_parity_of_relays_that_differ_in_a_restarted_session(ridge, ana, ben):
    sessions = [Session(owner, 1, 1000 + owner) for owner in range(20, 90)]
    restart = Session(20, 2, 5000, sessions[0].history_id)
    for stack in (ridge, ana):
        for session in sessions:
            stack.state.merge_entry(session, 1, 1)
    for stack in (ridge, ben):
        stack.state.merge_entry(restart, 2, 2)
    senders = [SessionCoder(stack.state, 100) for stack in (ridge, ana)]
    reader = SessionCoder(ben.state, 100)
    for number in range(16):
        slot = ridge.grid.get_slot(SlotKind.TURN, number)
        body = ridge.envelope.create_body(HeaderForm.SHORT, slot)
        senders[number % 2].update_omitted_addresses(3)
        senders[number % 2].add_parity(body, ridge.context.rng)
        reader.merge_parity(body.items[0], body.origin.salt, 3)
    held = [ben.state.sessions.get_session(each.owner) for each in sessions]
    assert held == [restart, *sessions[1:]]
