"""A restarted radio names its session before it sends frames that need it."""

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.gossip.uplink import Uplink
from cellmesh.protocol.wire.envelope import Envelope, HeaderForm


def test_extra_frames_name_the_session_until_it_is_acknowledged(start_mesh, monkeypatch):
    mesh, forms, seal_frame = start_mesh(), [], Envelope.seal_frame
    address, grid = mesh.get_index("ana"), mesh.get_node("ana")._gossip.grid

    def record_form(envelope, form, slot, body, message_ids):
        is_extra = grid.find_report_slot(address, slot) != slot
        if body.origin.sender == address and is_extra and grid.get_kind(slot) is SlotKind.REPORT:
            forms.append(form)
        return seal_frame(envelope, form, slot, body, message_ids)

    monkeypatch.setattr(Envelope, "seal_frame", record_form)
    mesh.apply_action("crash", ["ana"])
    mesh.advance(200)
    for receiver in ("ridge", "ben", "cho"):
        mesh.set_link_blocked("ana", receiver, True)
    mesh.apply_action("start", ["ana"])
    monkeypatch.setattr(Uplink, "_has_room", lambda _: True)  # Whatever the neighbours send.
    for _ in range(24):
        gossip = mesh.get_node("ana")._gossip
        gossip._repair.request_own_topics()
        gossip.uplink.add_token()
        mesh.advance(5)
    assert forms
    assert HeaderForm.SHORT not in forms
