"""A shutdown notice holds until its owner's next boot, whatever its readers forget."""

import pytest

from cellmesh.protocol.context import SECOND_US
from cellmesh.protocol.core.records import END, IDENTITY, MEMBER, POSITION, STATUS
from cellmesh.protocol.core.rows import Form
from cellmesh.protocol.interface import OwnerState


def shut_down(owner, *readers):
    owner.write_position(45)
    owner.timeline.advance(60)
    for reader in readers:
        reader.receive_all(owner)
    owner.state.end_session(owner.now_us)
    for reader in readers:
        reader.receive_all(owner)
    owner.timeline.advance(60)
    assert all(reader.view_owner(owner).has_shut_down for reader in readers)
    return owner.get_cell(owner, END)


def test_restarted_reader_remembers_the_boot_that_followed_a_notice(ana, ben, ridge):
    shut_down(ana, ben)
    ben.synchronize_clocks(ana.restart())
    assert ben.view_owner(ana).state is not OwnerState.GONE
    ben.restart().wait_with_relay(ridge, 600)
    assert ben.view_owner(ana).state is OwnerState.CATCHING_UP


def test_boot_without_a_write_replaces_the_notice_for_a_reader_that_was_away(ana, ben, timeline):
    end = shut_down(ana, ben)
    ana.restart()
    timeline.advance(61)
    cancellation = ana.state.unacknowledged[end.key]
    timeline.advance(1000)
    ben.merge_records(cancellation, end)
    view = ben.restart().view_owner(ana)
    assert (view.state, view.has_shut_down) == (OwnerState.GONE, False)


def test_boot_with_a_fix_sends_no_cancellation(ana, ben, timeline):
    end = shut_down(ana, ben)
    ana.restart().write_position(45)
    timeline.advance(120)
    assert ana.get_cell(ana, END) == end and not ana.state.unacknowledged


def test_evidence_from_before_a_notice_withdraws_nothing_after_a_clock_jump(ana, ben, ridge):
    shut_down(ana, ben, ridge)
    ridge.state.note_clock(ridge.mesh_us + 180 * SECOND_US, ridge.now_us)
    ben.restart().synchronize_clocks(ridge)
    heard_us = ridge.state.presence.heard_us[ana.address] + ridge.boot_us - ben.boot_us
    ben.state.note_alive([ana.address], heard_us, ben.now_us)
    view = ben.view_owner(ana)
    assert (view.state, view.has_shut_down) == (OwnerState.GONE, True)


def test_old_notice_applies_only_after_a_catch_up_time_in_contact(ana, ben, ridge, timeline):
    end = shut_down(ana)
    ben.restart().synchronize_clocks(ridge)
    ben.merge_records(end, age_s=75)
    timeline.advance(500)
    assert ben.view_owner(ana).state is OwnerState.CATCHING_UP
    ben.wait_with_relay(ridge, 30 + ben.grid.catch_up_us // SECOND_US)
    assert ben.view_owner(ana).has_shut_down


def test_withdrawn_report_is_a_change_of_its_owner(ana, ben):
    shut_down(ana, ben)
    ben.state.note_alive([ana.address], ben.now_us, ben.now_us)
    assert ben.view_owner(ana).state is OwnerState.CATCHING_UP
    assert ana.address in ben.context.effects.changed_owners


@pytest.mark.parametrize("has_last_status", [True, False])
def test_cell_that_a_wiped_owner_lacks_is_no_missing_write(ana, ben, timeline, has_last_status):
    ana.state.write_cell(IDENTITY, "Ana", ana.now_us)
    ana.write_status("on shift")
    ben.receive_all(ana)
    ana.wipe().write_status("off shift")
    ana.state.end_session(ana.now_us)
    kinds = (STATUS, END) if has_last_status else (END,)
    ben.merge_records(*(ana.get_cell(ana, kind) for kind in kinds), age_s=1)
    timeline.advance(100)
    view = ben.view_owner(ana)
    assert (view.has_shut_down, view.is_last_write_missing) == (True, not has_last_status)


@pytest.mark.parametrize("is_acknowledged", [True, False])
def test_notice_omits_an_old_position_that_another_node_holds(ana, timeline, is_acknowledged):
    ana.write_position(45)
    position = ana.get_cell(ana, POSITION)
    if is_acknowledged:
        ana.state.note_held_elsewhere(position)
    timeline.advance(4000)
    ana.state.end_session(ana.now_us)
    assert ana.get_cell(ana, END).value[0] == (None if is_acknowledged else position[2:])


@pytest.mark.parametrize("has_status", [True, False])
@pytest.mark.parametrize("has_earlier_position", [True, False])
def test_reader_is_told_that_it_lacks_an_omitted_position(
    ana, ben, timeline, has_earlier_position, has_status
):
    if has_status:
        ana.write_status("on shift")
    if has_earlier_position:
        ana.write_position(45)
    ben.receive_all(ana)
    timeline.advance(60)
    ana.write_position(46)
    ana.state.note_held_elsewhere(position := ana.get_cell(ana, POSITION))
    timeline.advance(4000)
    ana.state.end_session(ana.now_us)
    ben.merge_records(ana.get_cell(ana, END), age_s=1)
    timeline.advance(100)
    view = ben.view_owner(ana)
    assert (view.has_shut_down, view.is_last_write_missing) == (True, True)
    ben.merge_records(position, age_s=4100)
    view = ben.view_owner(ana)
    assert (view.has_shut_down, view.is_last_write_missing) == (True, False)


@pytest.mark.parametrize("is_wiped", [True, False])
def test_position_that_a_notice_lacks_delays_no_report_if_it_is_held(ana, ben, timeline, is_wiped):
    ana.write_position(45)
    ana.state.note_held_elsewhere(ana.get_cell(ana, POSITION))
    ben.receive_all(ana)
    timeline.advance(4000)
    ben.state.note_alive([ana.address], ben.now_us, ben.now_us)
    if is_wiped:
        ana.wipe()
    ana.state.end_session(ana.now_us)
    ben.merge_records(ana.get_cell(ana, END), age_s=1)
    view = ben.view_owner(ana)
    assert (view.has_shut_down, view.is_last_write_missing) == (True, False)


@pytest.mark.parametrize(("age_s", "state"), [(1000, "gone"), (60, "catching_up")])
def test_walk_in_times_out_by_its_evidence(dee, ben, timeline, age_s, state):
    timeline.advance(2000)
    ben.merge_records(dee.get_cell(dee, MEMBER), age_s=age_s)
    assert ben.view_owner(dee).state is OwnerState.CATCHING_UP
    timeline.advance(ben.grid.catch_up_us / SECOND_US)
    assert ben.view_owner(dee).state == state


@pytest.mark.parametrize("has_restarted", [False, True])
def test_notice_dates_a_last_position_of_its_boot(ana, ben, timeline, has_restarted):
    ben.synchronize_clocks(ana)
    timeline.advance(100)
    ana.write_position(45)
    timeline.advance(200)
    if has_restarted:
        ana.restart()
    ana.state.end_session(ana.now_us)
    ben.merge_records(ana.get_cell(ana, END), age_s=1)
    age_us = ben.view_owner(ana).last_known[POSITION].value_age_us
    assert age_us is None if has_restarted else 201 * SECOND_US <= age_us <= 232 * SECOND_US


def test_clock_jump_during_a_stop_raises_no_cell_above_the_notice(ana, ben):
    ana.write_position(45)
    ben.receive_all(ana)
    ana.state.end_session(ana.now_us)
    ben.receive_all(ana)
    ana.state.note_clock(ana.mesh_us + 600 * SECOND_US, ana.now_us)
    ben.synchronize_clocks(ana)
    assert ben.receive_frame(ana, row_forms=[(ana, Form.FULL)])
    assert ben.view_owner(ana).has_shut_down


@pytest.mark.parametrize("is_notice_first", [True, False])
def test_message_of_the_next_boot_cancels_the_notice(ana, ben, timeline, is_notice_first):
    ana.write_position(45)
    ben.receive_all(ana)
    timeline.advance(60)
    ana.state.end_session(ana.now_us)
    end = ana.get_cell(ana, END)
    if is_notice_first:
        ben.merge_records(end, age_s=0)
    timeline.advance(12)
    message_id = ana.restart().state.send_message("#all", "MAYDAY", ana.now_us, is_urgent=True)
    ben.state.note_alive([ana.address], ben.now_us, ben.now_us)
    ben.merge_records(ana.state.store.get_record(message_id), age_s=0)
    ben.merge_records(end, age_s=12)
    timeline.advance(1)
    assert ben.view_owner(ana).state is not OwnerState.GONE
    timeline.advance(1000)
    view = ben.restart().view_owner(ana)
    assert (view.state, view.has_shut_down) == (OwnerState.GONE, False)


def test_message_from_just_before_the_notice_does_not_cancel_it(ana, ben, timeline):
    message_id = ana.state.send_message("#all", "off shift", ana.now_us)
    ana.state.end_session(ana.now_us)
    timeline.advance(20)
    ben.merge_records(ana.get_cell(ana, END), age_s=24)
    ben.merge_records(ana.state.store.get_record(message_id), age_s=20)
    assert ben.view_owner(ana).has_shut_down


@pytest.mark.parametrize("has_unsent_cell", [True, False])
def test_first_message_of_a_boot_brings_the_cancellation(ana, ben, timeline, has_unsent_cell):
    ana.state.end_session(ana.now_us)
    ben.merge_records(ana.get_cell(ana, END), age_s=0)
    timeline.advance(2)
    assert ben.view_owner(ana).has_shut_down
    ana.restart()
    if has_unsent_cell:
        ana.write_position(45)
    message_id = ana.state.send_message("#all", "MAYDAY", ana.now_us, is_urgent=True)
    message = ana.state.store.get_record(message_id)
    ben.merge_records(*ana.state.list_attachments(message), message, age_s=0)
    assert not ben.view_owner(ana).has_shut_down
