"""An owner whose new session has the epoch of its lost one raises it, whichever id is higher."""

import pytest

from cellmesh.protocol.entries import LostSession, Session


@pytest.mark.parametrize("id_offset", [-1, 1])
def test_owner_raises_its_epoch_from_what_a_reader_stores(ana, ben, id_offset):
    lost = Session(ana.session.owner, ana.session.epoch, ana.session.session_id + id_offset)
    ben.merge_entries(lost, ana.session)
    ana.merge_entries(*(held.entry for held in ben.state.store.entries.values()))
    assert ana.session.epoch == lost.epoch + 1


def test_owner_raises_its_epoch_from_the_notice_that_its_current_session_is_superseded(ana):
    session = ana.session
    ana.merge_entries(LostSession(session))
    assert ana.session.epoch == session.epoch + 1
    assert ana.session.history_id == session.history_id
    assert ana.session.key in ana.state.unacknowledged_entries
