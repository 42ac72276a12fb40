"""A ring overflow, as users of other meshes have reported it."""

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
