"""A direct message that only radios hold must return to the relays."""

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.store import UNDELIVERED_TOPIC
from cellmesh.protocol.wire.frames import Digest
from tests.support.frame_loss import drop_frames

DELIVERY_TIMEOUT_S = 900


def is_audit_in_report_slot(frame, grid):
    return grid.get_kind(frame.slot) is SlotKind.REPORT and any(
        isinstance(item, Digest) and item.scope.topic == UNDELIVERED_TOPIC for item in frame.items
    )


def check_delivery_after_relay_wipe(mesh):
    """Leave an acknowledged message on its sender alone. A failed setup raises `TimeoutError`."""
    mesh.apply_action("crash", ["ben"])
    message_id = mesh.send_message("ana", "ben", "return to base")
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.ACKNOWLEDGED, 60)
    mesh.apply_action("crash", ["ana"])  # Otherwise it relays, and advertises the message in turns.
    for action in ("crash", "wipe", "start"):
        mesh.apply_action(action, ["ridge"])
    mesh.advance(300)
    mesh.apply_action("start", ["ben"])
    mesh.advance(120)
    mesh.apply_action("start", ["ana"])
    mesh.advance(DELIVERY_TIMEOUT_S)
    assert mesh.get_node("ben")._state.store.get_message(message_id) is not None
    assert mesh.get_message_state(message_id) is WriteState.DELIVERED


def test_held_message_is_delivered_after_a_relay_wipe(start_mesh):
    check_delivery_after_relay_wipe(start_mesh(duration_s=1800))


def test_held_message_is_delivered_when_audits_collide_in_report_slots(start_mesh, monkeypatch):
    drop_frames(monkeypatch, is_audit_in_report_slot)
    mesh = start_mesh(duration_s=1800)
    topic = mesh.get_index("ben")

    def has_recipient_digest(frame, grid):
        return any(isinstance(item, Digest) and item.scope.topic == topic for item in frame.items)

    # A holder under another relay does not overhear the answers to the recipient's requests.
    drop_frames(monkeypatch, has_recipient_digest, mesh.get_index("ana"))
    check_delivery_after_relay_wipe(mesh)
