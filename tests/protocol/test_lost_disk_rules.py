"""What readers and senders conclude after a lost disk, for causes that the fault search found."""

import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import LOSS, POSITION, STATUS, TELEMETRY, create_copy
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.values import RING_SIZE
from tests.support.protocol_stack import ProtocolStack

HOUR_S = 3600
GAP_TIMEOUT_S = 480


def write_version(owner, kind, index):
    owner.timeline.advance(60)
    if kind == STATUS:
        owner.write_status(f"status {index}")
    else:
        owner.write_position(45 + index / 100)
    return owner.get_cell(owner, kind)


def list_answers(reader, holder, sender):
    ring = holder.state.store.rings[sender.address]
    requests = reader.state.list_missing_messages(sender.address, False)
    return [message for each in requests for message in each.select_messages(ring)]


@pytest.mark.parametrize("kind", [POSITION, STATUS])
@pytest.mark.parametrize("is_relayed", [False, True])
def test_wiped_owner_without_a_cell_vouches_for_no_old_version(ana, ben, ridge, kind, is_relayed):
    old, _ = (write_version(ana, kind, index) for index in range(2))
    ben.receive_all(ana)
    ana.wipe()
    ben.wipe().timeline.advance(60)
    holder = ridge if is_relayed else ben
    holder.receive_all(ana)
    holder.merge_records(old)
    ben.receive_all(ridge)
    view = ben.view_owner(ana)
    assert (kind in view.cells, kind in view.last_known) == (False, True)
    write_version(ana, kind, 2)
    ben.receive_all(ana)
    assert kind in ben.view_owner(ana).cells


def test_first_status_of_unknown_age_is_readable_at_once(ana, ben):
    ana.timeline.advance(60)
    ben.receive_all(ana)
    ben.merge_records(write_version(ana, STATUS, 0))
    assert STATUS in ben.view_owner(ana).cells


def test_owner_with_a_wall_clock_does_not_write_on_an_undated_mesh_clock(ana, ben, ridge):
    old = write_version(ana, STATUS, 0)
    ridge.wall_clock_error_s = None
    ridge.wipe()
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ridge)
    ben.merge_records(later := write_version(ana, STATUS, 1), old)
    assert ben.get_cell(ana, STATUS) == later


@pytest.mark.parametrize("has_earlier_version", [False, True])
def test_radio_notices_that_a_later_row_lacks_its_version(ana, ben, has_earlier_version):
    old, later = (write_version(ana, POSITION, index) for index in range(2))
    ben.receive_all(ana)
    ana.wipe().merge_records(*[old] * has_earlier_version)
    ana.timeline.advance(60)
    assert ben.receive_frame(ana, (), [(ana, Form.FULL)])
    assert ben.state.list_disowned_cells() == [later]


def test_reader_waits_for_a_message_that_its_sender_sent_after_the_loss(ana, ben, ridge):
    lost = ana.send_message("cho", "before the wipe")
    missing, blocked = (ana.wipe().send_message("#all", "a"), ana.send_message("#all", "b"))
    ana.merge_records(lost)
    ben.merge_records(blocked, ana.get_cell(ana, LOSS))
    assert ben.wait_with_relay(ridge, HOUR_S, [ana]) == []
    assert ben.deliver_records(missing) == ["reset", "a", "b"]


def test_reader_does_not_wait_for_a_message_that_recovered_ones_have_evicted(ana, ben, ridge):
    ana.send_acknowledged_message("cho", "evicted")
    snapshot = ana.take_snapshot()
    lost = [ana.restart().send_acknowledged_message("cho", "lost")]
    lost += (ana.send_acknowledged_message("cho", "lost") for _ in range(RING_SIZE - 2))
    ana.restart(snapshot).send_acknowledged_message("#all", "blocked")
    ana.merge_records(*lost)
    ben.receive_all(ana)
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S, [ana])[-1] == "blocked"


def test_request_of_a_session_reaches_the_sessions_that_it_continues(ana, ben, cho):
    first, second = (ana.send_message("#all", text) for text in "ab")
    third, blocked = (ana.restart().send_message("#all", "c"), ana.send_message("#all", "d"))
    ana.wipe()
    same_numbers = [ana.send_message("#all", "after the wipe") for _ in range(4)]
    ben.merge_records(*same_numbers, first, blocked)
    cho.merge_records(*same_numbers, first, second, third)
    assert list_answers(ben, cho, ana) == [second, third]


def test_request_of_a_session_gets_no_message_of_a_sibling_branch(ana, ben, cho):
    first = ana.send_message("#all", "first")
    snapshot = ana.take_snapshot()
    siblings = [ana.send_message("#all", "sibling") for _ in range(3)]
    ana.restart(snapshot)
    *missing, blocked = (ana.send_message("#all", text) for text in "abc")
    ben.merge_records(first, *siblings, blocked)
    cho.merge_records(first, *siblings, missing[1], blocked)
    assert list_answers(ben, cho, ana) == missing[1:]
    cho.merge_records(missing[0])
    assert list_answers(ben, cho, ana) == missing


def test_request_of_a_session_gets_no_message_that_both_branches_share(ana, ben):
    """The restored sender lacks the sibling, so it cannot see that the reader has those."""
    common = [ana.send_message("#all", "common") for _ in range(3)]
    snapshot = ana.take_snapshot()
    siblings = [ana.send_message("#all", "sibling") for _ in range(3)]
    ana.restart(snapshot)
    *missing, blocked = (ana.send_message("#all", text) for text in "abc")
    ben.merge_records(*common, *siblings, blocked)
    assert list_answers(ben, ana, ana) == missing


def test_wiped_owner_shows_no_earlier_status_before_the_later_one_returns(ana):
    earlier, later = (write_version(ana, STATUS, index) for index in range(2))
    ana.wipe().merge_records(earlier)
    ana.timeline.advance(65)
    view = ana.view_owner(ana)
    assert (STATUS in view.cells, view.last_known[STATUS].copy.value) == (False, earlier.value)
    ana.merge_records(later)
    ana.timeline.advance(HOUR_S)
    view = ana.restart().view_owner(ana)
    assert (STATUS in view.cells, view.last_known[STATUS].copy.value) == (False, later.value)


def test_write_after_an_adoption_is_readable_at_once(ana):
    earlier = write_version(ana, STATUS, 0)
    ana.wipe().merge_records(earlier)
    ana.write_status(earlier.value)
    assert STATUS in ana.view_owner(ana).cells


@pytest.mark.parametrize("has_later_write", [False, True])
def test_wiped_owner_lists_the_last_status_that_it_hears_as_last_known(ana, has_later_write):
    """Both runs have the same empty disk and input, until the later write's holder returns."""
    earlier = write_version(ana, STATUS, 0)
    later = write_version(ana, STATUS, 1) if has_later_write else earlier
    ana.wipe().merge_records(earlier)
    ana.timeline.advance(120)
    view = ana.view_owner(ana).last_known[STATUS]
    assert (view.copy.value, view.value_age_us) == (earlier.value, None)
    ana.timeline.advance(HOUR_S)
    ana.merge_records(later)
    ana.timeline.advance(120)
    assert ana.view_owner(ana).last_known[STATUS].copy.value == later.value


@pytest.mark.parametrize("is_clock_stepped", [False, True])
def test_later_status_wins_if_a_disk_with_a_wrong_wall_clock_had_no_contact(
    ana, ben, is_clock_stepped
):
    """In both runs the last boot finds a write, by its wall clock, of two hours ago."""
    ana.wall_clock_error_s = 24 * HOUR_S
    if is_clock_stepped:
        ana.timeline.advance(2 * HOUR_S)
    else:
        ana.boot({}, is_clock_set=False)
        ana.write_status("on the disk")
        snapshot = ana.take_snapshot()
        ana.timeline.advance(2 * HOUR_S)
    ana.boot({}, is_clock_set=False)
    ana.synchronize_clocks(ben)
    write_version(ana, STATUS, 0)
    ben.receive_all(ana)
    if is_clock_stepped:
        ana.timeline.advance(60)
        ana.boot({}, is_clock_set=False)
        ana.write_status("on the disk")
        snapshot = ana.take_snapshot()
        ana.wall_clock_error_s += 2 * HOUR_S
    ana.boot(snapshot, is_clock_set=False)
    ana.receive_all(ben)
    assert ana.get_cell(ana, STATUS).value == ("on the disk" if is_clock_stepped else "status 0")


@pytest.mark.parametrize("is_restored", [False, True], ids=["wipe", "restore"])
def test_notice_precedes_a_message_that_follows_only_part_of_a_lost_disk(ana, ben, is_restored):
    first = ana.send_message("#all", "first")
    snapshot = ana.take_snapshot() if is_restored else {}
    recovered, lost = (ana.send_message("#all", text) for text in ("recovered", "lost"))
    assert ben.deliver_records(first, recovered) == ["first", "recovered"]
    ana.restart(snapshot).merge_records(first, recovered)
    assert ben.deliver_records(ana.send_message("#all", "later")) == ["reset", "later"]
    assert ben.deliver_records(lost) == ["lost (order unknown)"]


@pytest.mark.parametrize("is_restored", [False, True], ids=["wipe", "restore"])
def test_notice_of_an_earlier_loss_does_not_cover_the_next(ana, ben, is_restored):
    ben.merge_records(ana.send_message("#all", "first disk"))
    second = ana.wipe().send_message("#all", "second disk")
    snapshot = ana.take_snapshot() if is_restored else {}
    recovered, lost = (ana.send_message("#all", text) for text in ("recovered", "lost"))
    assert ben.deliver_records(second, recovered, age_s=1).count("reset") == 1
    ana.restart(snapshot).merge_records(second, recovered)
    later = ana.send_message("#all", "later")
    assert ben.deliver_records(later, age_s=1) == ["reset", "later"]
    assert ben.deliver_records(lost) == ["lost (order unknown)"]


def test_restored_status_without_a_clock_or_contact_yields_to_its_successor(ana, ben):
    ana.wall_clock_error_s = None
    write_version(ana.wipe(), STATUS, 0)
    snapshot = ana.take_snapshot()
    ana.synchronize_clocks(ben)
    later = write_version(ana, STATUS, 1)
    ben.receive_all(ana)
    ben.receive_all(ana.restart(snapshot))
    assert ben.get_cell(ana, STATUS).value == later.value


def test_dated_status_of_a_lost_disk_outranks_an_undated_one(provisionings):
    """Both orders of the two writes leave the same two records, so no rule is right in both."""

    def write_statuses(undated_s):
        owner, cells = ProtocolStack(provisionings["ana"]), set()
        for time_s, text in sorted([(200, "dated"), (undated_s, "undated")]):
            owner.timeline.advance(time_s - owner.timeline.now_us / SECOND_US)
            owner.wall_clock_error_s = 0 if text == "dated" else None
            cells.add(owner.wipe().write_status(text))
        return owner.wipe(), cells

    (_, other_cells), (owner, cells) = write_statuses(100), write_statuses(300)
    assert cells == other_cells
    owner.merge_records(*cells)
    assert owner.get_cell(owner, STATUS).value == "dated"


@pytest.mark.parametrize("kind", [POSITION, STATUS])
@pytest.mark.parametrize("later_index", [0, 1], ids=["equal values", "different values"])
def test_reader_shows_a_version_of_a_lost_disk_only_once_its_owner_names_it(
    ana, ben, kind, later_index
):
    """The later version has the lower stamp, because it was written on an undated clock."""
    earlier = write_version(ana, kind, 0)
    ana.timeline.advance(600)
    for node in (ana, ben):
        node.wall_clock_error_s = None
        node.wipe()
    ana.synchronize_clocks(ben)
    later = write_version(ana, kind, later_index)
    ben.receive_all(ana)
    assert ben.view_owner(ana).cells[kind].copy == create_copy(ben.context.network, later)
    ana.wall_clock_error_s = 0
    ben.synchronize_clocks(ana.wipe())
    ana.timeline.advance(ben.grid.catch_up_us // SECOND_US + 1)
    ben.merge_records(earlier)
    assert kind not in ben.view_owner(ana).cells
    latest = write_version(ana, kind, 2)
    ben.receive_all(ana)
    assert ben.view_owner(ana).cells[kind].copy == create_copy(ben.context.network, latest)


def test_reader_withholds_a_lost_disks_status_that_follows_its_telemetry(ana, ben):
    """Only a full row has proven the later status, and the earlier telemetry revokes that row."""
    ana.state.write_cell(TELEMETRY, 1, ana.now_us)
    earlier_cells = (ana.get_cell(ana, TELEMETRY), ana.write_status("earlier"))
    ana.timeline.advance(600)
    for node in (ana, ben):
        node.wall_clock_error_s = None
        node.wipe()
    ana.synchronize_clocks(ben)
    ana.state.write_cell(TELEMETRY, 2, ana.now_us)
    ben.merge_records(write_version(ana, STATUS, 1))
    ben.timeline.advance(30)
    assert ben.receive_frame(ana, (), [(ana, Form.FULL)])
    assert ben.view_owner(ana).cells[STATUS].copy.value == "status 1"
    ana.wall_clock_error_s = 0
    ben.synchronize_clocks(ana.wipe())
    ana.timeline.advance(ben.grid.catch_up_us // SECOND_US + 1)
    ben.merge_records(*earlier_cells)
    assert STATUS not in ben.view_owner(ana).cells


def test_restored_status_yields_to_its_successor_after_a_small_clock_jump(ana, ben):
    """The successor keeps its stamp through a jump of less than 5 s."""
    ana.boot({}, is_clock_set=False)
    ana.timeline.advance(11)
    ana.write_status("earlier")
    snapshot = ana.take_snapshot()
    ana.state.note_clock(None, ana.now_us)
    ana.timeline.advance(0.5)
    later = ana.write_status("later")
    ben.wall_clock_error_s = 4
    ben.wipe().merge_records(later)
    ana.boot(snapshot, is_clock_set=False)
    ana.receive_all(ben)
    assert ana.get_cell(ana, STATUS).value == "later"


@pytest.mark.parametrize("is_successor", [False, True])
def test_restored_status_is_ordered_against_a_write_one_second_from_it(ana, ben, is_successor):
    """The restored boot starts its clock 4 s ahead of the one that stamped the other write."""
    ben.wall_clock_error_s = -4
    ben.wipe()
    if not is_successor:
        ana.boot({}, is_clock_set=False)
        ana.synchronize_clocks(ben)
        ben.merge_records(ana.write_status("other"))
    ana.timeline.advance(1)
    ana.boot({}, is_clock_set=False)
    ana.write_status("on the disk")
    snapshot = ana.take_snapshot()
    if is_successor:
        ana.timeline.advance(1)
        ana.synchronize_clocks(ben)
        ana.write_status("other")
        ben.receive_all(ana)
    ana.restart(snapshot).receive_all(ben)
    ben.receive_all(ana)
    assert ben.get_cell(ana, STATUS).value == ("other" if is_successor else "on the disk")


def test_restored_status_yields_to_its_successor_after_the_wall_clock_went_back(ana, ben):
    ana.wall_clock_error_s = 24 * HOUR_S
    ana.boot({}, is_clock_set=False)
    ana.write_status("earlier")
    snapshot = ana.take_snapshot()
    ana.synchronize_clocks(ben)
    later = write_version(ana, STATUS, 1)
    ben.receive_all(ana)
    ana.timeline.advance(60)
    ana.wall_clock_error_s = 0
    ana.boot(snapshot, is_clock_set=False)
    ben.receive_all(ana)
    ana.receive_all(ben)
    assert ana.get_cell(ana, STATUS) == ben.get_cell(ana, STATUS) == later


def test_status_without_a_wall_clock_is_dated_by_the_first_heard_clock(ana, ben):
    """The frame that sets a clock is not accepted, so the snapshot precedes any contact."""
    ana.wall_clock_error_s = None
    ana.boot({}, is_clock_set=False)
    ana.write_status("earlier")
    ana.state.note_clock(ben.mesh_us, ana.now_us)
    snapshot = ana.take_snapshot()
    write_version(ana, STATUS, 1)
    ben.receive_all(ana)
    ben.receive_all(ana.restart(snapshot))
    assert ben.get_cell(ana, STATUS).value == "status 1"


def test_fork_on_an_undated_clock_is_not_covered_by_an_earlier_notice(ana, ben):
    ben.merge_records(ana.send_message("#all", "first"))
    assert ben.deliver_records(ana.wipe().send_message("#all", "second"))[1] == "reset"
    ana.wall_clock_error_s = None
    assert ben.deliver_records(ana.wipe().send_message("#all", "third"))[0] == "reset"


def test_fork_on_an_undated_clock_is_not_covered_by_an_earlier_loss(ana, ben):
    ben.merge_records(first := ana.send_message("#all", "first"))
    ana.wipe().merge_records(first)
    ben.merge_records(ana.get_cell(ana, LOSS))
    assert ben.deliver_records(ana.send_message("#all", "second"))[1] == "reset"
    ana.wall_clock_error_s = None
    assert ben.deliver_records(ana.wipe().send_message("#all", "third"))[0] == "reset"


def test_lost_message_after_a_gap_is_marked_if_a_later_one_has_passed(ana, ben, ridge):
    """The wiped sender continues the chain from a lower number, so only the stamps differ."""
    first = ana.send_message("#all", "first")
    ana.restart()
    *_, lost = (ana.send_message("#all", text) for text in ("a", "b", "lost"))
    ana.wipe().merge_records(first)
    ben.merge_records(first, lost)
    ana.timeline.advance(10)
    later = ana.send_message("#all", "later")
    assert ben.deliver_records(later, age_s=1)[-1] == "later"
    assert ben.wait_with_relay(ridge, GAP_TIMEOUT_S)[-1] == "lost (order unknown)"


def test_status_from_a_leading_clock_that_has_paused_waits_for_a_row(ana, ben, ridge):
    """The pause makes the status of the leading clock seem later, and no wall clock dates it."""
    ridge.wall_clock_error_s, ana.wall_clock_error_s = HOUR_S, None
    ridge.wipe().wall_clock_error_s = 0
    ana.wipe().synchronize_clocks(ridge)
    ana.wall_clock_error_s = 0
    ana.timeline.advance(100)
    leading = ana.write_status("all clear")
    ridge.state.clock.store_time(ridge.now_us)
    snapshot = ridge.take_snapshot()
    ana.timeline.advance(10)
    ana.wipe().write_status("need help")
    ben.receive_all(ana)
    assert ben.view_owner(ana).cells[STATUS].copy.value == "need help"
    ana.timeline.advance(100)
    ridge.boot(snapshot)
    ben.synchronize_clocks(ridge)
    ben.merge_records(leading)
    assert STATUS not in ben.view_owner(ana).cells
    ana.timeline.advance(30)
    ana.receive_all(ben)
    ben.receive_all(ana)
    assert ben.view_owner(ana).cells[STATUS].copy.value == "need help"
