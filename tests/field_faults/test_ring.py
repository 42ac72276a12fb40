"""A ring overflow, as users of other meshes have reported it."""

import pytest

from cellmesh.protocol.effects import GapNoticed
from cellmesh.protocol.values import RING_SIZE
from tests.support.inbox import read_texts


def test_reader_that_missed_300_messages_gets_one_gap_notice_and_the_ring(start_mesh):
    mesh = start_mesh(duration_s=1300)
    mesh.apply_action("partition", ["ben"])
    message_ids = []
    for batch in range(10):
        mesh.send_message("cho", "ana", f"other {batch}")
        for _ in range(30):
            message_ids.append(mesh.send_message("ana", "#all", f"m{len(message_ids)}"))
            mesh.advance(1)
        assert read_texts(mesh, "ana")[-1:] == [f"other {batch}"]
    mesh.advance(120)
    assert read_texts(mesh, "cho") == [f"m{number}" for number in range(300)]
    mesh.apply_action("heal")
    mesh.wait_until(lambda: "m299" in read_texts(mesh, "ben"), 180)
    assert mesh.finish().violations == []
    gap, *delivered = (entry.event for entry in mesh.read_inbox("ben"))
    assert isinstance(gap, GapNoticed)
    assert len(delivered) >= RING_SIZE
    assert [message.message_id for message in delivered] == message_ids[-len(delivered) :]
    assert gap.first_number <= message_ids[0].number
    assert gap.last_number == delivered[0].message_id.number - 1


@pytest.mark.parametrize("recipient", ["ben", "#all"])
def test_reader_is_told_of_a_message_that_messages_to_others_have_evicted(start_mesh, recipient):
    """The sender has no later message for the reader, so none waits for the evicted one."""
    mesh = start_mesh(duration_s=2400)
    mesh.apply_action("partition", ["ben"])
    message_id = mesh.send_message("ana", recipient, "return to base")
    mesh.advance(30)
    for number in range(RING_SIZE):
        mesh.send_message("ana", "cho", f"ok {number}")
        mesh.advance(5)
    mesh.advance(100)
    mesh.apply_action("heal")

    def is_delivered_or_noticed():
        events = (entry.event for entry in mesh.read_inbox("ben"))
        return read_texts(mesh, "ben") == ["return to base"] or any(
            isinstance(each, GapNoticed)
            and each.first_number <= message_id.number <= each.last_number
            for each in events
        )

    mesh.wait_until(is_delivered_or_noticed, 600, 10)
