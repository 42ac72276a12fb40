"""Cells of record formats 1 to 6, and the conversion as a whole."""

import contextlib

import msgspec
import pytest

from cellmesh.live.cell_mirror import CellMirror
from cellmesh.live.node_store import NodeStore
from cellmesh.protocol.core.node_state import RECORD_FORMAT_VERSION
from cellmesh.protocol.core.records import (
    EMERGENCY,
    END,
    LOSS,
    MEMBER,
    POSITION,
    ROW_KINDS,
    STATUS,
    Cell,
    Message,
    compute_fingerprint,
    create_copy,
)
from cellmesh.protocol.effects import StoreRecord
from cellmesh.protocol.interface import OwnerState
from cellmesh.protocol.values import pack_telemetry
from cellmesh.storage.sqlite import SqliteStore
from cellmesh.storage.store import StoreError
from tests.support.old_disks import (
    NODES,
    Core,
    create_format_1_values,
    create_session,
    encode_values,
)

VALUES = dict(enumerate(["Ana", (12, -7), pack_telemetry(80, 21), "on scene"]))
STAMP = 1_790_000_000_000
TICK = 1 << 20
TEXT_STAMP = 1_800_000_000 << 16


def get_cell(core, kind):
    return core.state.store.cells[kind][0]


def boot_from_format_1(kind, epoch, sequence, value):
    return Core("ana", {"format": 1, f"cell/{kind}": ((epoch, 9, sequence), value)})


def create_write(kind, stamp, value, history_id=77):
    return [1, create_session(151, 9, history_id), kind, 0, value, stamp, [], []]


def boot_from_write(version, kind, stamp, value, history_id=77):
    write = create_write(kind, stamp, value, history_id)
    return Core("ana", {"format": version, f"write/{kind}": write})


@pytest.mark.parametrize("kind", VALUES)
def test_stamps_keep_the_order_of_the_writes_across_formats(kind):
    value = VALUES[kind]
    versions = [(1, 0), (1, 1), (1, 2 * TICK), (1, 2880 * TICK), (2, 0), (150, 7 * TICK)]
    cores = [boot_from_format_1(kind, *version, value) for version in versions]
    cores.append(boot_from_write(2, kind, 0, value, history_id=1))
    stamp = TICK if kind in ROW_KINDS else TEXT_STAMP
    cores += [boot_from_write(version, kind, stamp + version, value) for version in (2, 3, 4, 5)]
    cells = [get_cell(core.boot_successor(), kind) for core in cores]
    assert {cell.value for cell in cells} == {value}
    copies = [create_copy(NODES["ana"].network, cell) for cell in cells]
    copies.append(cores[-1].state.write_cell(kind, value, 0))
    orders = [(151, 1 << 60), *((copy.epoch, copy.sequence) for copy in copies)]
    assert orders == sorted(set(orders))


@pytest.mark.parametrize(
    ("kind", "step", "values"),
    [(STATUS, 1, ("all fine", "need help")), (POSITION, TICK, ((10, 10), (20, 20)))],
)
@pytest.mark.parametrize("is_truncated", [False, True])
def test_restored_cell_yields_to_a_later_one(kind, step, values, is_truncated):
    """Formats 3 to 5 gave both writes the leading bits of one code."""
    for earlier, later in (values, values[::-1]):
        restored = boot_from_format_1(kind, 100, 2880 * TICK, earlier)
        upgraded = boot_from_format_1(kind, 100, 2880 * TICK + step, later)
        if is_truncated:
            digits = "00111" + "100100" + "01100" + "01101000001" + "000"
            stamp = int(digits[: 20 if kind == POSITION else 30], 2)
            upgraded = boot_from_write(5, kind, stamp, later, history_id=1)
        upgraded.merge_records(get_cell(restored, kind))
        restored.merge_records(get_cell(upgraded, kind))
        assert get_cell(restored, kind) == get_cell(upgraded, kind)
        assert get_cell(restored, kind).value == later


def test_reader_keeps_the_newest_copies_and_the_gone_report():
    session, telemetry = create_session(1, 9), VALUES[2]
    values = {
        "format": 5,
        "entries/cell/0/3": create_write(STATUS, TEXT_STAMP, "need help"),
        "entries/cell/0/1": create_write(POSITION, 9 * TICK, None),
        "shown-rows/0": {1: [session, [TICK, [1, 1]], 0, None]},
        "shown-rows/1": {1: [session, [2 * TICK, [2, 2]], 0, None]},
        "unverified-rows/0/1": create_write(POSITION, 3 * TICK, [3, 3]),
        "entries/end/0": [2, session, None, [TICK, telemetry], [1, 1]],
        "gone/0": True,
    }
    ben = Core("ben", values).boot_successor()
    view = ben.state.view_owner(NODES["ana"].member, 0)
    assert (view.state, sorted(view.last_known)) == (OwnerState.GONE, [1, 2, 3])
    assert [get_cell(ben, kind).value for kind in (1, 2, 3)] == [(3, 3), telemetry, "need help"]
    assert get_cell(ben, STATUS) == get_cell(boot_from_write(5, STATUS, TEXT_STAMP, "need help"), 3)


def test_walk_in_has_the_same_identity_in_every_format():
    dee = NODES["dee"].member
    fields = dee.address, dee.name, dee.kind, dee.channels, dee.public_key
    cores = [
        Core("ben", {"format": 1, f"member/{dee.address}": fields}),
        Core("dee", {"format": 5, f"entries/member/{dee.address}": [5, dee]}),
    ]
    assert cores[0].state.directory.get_member(dee.address) == dee
    assert len({core.state.store.cells[MEMBER][dee.address] for core in cores}) == 1


@pytest.mark.parametrize(
    ("values", "cause"),
    [
        ({"format": RECORD_FORMAT_VERSION + 1}, f"version={RECORD_FORMAT_VERSION + 1}"),
        ({"format": 5, "write/3": "text"}, "key='write/3' is invalid"),
    ],
)
def test_unreadable_records_are_refused(values, cause):
    with pytest.raises(StoreError, match=cause):
        Core("ana", values)


def test_format_6_keeps_its_cells_and_messages():
    dee, status = NODES["dee"].member, (1, 3, 5_000, "resting")
    identity = (dee.name, dee.kind.value, dee.channels, dee.public_key)
    text_hash = compute_fingerprint((None, status)) % (2**20 - 1) + 1
    message = (1, 77, 1, 4_000, 77, 2, 0, (), b"body")
    core = Core(
        "ana",
        {
            "format": 6,
            "own/4": (STAMP + 9, (None, None, 0), STAMP + 9, False, None),
            "own/8": (STAMP + 8, None, STAMP + 8, False, None),
            "cells/1/3": status,
            "cells/1/4": (1, 4, 6_000, (None, None, text_hash)),
            "cells/4/5": (4, 5, 1_000, identity),
            "messages/1/77/1": message,
        },
    )
    state = core.state
    assert not any(state.store.cells[EMERGENCY])
    assert [state.store.cells[kind][0].stamp for kind in (END, LOSS)] == [STAMP + 9, STAMP + 8]
    assert state.store.cells[END][1] == Cell(1, END, 6_000, (None, None, text_hash))
    assert not state.view_owner(NODES["ben"].member, 0).is_last_write_missing
    assert state.directory.get_member(4) == dee
    assert state.store.get_record(message[:3]) == Message(*message, False, False, None)


def open_store(store):
    with contextlib.closing(store):
        return store.open()


def write_store(directory, values):
    with contextlib.closing(SqliteStore(directory)) as store:
        store.open()
        store.write([StoreRecord(*item) for item in encode_values(values).items()])
        store.sync()


def test_one_transaction_replaces_every_old_record(tmp_path, monkeypatch):
    values = create_format_1_values({1: ["ben"]}) | {"cell/3": ((1, 1, 0), "on scene")}
    write_store(tmp_path / "0", values)
    commits, commit = [], NodeStore._commit

    def fail_commit(*arguments):
        raise StoreError("power loss")

    monkeypatch.setattr(NodeStore, "_commit", fail_commit)
    with pytest.raises(StoreError, match="power loss"):
        open_store(NodeStore(tmp_path / "0", provisioning=NODES["ana"]))
    assert open_store(SqliteStore(tmp_path / "0")) == encode_values(values)
    monkeypatch.setattr(NodeStore, "_commit", lambda *each: commits.append(commit(*each)))
    records = open_store(NodeStore(tmp_path / "0", provisioning=NODES["ana"]))
    assert len(commits) == 1
    assert records.keys() & values.keys() == {"format"}
    assert open_store(NodeStore(tmp_path / "0")) == records


def test_restored_database_takes_a_later_cell_from_the_mirror_of_an_earlier_release(
    tmp_path, monkeypatch
):
    write_store(tmp_path / "0", {"format": 5, "write/3": create_write(3, TEXT_STAMP, "all fine")})
    with monkeypatch.context() as patch:
        patch.setattr("cellmesh.live.cell_mirror._MIRRORED_KEYS", {"write/3"})
        write = msgspec.msgpack.encode(create_write(STATUS, TEXT_STAMP + 1, "need help"))
        CellMirror(tmp_path / "0", "", {}).write_records({"write/3": write})
    records = open_store(NodeStore(tmp_path / "0", provisioning=NODES["ana"]))
    assert get_cell(Core("ana", records=records), STATUS).value == "need help"
