"""A status's ancestors take no window from the messages of a radio that is shutting down."""

import msgspec
import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.owner import MAX_PARENT_COUNT
from cellmesh.protocol.cells.rows import STATUS
from cellmesh.protocol.cells.write_order import get_short_session
from cellmesh.protocol.gossip.fragments import Fragmenter
from cellmesh.protocol.node import SHUTDOWN_TIMEOUT_US
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import Update

LONG_STATUSES = ["MAYDAY 2 hurt, Div C spur 14N007", "Qz7#Xk9$Jw2%Vb5&Zq8*Kx3@Wj6!Yf4^"]


def count_sent_windows(stack, write):
    slot = stack.grid.find_slot(SlotKind.WINDOW, stack.grid.find_next_slot(SHUTDOWN_TIMEOUT_US))
    if stack.envelope.create_body(HeaderForm.WITH_SESSION, slot).add_item(Update(write, 0)):
        return 1
    fragmenter = Fragmenter(stack.context.network, stack.grid.sizes_bytes[SlotKind.WINDOW])
    return len(fragmenter.split_entry(write))


def get_status_write(stack):
    return stack.state.store.get_entry(("cell", stack.session.owner, STATUS))


@pytest.fixture
def restarted_owner(ana):
    for _ in range(MAX_PARENT_COUNT + 1):
        ana = ana.boot_successor()
    return ana


@pytest.mark.parametrize("is_republished", [False, True])
@pytest.mark.parametrize("text", LONG_STATUSES)
def test_older_ancestors_add_no_window_to_a_status(restarted_owner, text, is_republished):
    for length in range(1, len(text) + 1):
        parent, ana = restarted_owner.session, restarted_owner.boot_successor()
        ana.state.owner.write_cell(0, STATUS, text[:length])
        if is_republished:
            parent, ana = ana.session, ana.boot_successor()
        write = get_status_write(ana)
        assert write.earlier_sessions[-1] == get_short_session(parent)
        shortest = msgspec.structs.replace(write, earlier_sessions=write.earlier_sessions[-1:])
        assert count_sent_windows(ana, write) == count_sent_windows(ana, shortest)


@pytest.mark.parametrize("text", ["need help", LONG_STATUSES[1]])
def test_status_names_all_ancestors_that_fit(restarted_owner, text):
    ana = restarted_owner
    ana.state.owner.write_cell(0, STATUS, LONG_STATUSES[0])
    ana.state.owner.write_cell(0, STATUS, text)
    assert len(get_status_write(ana).earlier_sessions) == MAX_PARENT_COUNT
