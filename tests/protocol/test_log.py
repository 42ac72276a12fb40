"""The log's tables: replay, rollback, snapshots, forks and the end of the block numbers."""

import random

import pytest

from cellmesh.node.writes import StatusWrite
from cellmesh.protocol.cells.rows import SUBTICK_BITS, Cell, create_row
from cellmesh.protocol.mail.recipients import FIRST_CHANNEL_CODE
from cellmesh.protocol.provisioning import MAX_NODE_COUNT
from cellmesh.protocol.replication import sequencer
from cellmesh.protocol.replication.log import UNDO_BLOCK_COUNT, UNKNOWN, Log
from cellmesh.protocol.replication.parity import compute_parity
from cellmesh.protocol.values import CellKind, MessageId
from cellmesh.protocol.wire.batch_codec import BatchBuilder
from cellmesh.protocol.wire.frame_codec import decode_block, encode_block_header
from cellmesh.protocol.wire.frames import (
    AgedRow,
    BlockHeader,
    BlockId,
    Entry,
    ParityFrame,
    RequestKind,
    Snapshot,
    StreamHead,
)
from tests.support.inbox import read_texts
from tests.support.valley import generate_valley, get_node_state, list_nodes, start_valley

LOG_ID = 7
ADDRESSES = range(6)
BLOCK_COUNT = 30
LAST_NUMBER = BLOCK_COUNT - 1


class History:
    """A log's blocks, and the rows and heads that are expected after each."""

    def __init__(self, network):
        self._network = network
        self.blocks, self.rows, self.heads = [], [], []
        rng, rows, heads = random.Random(1), {}, {}
        for number in range(BLOCK_COUNT):
            builder = BatchBuilder(network, 1800)
            for address in rng.sample(ADDRESSES, 3):
                position = Cell(number << SUBTICK_BITS, (rng.randint(-40, 40), number))
                row = create_row(network, address, 1, 9, number, (None, position, None, None))
                assert builder.add_row(AgedRow(row, 0), rows.get(address))
                rows[address] = row
            sender = rng.choice(ADDRESSES)
            count = heads[sender][0].entry_count + 1 if sender in heads else 1
            assert builder.add_item(Entry(MessageId(sender, 9, count), FIRST_CHANNEL_CODE, b"x"))
            heads[sender] = (StreamHead(9, count),)
            header = BlockHeader(BlockId(LOG_ID, number), None, 0, 1, None, False, False, False, 0)
            writer = encode_block_header(header)
            writer.append_writer(builder.encode())
            self.blocks.append(decode_block(network, writer.to_bytes()))
            self.rows.append(dict(rows))
            self.heads.append(dict(heads))

    def create_log(self, numbers, is_from_start=True):
        log = Log(self._network, self.blocks[numbers[0]].header, 0)
        for number in numbers:
            assert log.add_block(self.blocks[number], 0, 0)
        if is_from_start:
            log.start_empty(0)
        else:
            log.start_unknown()
        log.apply_blocks(0)
        return log

    def apply_snapshots(self, log, number, start=0, end=MAX_NODE_COUNT):
        block_id = BlockId(LOG_ID, number)
        rows = tuple(AgedRow(row, 0) for row in self.rows[number].values())
        log.apply_snapshot(Snapshot(RequestKind.ROWS, block_id, start, end, rows))
        heads = tuple(self.heads[number].items())
        log.apply_snapshot(Snapshot(RequestKind.HEADS, block_id, start, end, heads=heads))

    def assert_tables(self, log, number):
        assert log.is_complete
        for address in ADDRESSES:
            assert repr(log.rows[address]) == repr(self.rows[number].get(address))
            assert log.heads[address] == self.heads[number].get(address, ())


@pytest.fixture(scope="module")
def history(network):
    return History(network)


def test_blocks_apply_in_order_whatever_their_arrival_order(history):
    log = history.create_log([0])
    for block in random.Random(1).sample(history.blocks[1:], LAST_NUMBER):
        assert log.add_block(block, 0, 0)
        assert not log.add_block(block, 0, 0)
        log.apply_blocks(0)
        history.assert_tables(log, log.position)
    assert log.position == LAST_NUMBER


def test_rollback_yields_earlier_rows_until_the_undo_records_end(history):
    log = history.create_log(range(BLOCK_COUNT))
    for number in range(BLOCK_COUNT + 1):
        is_retained = LAST_NUMBER - UNDO_BLOCK_COUNT <= number <= LAST_NUMBER
        expected = [history.rows[number].get(each) if is_retained else None for each in ADDRESSES]
        assert repr(log.list_rows_at(ADDRESSES, number)) == repr(expected)


@pytest.mark.parametrize("depth", [0, 1, UNDO_BLOCK_COUNT])
def test_fork_starts_from_its_parent_block(history, depth):
    parent, fork = history.create_log(range(BLOCK_COUNT)), history.create_log([0])
    fork.start_from_parent(parent, LAST_NUMBER - depth)
    history.assert_tables(fork, LAST_NUMBER - depth)
    history.assert_tables(parent, LAST_NUMBER)


def test_fork_beyond_the_undo_records_has_unknown_tables(history):
    parent, fork = history.create_log(range(BLOCK_COUNT)), history.create_log([0])
    fork.start_from_parent(parent, LAST_NUMBER - UNDO_BLOCK_COUNT - 1)
    assert set(fork.rows) == set(fork.heads) == {UNKNOWN}


def test_snapshots_of_different_blocks_are_replayed_up_to_the_position(history):
    log = history.create_log(range(20, BLOCK_COUNT), is_from_start=False)
    history.apply_snapshots(log, 19, end=3)
    assert not log.is_complete
    history.apply_snapshots(log, 26, start=3)
    history.assert_tables(log, LAST_NUMBER)


def test_rollback_across_a_snapshot_yields_no_wrong_row(history):
    log = history.create_log(range(20, BLOCK_COUNT), is_from_start=False)
    history.apply_snapshots(log, 26)
    for number in range(20, BLOCK_COUNT):
        for address, row in zip(ADDRESSES, log.list_rows_at(ADDRESSES, number), strict=True):
            assert row is None or repr(row) == repr(history.rows[number][address])


def test_snapshot_from_before_a_missing_block_fills_nothing(history):
    log = history.create_log(range(20, BLOCK_COUNT), is_from_start=False)
    history.apply_snapshots(log, 18)
    assert log.count_unknown_entries() == 2 * MAX_NODE_COUNT


def test_parity_yields_the_missing_block_and_damaged_parity_yields_none(history):
    window = {number: history.blocks[number].data for number in range(10)}
    data = compute_parity(9, window)
    for parity, expected in ((data, [window[4]]), (bytes(len(data)), [])):
        log = history.create_log([number for number in window if number != 4])
        frame = ParityFrame(0, 0, None, BlockId(LOG_ID, 9), tuple(window), parity)
        assert [block.data for block in log.recover_blocks(frame)] == expected


def check_rollover(mesh, sender, readers, timeout_s):
    """Write across the end of the followed log; require that its successor continues it."""
    follower = get_node_state(mesh.get_node(sender)).follower
    old_log = follower.log
    mesh.wait_until(lambda: old_log.newest_number >= sequencer.LAST_BLOCK_NUMBER - 1, timeout_s)
    texts = [f"message {index}" for index in range(3)]
    for text in texts:
        mesh.write_cell(sender, StatusWrite(text))
        mesh.send_message(sender, "#all", text)
        mesh.advance(20)
    mesh.advance(60)
    assert follower.log.get_block(0).header.parent == (old_log.log_id, sequencer.LAST_BLOCK_NUMBER)
    for reader in readers:
        assert [text for text in read_texts(mesh, reader) if text in texts] == texts
        assert mesh.read_cell(reader, sender, CellKind.STATUS).value == texts[-1]


def test_log_continues_after_its_last_block_number(start_mesh):
    mesh = start_mesh(duration_s=12_000)
    check_rollover(mesh, "ana", ["ben", "cho"], timeout_s=11_000)


@pytest.mark.slow
def test_rounds_continue_after_the_last_block_number(monkeypatch):
    monkeypatch.setattr(sequencer, "LAST_BLOCK_NUMBER", 63)
    mesh = start_valley(generate_valley(42, 6, duration_s=3000))
    sender, *readers = list_nodes(mesh, is_repeater=False)
    check_rollover(mesh, sender, readers[:10], timeout_s=2000)
    assert get_node_state(mesh.get_node(sender)).pace.is_polled
