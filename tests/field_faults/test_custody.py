"""A radio that acknowledges a message hands it over, although it crashes right afterwards."""

from itertools import combinations

import pytest

from cellmesh.protocol.interface import WriteState
from cellmesh.protocol.sync.repair import Repair
from tests.field_faults.test_key_changes import start_linked_mesh
from tests.support.inbox import read_texts

CONVERGENCE_S = 120
NAMES = ["ridge", "ana", "ben", "cho"]


@pytest.mark.parametrize("seed", range(1, 25))
def test_radio_that_starts_relaying_keeps_what_it_acknowledges(monkeypatch, seed):
    """By the seed, it starts as a leaf or as a root. Without sweeps, no relay finds the message."""
    monkeypatch.setattr(Repair, "add_sweep", lambda *arguments, **options: None)
    mesh = start_linked_mesh(NAMES, combinations(NAMES, 2), seed=seed)
    mesh.advance(300)
    mesh.apply_action("partition", ["ana", "cho"])
    message_id = mesh.send_message("ana", "ben", "hidden")
    mesh.wait_until(lambda: mesh.get_message_state(message_id) is WriteState.ACKNOWLEDGED, 600)
    mesh.apply_action("crash", ["ana", "cho"])
    mesh.apply_action("heal")
    mesh.advance(60)
    mesh.apply_action("start", ["cho"])
    mesh.wait_until(lambda: read_texts(mesh, "ben") == ["hidden"], CONVERGENCE_S)
