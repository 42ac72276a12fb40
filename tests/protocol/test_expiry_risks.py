"""A relay sends the evidence that its readers lack, and stops once they have had it."""

import numpy as np
import pytest

from cellmesh.protocol.access.slots import SlotKind
from cellmesh.protocol.cells.rows import SUBTICK_BITS, Cell, Form, Row
from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.gossip.liveness import Liveness
from cellmesh.protocol.gossip.row_selection import RowSelector
from cellmesh.protocol.wire.envelope import HeaderForm
from cellmesh.protocol.wire.frames import LivenessSet

NOW_US = 480 * SECOND_US  # Before the first set with ages.


def list_sets(relay, liveness):
    slot = relay.grid.find_slot(SlotKind.TURN, relay.grid.find_next_slot(NOW_US))
    body = relay.envelope.create_body(HeaderForm.SHORT, slot)
    liveness.add_set(body, NOW_US)
    return body.items


def create_liveness(relay):
    relay.state.replica.note_evidence(range(10, 640, 2), 300 * SECOND_US, NOW_US)
    return Liveness(relay.context, relay.clock, relay.state.replica)


def test_sets_of_a_cold_start_cover_every_heard_owner_and_then_stop(ridge):
    liveness = create_liveness(ridge)
    sets = [item for _ in range(40) for item in list_sets(ridge, liveness)]
    assert all(any(item.mask >> owner & 1 for item in sets) for owner in range(10, 640, 2))
    assert list_sets(ridge, liveness) == []


@pytest.mark.parametrize("exposed_span", [range(320), range(320, 640)])
def test_set_covers_the_owners_that_overheard_sets_omitted(ridge, exposed_span):
    liveness = create_liveness(ridge)
    liveness.risks.note_turn([LivenessSet(5, exposed_span, ())], 3, NOW_US)
    (item,) = list_sets(ridge, liveness)
    assert item.span[len(item.span) // 2] not in exposed_span


@pytest.mark.parametrize(("gain", "expected_address"), [(0, 1), (8, 9)])
def test_heartbeat_of_an_expiring_owner_goes_before_a_fix(ridge, gain, expected_address):
    selector = RowSelector(ridge.context, ridge.grid, ridge.state)
    ridge.state.replica.note_evidence([1, 9], 0, 0)
    row = Row(1, Form.FIX, 1, Cell(1 << SUBTICK_BITS, (1, 0)))
    selector.note_rows([row], [row], 0, 0)
    selector.set_evidence_gains(np.array([0.0] * 9 + [gain]))
    assert selector.list_rows(Form.FIX, 1, 0)[0][0].address == expected_address
    assert selector.count_overdue_owners() == bool(gain)
