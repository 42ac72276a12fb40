"""A shown position survives the reader's crash, so that a restored owner cannot displace it."""

import msgspec
import pytest

from cellmesh.protocol.cells.owner import ORIGIN_KEY_PREFIX
from cellmesh.protocol.cells.replica import ROW_FLOOR_FORMAT, ROW_FLOORS_KEY
from cellmesh.protocol.cells.rows import POSITION, ROW_KINDS, Form
from cellmesh.protocol.cells.shown_rows import LOG_RECORD_COUNT


def show_position(reader, owner):
    """Give `reader` a fresh full row of `owner`; return the value that it then shows, if any."""
    address = owner.session.owner
    reader.merge_entries(owner.session)
    reader.state.merge_rows([owner.state.get_row(address, Form.FULL, 0)], reader.now_us)
    reader.take_events()
    shown = reader.state.replica.records[address].shown_cells.get(POSITION)
    return shown and shown.cell.value


@pytest.mark.parametrize("write_count", [1, LOG_RECORD_COUNT, 2 * LOG_RECORD_COUNT + 1])
def test_crashed_reader_returns_the_last_shown_position_to_a_restored_owner(ana, ben, write_count):
    ana.state.owner.write_position(0, 45, -120)
    ana.take_events()
    snapshot = dict(ana.records)
    show_position(ben, ana)
    for number in range(write_count):
        ana.state.owner.write_position(0, 45.01 + number / 100, -120)
        expected = show_position(ben, ana)
    ana, ben = ana.boot_successor(snapshot), ben.boot_successor()
    assert show_position(ben, ana) is None
    ana.merge_entries(ben.state.store.get_entry(("cell", ana.session.owner, POSITION)))
    assert show_position(ben, ana) == expected


def test_position_stays_on_the_disk_after_its_log_record_is_overwritten(ana, ben, cho):
    ana.state.owner.write_position(0, 45, -120)
    ana.take_events()
    snapshot = dict(ana.records)
    for number, owner in enumerate([cho, ana, *[cho] * LOG_RECORD_COUNT]):
        owner.state.owner.write_position(0, 45 + number / 100, -120)
        show_position(ben, owner)
    assert show_position(ben.boot_successor(), ana.boot_successor(snapshot)) is None


@pytest.mark.parametrize("write_time", ["this boot", "earlier boot", "earlier release"])
def test_position_below_a_tick_of_an_earlier_release_is_shown_if_it_is_later(ana, ben, write_time):
    ticks = ROW_FLOOR_FORMAT.pack(10) * len(ROW_KINDS) * (ana.session.owner + 1)
    ben = ben.boot_successor(ben.records | {ROW_FLOORS_KEY: msgspec.msgpack.encode(ticks)})
    ana.state.owner.write_position(0, 45, -120)
    expected = ana.state.owner.cells[POSITION].value
    ana.take_events()
    if write_time == "earlier release":
        ana.records[f"{ORIGIN_KEY_PREFIX}{POSITION}"] = msgspec.msgpack.encode((ana.session, None))
        expected = None
    if write_time != "this boot":
        ana = ana.boot_successor()
    show_position(ben, ana)
    ana.merge_entries(*(held.entry for held in ben.state.store.entries.values()))
    assert show_position(ben, ana) == expected


def test_adopted_position_has_no_age(ana, ben, cho):
    """Its tick omits any time for which all nodes were off."""
    address = ana.session.owner
    ana.state.owner.write_position(0, 45, -120)
    ana.take_events()
    snapshot = dict(ana.records)
    ana.state.owner.write_position(0, 45.01, -120)
    expected = show_position(cho, ana)
    ana = ana.boot_successor(snapshot)
    assert show_position(ben, ana) not in (None, expected)
    show_position(cho, ana)
    ana.merge_entries(cho.state.store.get_entry(("cell", address, POSITION)))
    assert show_position(ben, ana) == expected
    assert ben.state.replica.get_cells(address, ben.now_us)[POSITION].value_age_us is None
    ana.state.owner.write_position(0, 45.02, -120)
    show_position(ben, ana)
    assert ben.state.replica.get_cells(address, ben.now_us)[POSITION].value_age_us is not None
