"""A reader shows no session whose epoch equals that of the session that it shows."""

from cellmesh.protocol.cells.rows import STATUS
from cellmesh.protocol.entries import CellWrite, Session


def test_reader_shows_no_lower_sequence_under_the_same_epoch(ana, ben):
    address = ana.session.owner
    for session_id, sequence in ((1, 3), (2, 1)):
        write = CellWrite(Session(address, 1, session_id), STATUS, sequence, "text", session_id)
        ben.merge_entries(write, created_us=ben.now_us)
        assert ben.state.replica.get_cells(address, ben.now_us)[STATUS].copy.sequence == 3
