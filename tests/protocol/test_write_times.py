"""An owner orders the text cells of two disks by its wall clock, whatever the mesh clock did."""

import msgspec
import pytest

from cellmesh.protocol.core.outbox import RESTORED_KEY
from cellmesh.protocol.core.records import EMERGENCY, POSITION, STATUS

HOUR_S = 3600


class EarlierWriteStoredError(Exception):
    """A cell holds a write that a later one has replaced."""


def mark_open_bug(error_type):
    return pytest.mark.xfail(
        strict=True, raises=error_type, reason="journal/bug-earlier-write-wins-after-lost-disk.md"
    )


def exchange_cells(owner, reader):
    for _ in range(2):
        owner.timeline.advance(30)
        owner.receive_all(reader)
        reader.receive_all(owner)


def exchange_statuses(owner, reader):
    exchange_cells(owner, reader)
    return {node.get_cell(owner, STATUS).value for node in (owner, reader)}


def test_status_on_a_paused_mesh_clock_outranks_an_earlier_one(ana, ben, ridge):
    paused_disk = ridge.take_snapshot()
    ana.timeline.advance(600)
    ben.merge_records(ana.write_status("all clear"))
    ana.timeline.advance(60)
    ridge.wall_clock_error_s = None
    ridge.boot(paused_disk)
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ridge)
    assert ana.write_status("need help").stamp < ben.get_cell(ana, STATUS).stamp
    assert exchange_statuses(ana.restart(), ben) == {"need help"}
    assert STATUS in ana.view_owner(ana).cells


def test_position_on_a_paused_mesh_clock_outranks_an_earlier_one(ana, ben, ridge):
    paused_disk = ridge.take_snapshot()
    ana.timeline.advance(600)
    ana.write_position(45.1)
    ben.receive_all(ana)
    ana.timeline.advance(60)
    ridge.wall_clock_error_s = None
    ridge.boot(paused_disk)
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ridge)
    later = ana.write_position(45.2)
    exchange_cells(ana.restart(), ben)
    assert {x.view_owner(ana).cells[POSITION].copy.value for x in (ana, ben)} == {later.value}


@pytest.mark.parametrize(
    "is_wiped", [False, pytest.param(True, marks=mark_open_bug(EarlierWriteStoredError))]
)
def test_later_position_wins_on_a_mesh_clock_that_leads_the_wall_clock(ana, ben, ridge, is_wiped):
    """In both histories the owner boots with the lower stamp, and then hears the higher one."""
    ridge.wall_clock_error_s = HOUR_S
    ana.synchronize_clocks(ridge.restart())
    paused_disk = ridge.take_snapshot()
    first = ana.write_position(45.1)
    disk = ana.take_snapshot()
    ana.timeline.advance(600)
    earlier, later = first, ana.write_position(45.2)
    ben.receive_all(ana)
    ana.timeline.advance(60)
    if is_wiped:
        ridge.wall_clock_error_s = None
        ridge.boot(paused_disk)
        ana.boot({}, is_clock_set=False)
        ana.synchronize_clocks(ridge)
        earlier, later = later, ana.write_position(45.1)
        disk = ana.take_snapshot()
    exchange_cells(ana.restart(disk), ben)
    if (value := ben.view_owner(ana).cells[POSITION].copy.value) != later.value:
        assert value == earlier.value
        assert POSITION in ana.view_owner(ana).last_known
        raise EarlierWriteStoredError


@pytest.mark.parametrize("is_clock_corrected", [False, True])
def test_restored_position_of_a_leading_wall_clock_yields_to_its_successor(
    ana, ben, is_clock_corrected
):
    """A corrected clock that has not yet reached the time of the write proves that it was ahead."""
    ana.wall_clock_error_s = HOUR_S
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ben)
    ana.write_position(45.1)
    snapshot = ana.take_snapshot()
    ana.timeline.advance(60)
    later = ana.write_position(45.2)
    ben.receive_all(ana)
    ana.wall_clock_error_s = 0 if is_clock_corrected else HOUR_S
    ana.boot(snapshot, is_clock_set=False)
    exchange_cells(ana, ben)
    assert {x.get_cell(ana, POSITION) for x in (ana, ben)} == {ben.get_cell(ana, POSITION)}
    assert ben.view_owner(ana).cells[POSITION].copy.value == later.value


def test_status_outranks_an_earlier_one_on_a_leading_mesh_clock_after_an_outage(ana, ben):
    ben.wall_clock_error_s = HOUR_S
    ana.synchronize_clocks(ben.restart())
    ben.wall_clock_error_s = 0
    ana.write_status("all clear")
    ben.receive_all(ana)
    ana.timeline.advance(120)
    ana.wipe().write_status("need help")
    disks = {node: node.take_snapshot() for node in (ana, ben)}
    ana.timeline.advance(600)
    for node, disk in disks.items():
        node.boot(disk)
    assert exchange_statuses(ana, ben) == {"need help"}


def test_reader_shows_no_earlier_status_of_a_leading_mesh_clock_after_a_later_one(ana, ben, cho):
    cho.wall_clock_error_s = HOUR_S
    ana.synchronize_clocks(cho.restart())
    earlier = ana.write_status("all clear")
    cho.receive_all(ana)
    ana.timeline.advance(60)
    ana.wipe().write_status("need help")
    ben.receive_all(ana)
    assert ben.shown_copies[-1].value == "need help"
    ben.timeline.advance(60)
    ben.merge_records(*cho.state.list_attachments(earlier), earlier)
    assert ben.shown_copies[-1].value == "need help"
    assert exchange_statuses(ana, ben) == {"need help"}
    assert ben.view_owner(ana).cells[STATUS].copy.value == "need help"


@pytest.mark.parametrize("later_error_s", [0, None])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_restored_status_of_a_leading_wall_clock_yields_to_its_successor(
    ana, ben, is_wiped, later_error_s
):
    ana.wall_clock_error_s = HOUR_S
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ben)
    ana.write_status("all clear")
    snapshot = ana.take_snapshot()
    ben.receive_all(ana)
    ana.wall_clock_error_s = later_error_s
    ana.restart({} if is_wiped else None).receive_all(ben)
    ana.write_status("need help")
    ben.receive_all(ana)
    assert exchange_statuses(ana.restart(snapshot), ben) == {"need help"}


@pytest.mark.parametrize("delay_s", [2, 14])
@pytest.mark.parametrize("kind", [STATUS, EMERGENCY])
def test_write_outranks_one_of_a_leading_mesh_clock_from_seconds_before(
    ana, ben, cho, kind, delay_s
):
    def write_text(text):
        if kind == STATUS:
            return ana.write_status(text)
        return ana.state.write_emergency(text, ana.now_us)

    ben.wall_clock_error_s = HOUR_S
    ana.synchronize_clocks(ben.restart())
    write_text("earlier")
    ben.receive_all(ana)
    ana.timeline.advance(delay_s)
    ana.boot({})
    ana.synchronize_clocks(cho)
    write_text("later")
    exchange_cells(ana.restart(), ben)
    assert all(x.view_owner(ana).cells[kind].copy.value.endswith("later") for x in (ana, ben))


def test_restored_status_yields_to_the_successor_of_its_adopted_copy(ana, ben):
    """The write time leads the stamp by 14 s, which no receipt holds."""
    ana.wall_clock_error_s = 9
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ben)
    earlier = ana.write_status("earlier")
    assert ana.state.list_attachments(earlier) == ()
    snapshot = ana.take_snapshot()
    ana.wall_clock_error_s = -HOUR_S
    ana.boot({}, is_clock_set=False)
    ben.merge_records(earlier)
    ana.receive_all(ben)
    ana.timeline.advance(60)
    ana.write_status("later")
    ben.receive_all(ana)
    assert exchange_statuses(ana.restart(snapshot), ben) == {"later"}


def test_status_on_correct_clocks_travels_without_a_receipt(ana, ben):
    ana.wall_clock_error_s = 4
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ben)
    ana.timeline.advance(0.9)
    assert ana.state.list_attachments(ana.write_status("all clear")) == ()


def test_owner_does_not_show_a_status_that_it_knows_to_be_overwritten(ana):
    ana.write_status("all clear")
    snapshot = ana.take_snapshot()
    ana.write_status("need help")
    receipts = ana.list_receipts()
    ana.restart(snapshot).merge_records(*receipts)
    assert STATUS in ana.view_owner(ana).last_known


def test_owner_does_not_show_an_undated_status_that_has_displaced_another(ana, ben):
    ben.merge_records(ana.write_status("all clear"))
    ana.wall_clock_error_s = None
    ana.wipe().write_status("need help")
    assert exchange_statuses(ana.restart(), ben) == {"need help"}
    assert STATUS in ana.restart().view_owner(ana).last_known
    ana.write_status("need help")
    assert STATUS in ana.view_owner(ana).cells


def lose_two_disks_within_seconds(ana, ben, cho):
    ana.timeline.advance(60)
    cho.merge_records(ana.write_status("earlier"))
    ana.timeline.advance(2)
    ana.boot({}, is_clock_set=False)
    ana.write_status("later")
    ben.receive_all(ana.restart())
    ana.wipe().receive_all(ben)
    ana.receive_all(cho)


def restore_undated_status_of_five_boots_ago(ana, ben, _):
    ana.wall_clock_error_s = None
    ana.wipe().write_status("earlier")
    snapshot = ana.take_snapshot()
    for _ in range(5):
        ana.restart().write_status("later")
        exchange_statuses(ana, ben)
        ana.context.flush_deferred_records()  # So that the next boot sends no receipt again.
    ana.restart(snapshot)


def write_on_a_paused_mesh_clock_without_a_wall_clock(ana, ben, cho):
    paused_disk = cho.take_snapshot()
    ana.timeline.advance(600)
    ben.merge_records(ana.write_status("earlier"))
    ana.wall_clock_error_s = cho.wall_clock_error_s = None
    cho.boot(paused_disk)
    ana.wipe().synchronize_clocks(cho)
    ana.write_status("later")
    ana.restart()


UNORDERED_HISTORIES = [lose_two_disks_within_seconds, restore_undated_status_of_five_boots_ago]


@pytest.mark.parametrize("play_history", UNORDERED_HISTORIES)
def test_no_node_shows_an_earlier_status_that_nothing_orders(ana, ben, cho, play_history):
    play_history(ana, ben, cho)
    assert ben.shown_copies[-1].value == "later"
    for _ in range(2):
        exchange_cells(ana, ben)
        assert ben.shown_copies[-1].value == "later"
        assert STATUS in ana.view_owner(ana).last_known
        ben.restart()
    ana.write_status("again")
    exchange_cells(ana, ben)
    assert ben.view_owner(ana).cells[STATUS].copy.value == "again"


@mark_open_bug(EarlierWriteStoredError)
@pytest.mark.parametrize(
    "play_history", [*UNORDERED_HISTORIES, write_on_a_paused_mesh_clock_without_a_wall_clock]
)
def test_later_status_is_kept_although_nothing_orders_it(ana, ben, cho, play_history):
    play_history(ana, ben, cho)
    if (values := exchange_statuses(ana, ben)) != {"later"}:
        assert values == {"earlier"}
        raise EarlierWriteStoredError


def write_emergencies(owner, *texts):
    for text in texts:
        owner.timeline.advance(60)
        owner.state.write_emergency(text, owner.now_us)


@pytest.mark.parametrize(
    ("boot_count", "has_contact"),
    [
        (1, False),
        (1, True),
        (2, False),
        pytest.param(2, True, marks=mark_open_bug(EarlierWriteStoredError)),
    ],
)
def test_call_keeps_its_cell_over_an_earlier_clear_of_a_leading_wall_clock(
    ana, ben, cho, boot_count, has_contact
):
    ana.wall_clock_error_s = HOUR_S
    ana.wipe()
    for _ in range(boot_count):
        ana.restart().synchronize_clocks(ben)
        write_emergencies(ana, "earlier", None)
    ben.receive_all(ana)
    ana.wall_clock_error_s = 0
    ana.wipe()
    if has_contact:
        ana.synchronize_clocks(cho)
    write_emergencies(ana, "later")
    exchange_cells(ana.restart(), ben)
    for node in (ana, ben):
        view = node.view_owner(ana)
        assert [call.text for call in view.calls if call.is_active] == ["later"]
        assert {**view.last_known, **view.cells}[EMERGENCY].copy.value.endswith("later")
    if ana.get_cell(ana, EMERGENCY).value.endswith("earlier"):
        raise EarlierWriteStoredError
    assert EMERGENCY in ben.view_owner(ana).cells


def test_acknowledged_call_keeps_its_cell_over_an_earlier_clear(ana, ben, cho):
    ana.wall_clock_error_s = HOUR_S
    ana.wipe().synchronize_clocks(ben)
    write_emergencies(ana, "earlier", None)
    ben.receive_all(ana)
    ana.wall_clock_error_s = 0
    ana.wipe().synchronize_clocks(cho.wipe())
    write_emergencies(ana, "later")
    exchange_cells(ana, cho)
    ana.context.flush_deferred_records()
    assert ana.restart().state.unacknowledged == {}
    for _ in range(2):
        exchange_cells(ana, ben)
        assert ana.get_cell(ana, EMERGENCY).value.endswith("later")
    assert ben.view_owner(ana).cells[EMERGENCY].copy.value.endswith("later")


@pytest.mark.parametrize("boot_count", [1, 2, 5])
@pytest.mark.parametrize("has_contact", [False, True])
def test_call_of_a_backup_yields_to_the_clear_of_a_later_call(ana, ben, has_contact, boot_count):
    if has_contact:
        ana.synchronize_clocks(ben)
    write_emergencies(ana, "ended")
    snapshot = ana.take_snapshot()
    for _ in range(boot_count):
        write_emergencies(ana.restart(), "later", None)
    ben.receive_all(ana)
    clear = ana.get_cell(ana, EMERGENCY)
    ana.restart(snapshot).synchronize_clocks(ben)
    assert ana.receive_frame(ben, [clear])
    assert ana.get_cell(ana, EMERGENCY) == clear
    exchange_cells(ana, ben)
    assert not any(call.is_active for node in (ana, ben) for call in node.view_owner(ana).calls)


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_call_of_a_backup_yields_to_the_clear_of_an_unrelated_disk(ana, ben, is_acknowledged):
    """Only the call log says that it has ended. An unacknowledged one needs a known restore."""
    ana.synchronize_clocks(ben)
    write_emergencies(ana, "ended")
    if is_acknowledged:
        ana.state.note_held_elsewhere(ana.get_cell(ana, EMERGENCY))
        ana.context.flush_deferred_records()
    snapshot = ana.take_snapshot()
    write_emergencies(ana, None)
    ben.receive_all(ana)
    write_emergencies(ana.wipe(), "later", None)
    ben.receive_all(ana)
    ana.restart(
        snapshot | ({} if is_acknowledged else {RESTORED_KEY: msgspec.msgpack.encode(True)})
    )
    ana.restart().synchronize_clocks(ben)
    assert ana.receive_frame(ben, [ben.get_cell(ana, EMERGENCY)])
    exchange_cells(ana, ben)
    assert not any(call.is_active for node in (ana, ben) for call in node.view_owner(ana).calls)
