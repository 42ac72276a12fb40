"""A sender's last message to a recipient stays available after it has left the ring."""

import contextlib
import random
from functools import partial

import pytest

from cellmesh.protocol.core.gaps import MissingMessages
from cellmesh.protocol.core.records import Message
from cellmesh.protocol.values import RING_SIZE, WriteRefusedError
from cellmesh.protocol.wire.frames import Update
from tests.support.frame_loss import drop_frames
from tests.support.inbox import read_texts

LAST_TEXT = "return to base"
DURATION_S = 4200
REPAIR_TIMEOUT_S = 900


def evict_messages(mesh):
    """Fill ana's ring with messages to cho, and return their texts."""
    texts = [f"ok {index}" for index in range(RING_SIZE + 2)]
    for text in texts:
        mesh.send_message("ana", "cho", text)
        mesh.advance(5)
    mesh.wait_until(lambda: read_texts(mesh, "cho")[-len(texts) :] == texts, 300)
    return texts


def has_message(message_id, frame, grid):
    contents = (item.content for item in frame.items if isinstance(item, Update))
    return any(isinstance(each, Message) and each.id == message_id for each in contents)


def restart_nodes(mesh, names, disk_action=None):
    for action in filter(None, ("crash", disk_action, "start")):
        mesh.apply_action(action, names)


def is_only_at_sender(mesh, message_id):
    """Return whether ana's message is still pending, and no other node has its body."""
    stores = (mesh.get_node(name)._state.store for name in ("ridge", "ben", "cho"))
    copies = filter(None, (store.get_record(message_id) for store in stores))
    is_pending = message_id in mesh.get_node("ana")._state.unacknowledged
    return is_pending and all(each.body is None for each in copies)


def wait_for_last_text(mesh):
    mesh.wait_until(lambda: LAST_TEXT in read_texts(mesh, "ben"), REPAIR_TIMEOUT_S, 5)


def assert_repair_ends(mesh, monkeypatch):
    """After `REPAIR_TIMEOUT_S`, no frame of the next 600 s has a message or a request."""
    mesh.advance(REPAIR_TIMEOUT_S)
    items = []
    drop_frames(monkeypatch, lambda frame, _: items.extend(frame.items))
    mesh.advance(600)
    assert items
    contents = (item.content if isinstance(item, Update) else item for item in items)
    assert [each for each in contents if isinstance(each, Message | MissingMessages)] == []


@pytest.mark.parametrize(
    ("recipient", "names", "disk_action"),
    [
        ("ben", ["ridge", "ana", "ben", "cho"], None),
        ("#all", ["ridge", "ana", "ben", "cho"], None),
        ("ben", ["ridge", "cho"], "wipe"),
        ("ben", ["ana"], "wipe"),
        ("#all", ["ana"], "wipe"),
        ("ben", ["ben"], "wipe"),
    ],
    ids=str,
)
def test_absent_reader_gets_the_retained_message_once(
    start_mesh, monkeypatch, recipient, names, disk_action
):
    mesh = start_mesh(duration_s=DURATION_S)
    mesh.apply_action("partition", ["ben"])
    mesh.send_message("ana", recipient, LAST_TEXT)
    evict_messages(mesh)
    restart_nodes(mesh, names, disk_action)
    mesh.advance(60)
    mesh.apply_action("heal")
    wait_for_last_text(mesh)
    restart_nodes(mesh, ["ben"])
    assert_repair_ends(mesh, monkeypatch)
    mesh.send_message("ana", recipient, "next")
    mesh.wait_until(lambda: "next" in read_texts(mesh, "ben"), 120)
    assert mesh.finish().violations == []
    assert read_texts(mesh, "ben") == [LAST_TEXT, "next"]


@pytest.mark.parametrize("disk_action", [None, "wipe", "restore"])
def test_inbox_has_a_delivered_and_retained_message_once_after_a_restart(
    start_mesh, monkeypatch, disk_action
):
    mesh = start_mesh(duration_s=DURATION_S)
    mesh.send_message("ana", "ben", LAST_TEXT)
    wait_for_last_text(mesh)
    mesh.apply_action("snapshot", ["ben"])
    evict_messages(mesh)
    restart_nodes(mesh, ["ben"], disk_action)
    assert_repair_ends(mesh, monkeypatch)
    assert mesh.finish().violations == []
    assert read_texts(mesh, "ben") == [LAST_TEXT]


def test_relay_serves_the_retained_message_after_the_senders_crash(start_mesh, monkeypatch):
    mesh = start_mesh(duration_s=DURATION_S)
    mesh.apply_action("partition", ["ben"])
    mesh.send_message("ana", "ben", "superseded")
    mesh.send_message("ana", "ben", LAST_TEXT)
    evict_messages(mesh)
    mesh.apply_action("crash", ["ana", "cho"])
    restart_nodes(mesh, ["ridge"])
    mesh.apply_action("heal")
    wait_for_last_text(mesh)
    assert_repair_ends(mesh, monkeypatch)
    assert mesh.finish().violations == []
    assert read_texts(mesh, "ben") == [LAST_TEXT]


@pytest.mark.parametrize(("holder", "stopped_names"), [("ana", ["ridge"]), ("ridge", [])], ids=str)
def test_wiped_node_retains_a_message_that_arrives_after_the_ring(
    start_mesh, monkeypatch, holder, stopped_names
):
    """Without the repeater, ana relays, and so recovers every record from cho."""
    mesh = start_mesh(duration_s=DURATION_S + 600)
    mesh.apply_action("partition", ["ben"])
    message_id = mesh.send_message("ana", "#all", LAST_TEXT)
    evict_messages(mesh)
    for name in stopped_names:
        mesh.apply_action("crash", [name])

    with monkeypatch.context() as patch:
        drop_frames(patch, partial(has_message, message_id), mesh.get_index(holder))
        restart_nodes(mesh, [holder], "wipe")
        mesh.advance(600)
    assert_repair_ends(mesh, monkeypatch)
    mesh.apply_action("crash", sorted({"ridge", "ana", "cho"} - {holder, *stopped_names}))
    mesh.apply_action("heal")
    wait_for_last_text(mesh)
    assert mesh.finish().violations == []
    assert read_texts(mesh, "ben") == [LAST_TEXT]


@pytest.mark.parametrize(
    "seed", [pytest.param(seed, marks=[pytest.mark.slow] * (seed != 5)) for seed in range(32)]
)
def test_repair_ends_after_disks_are_lost_during_two_rings_of_messages(
    start_mesh, monkeypatch, seed
):
    rng, mesh = random.Random(seed), start_mesh(duration_s=4500)
    mesh.apply_action("snapshot", ["ridge", "ana", "ben"])
    if seed % 2:
        mesh.apply_action("partition", ["ben"])
    last_id, is_destroyed = None, False
    for index in range(290):
        recipient = rng.choice(["ben", "#all"]) if index in (0, 1, 140) else "cho"
        with contextlib.suppress(WriteRefusedError):
            message_id = mesh.send_message("ana", recipient, f"{recipient} {index}")
            last_id = message_id if index == 140 else last_id
        mesh.advance(5)
        if rng.random() < 0.025:
            name = rng.choice(["ridge", "ana", "ben"])
            disk_action = rng.choice([None, "wipe", "restore"])
            if name == "ana" and disk_action and last_id:
                is_destroyed |= is_only_at_sender(mesh, last_id)
            restart_nodes(mesh, [name], disk_action)
            mesh.advance(5)
    mesh.apply_action("heal")
    assert_repair_ends(mesh, monkeypatch)
    assert mesh.finish().violations == []
    assert any(text.endswith(" 140") for text in read_texts(mesh, "ben")) is not is_destroyed


def test_radio_stops_offering_a_retained_message_whose_successor_it_missed(start_mesh, monkeypatch):
    mesh = start_mesh(["ana", "ben", "cho", "dee"], duration_s=DURATION_S)
    first_id = mesh.send_message("ana", "dee", "first")
    mesh.advance(60)
    second_id = mesh.send_message("ana", "dee", "second")
    with monkeypatch.context() as patch:
        drop_frames(patch, partial(has_message, second_id), mesh.get_index("ben"))
        evict_messages(mesh)
    store = mesh.get_node("ben")._state.store
    assert store.get_record(first_id) is not None
    assert_repair_ends(mesh, monkeypatch)
