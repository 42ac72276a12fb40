"""When a reader that knew nothing of a sender's lost disk gets its reset notice."""

import random
import string

import pytest

from tests.support.inbox_events import describe_events


@pytest.mark.parametrize("letter_count", [5, 180])
def test_holder_reports_the_lost_disk_to_a_wiped_reader(start_mesh, letter_count):
    """The sender writes before it hears of its lost session, which its next one supersedes."""
    mesh = start_mesh()
    text = "".join(random.Random(1).choices(string.ascii_letters, k=letter_count))
    mesh.advance(60)
    mesh.apply_action("crash", ["ana", "ben", "cho"])
    mesh.apply_action("wipe", ["ana", "ben"])
    mesh.apply_action("start", ["ana"])
    mesh.send_message("ana", "ben", text)
    mesh.advance(300)
    mesh.apply_action("crash", ["ana"])
    mesh.apply_action("start", ["ben"])
    mesh.wait_until(lambda: text in read_inbox(mesh, "ben"), 300)
    assert read_inbox(mesh, "ben") == ["reset", text]


def read_inbox(mesh, node):
    return describe_events(entry.event for entry in mesh.read_inbox(node))
