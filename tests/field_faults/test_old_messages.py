"""Repair finds old messages in time, and first those that a reader waits for."""

import random

from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.sync.repair import Repair
from tests.support.inbox import read_texts

CONVERGENCE_S = 120


def test_urgent_message_waits_only_for_the_backlog_of_its_own_sender(start_mesh):
    senders = [f"crew-{index}" for index in range(10)]
    mesh = start_mesh(["desk", *senders], duration_s=5000)
    mesh.apply_action("crash", ["desk"])
    for index in range(400):
        text = f"Spot fire {index % 97} km east of the ridge, need {index} hoses"
        mesh.send_message(senders[index % len(senders)], "#all", text)
        mesh.advance(7)
    mesh.advance(120)
    mesh.apply_action("start", ["desk"])
    for sender in senders[:2]:
        mesh.advance(30)
        mesh.send_message(sender, "#all", text := f"MAYDAY {sender}", urgent=True)
        mesh.wait_until(lambda text=text: text in read_texts(mesh, "desk"), CONVERGENCE_S)
    assert len(read_texts(mesh, "desk")) < 300


def test_radio_hands_over_a_message_that_it_acknowledged_in_a_partition(start_mesh, monkeypatch):
    """A sweep would find it by chance."""
    monkeypatch.setattr(Repair, "add_sweep", lambda *arguments, **options: None)
    mesh = start_mesh(duration_s=2400)
    mesh.apply_action("partition", ["ana", "cho"])
    message_id = mesh.send_message("ana", "ben", "hidden")
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.ACKNOWLEDGED, 600)
    mesh.apply_action("crash", ["ana", "cho"])
    mesh.apply_action("heal")
    mesh.advance(600)
    mesh.apply_action("start", ["cho"])
    mesh.wait_until(lambda: read_texts(mesh, "ben") == ["hidden"], CONVERGENCE_S)


def test_sender_offers_its_undelivered_message_when_the_recipient_returns(start_mesh):
    """The only relay was off too, and has 200 other messages to find."""
    senders, rng = [f"crew-{index}" for index in range(5)], random.Random(1)
    mesh = start_mesh(["ben", *senders], duration_s=4000)
    mesh.apply_action("crash", ["ridge", "ben"])
    mesh.advance(100)
    for index in range(200):
        if index % 30 == 10 and index // 30 < len(senders):
            mesh.send_message(senders[index // 30], "ben", "Go to the north gate")
        mesh.send_message(*rng.sample(senders, 2), f"copy {index}")
        mesh.advance(6)
    mesh.advance(120)
    mesh.apply_action("crash", senders)
    mesh.apply_action("start", ["ridge", "ben"])
    mesh.advance(90)
    mesh.apply_action("start", senders)
    mesh.wait_until(lambda: len(read_texts(mesh, "ben")) == len(senders), CONVERGENCE_S)


def test_sender_gets_the_confirmation_of_a_recipient_that_has_shut_down(start_mesh):
    mesh = start_mesh(["ana", "ben"], duration_s=2400)
    mesh.advance(960)
    mesh.apply_action("partition", ["ben"])
    order = mesh.send_message("ana", "#all", "Pull back", confirm=True)
    mesh.wait_until(lambda: mesh.get_message_state(order) is WriteState.ACKNOWLEDGED, 60)
    mesh.apply_action("partition", ["ana"])
    mesh.apply_action("heal", ["ben"])
    mesh.wait_until(lambda: read_texts(mesh, "ben"), 100)
    mesh.advance(45)
    mesh.apply_action("shutdown", ["ben"])
    mesh.advance(20)
    mesh.apply_action("heal")
    mesh.wait_until(lambda: mesh.get_message_state(order) is WriteState.DELIVERED, CONVERGENCE_S)
