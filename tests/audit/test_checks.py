"""Each check of the audit passes a correct record, and reports a doctored one."""

import msgspec
import pytest
from msgspec.structs import replace

from audit import record
from audit.checks.index import RecordIndex
from audit.checks.liveness import check_last_writes, check_restored_gone_states
from audit.checks.timing import measure_timing
from audit.report import check_record, report_record
from cellmesh.client.model import (
    Cell,
    CellWrite,
    InboxGap,
    Telemetry,
    Version,
)
from tests.support.audit_record import (
    END_S,
    NEW,
    OLD,
    REPUBLISHED,
    RecordBuilder,
    create_view,
)

UNDELIVERED = {"not_converged", "acknowledged_delivery_missing"}


def test_correct_record_has_no_finding(builder):
    builder.poll_node(420, replace(OLD, age_s=21))
    builder.deliver_message(431, builder.send_message(430))
    builder.poll_node(440, NEW)
    builder.status = REPUBLISHED
    builder.restart_node("owner", 700)
    builder.restart_node("reader", 710)
    builder.poll_node(720, None, state="catching_up", last_known=NEW)
    builder.poll_node(730, REPUBLISHED)
    assert builder.get_kinds() == set()


@pytest.mark.parametrize(
    ("disk_action", "last_known", "expected"),
    [
        (None, None, {"last_known_withheld"}),
        ("wipe", None, set()),
        (None, Cell("forged", Version(1, 0xA, 3), None), {"unwritten_value"}),
        (None, replace(NEW, age_s=100), {"age_understated"}),
    ],
)
def test_doctored_last_known_is_reported(builder, disk_action, last_known, expected):
    builder.poll_node(440, NEW)
    builder.restart_node("reader", 710, disk_action)
    builder.poll_node(720, None, state="catching_up", last_known=last_known)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("wiped_s", "polled_s", "is_adopted", "expected"),
    [
        pytest.param(710, None, True, [], id="new disk"),
        pytest.param(710, None, False, ["not_converged"], id="the owner shows it"),
        pytest.param(710, 720, True, ["not_converged"], id="the disk has shown it"),
        pytest.param(100, 200, True, ["not_converged"], id="older disk"),
        pytest.param(None, None, True, ["not_converged"], id="first disk"),
    ],
)
def test_last_known_status_converges_only_if_the_reader_cannot_know_it(
    builder, wiped_s, polled_s, is_adopted, expected
):
    builder.restart_node("owner", 700, "wipe")
    if wiped_s:
        builder.restart_node("reader", wiped_s, "wipe")
    if polled_s:
        identity = Cell("name", Version(1, 0xA, 0), None)
        builder.poll_node(polled_s, NEW if polled_s > 410 else None, display_name=identity)
    builder.poll_node(END_S, None if is_adopted else NEW, "owner", last_known=is_adopted and NEW)
    builder.poll_node(END_S, None, last_known=NEW)
    builder.poll_node(END_S, NEW, "other")
    findings = measure_timing(RecordIndex(builder.events)).findings
    assert [each.kind for each in findings] == expected


@pytest.mark.parametrize(("healed_s", "expected_s"), [(None, 300), (900, 100)])
def test_acknowledgement_is_timed_from_the_senders_last_absence(builder, healed_s, expected_s):
    send = builder.send_message(700, "pending")
    if healed_s:
        builder.add_fault("partition", 690, "owner")
        builder.add_fault("heal", healed_s, "owner")
    message = replace(send.result, state="acknowledged")
    builder.events.append(record.WriteUpdate("owner", 1000, message))
    _, timing = check_record(builder.build_index())
    assert timing.samples_s["message acknowledgement"] == [expected_s]


@pytest.mark.parametrize(
    ("cell", "expected"),
    [
        (OLD, {"older_version_shown", "version_number_decreased", "earlier_write_shown"}),
        (Cell("forged", Version(1, 0xA, 3), None), {"unwritten_value", "version_number_decreased"}),
        (replace(NEW, value="old"), {"version_with_two_values", "earlier_write_shown"}),
        (replace(NEW, age_s=100), {"age_understated"}),
    ],
)
def test_doctored_copy_is_reported(builder, cell, expected):
    builder.poll_node(690, NEW)
    builder.poll_node(700, cell)
    assert builder.get_kinds() == expected


def test_version_of_a_boots_first_poll_precedes_the_one_that_replaces_it(builder):
    provisional, builder.status = replace(NEW, version=Version(1, 0xA, 3)), REPUBLISHED
    builder.restart_node("owner", 700)
    builder.poll_node(703, provisional, "owner")
    builder.events.append(record.Read("owner", 2, "subscription", 704, 705, []))
    builder.poll_node(710, REPUBLISHED, "owner")
    write = CellWrite("status", provisional.value, provisional.version, "acknowledged")
    builder.events.append(record.WriteUpdate("owner", 720, write))
    assert builder.get_kinds() == set()


def test_value_shown_before_its_write_is_reported(builder):
    builder.poll_node(405, NEW)
    assert builder.get_kinds() == {"unwritten_value"}


def test_old_session_is_reported_across_a_wipe_of_the_reader(builder):
    builder.status = REPUBLISHED
    builder.restart_node("owner", 700)
    builder.poll_node(710, REPUBLISHED)
    builder.restart_node("reader", 720, "wipe")
    builder.poll_node(730, NEW)
    assert builder.get_kinds() == {"older_version_shown", "version_number_decreased"}


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize("disk_action", [None, "wipe"])
def test_versions_rank_by_write_time_whatever_their_numbers(builder, disk_action, is_reversed):
    """The later version has lower numbers, and a wiped owner may restart them."""
    later = Cell("later", Version(0, 0xC, 0), None)
    builder.restart_node("owner", 700, disk_action)
    builder.write_status(710, later)
    builder.poll_node(715, later if is_reversed else NEW)
    builder.restart_node("reader", 720, "wipe")
    builder.poll_node(730, NEW if is_reversed else later)
    expected = {"older_version_shown", "earlier_write_shown"} if is_reversed else set()
    assert builder.get_kinds() - {"version_number_decreased"} == expected
    if not is_reversed:
        assert ("version_number_decreased" in builder.get_kinds()) == (disk_action is None)


def test_later_write_may_follow_a_version_that_a_restored_owner_stored_again(builder):
    builder.status = Cell("old", Version(1, 0xB, 0), None)
    builder.restart_node("owner", 700, "restore")
    builder.poll_node(710, builder.status)
    builder.poll_node(720, NEW)
    builder.status = NEW
    assert builder.get_kinds() == set()


def test_equal_version_may_be_written_again_after_a_wipe(builder):
    builder.poll_node(690, NEW)
    builder.restart_node("owner", 700, "wipe")
    builder.write_status(710, OLD)
    assert builder.get_kinds() == {"version_number_decreased"}


@pytest.mark.parametrize(
    ("action", "restart_s", "poll_s", "expected"),
    [
        ("kill", 100, 1630, set()),
        ("kill", 100, 1631, {"late_gone"}),
        ("kill", 797, 1730, set()),
        ("kill", 797, 1731, {"late_gone"}),
        ("stop", 100, 821, {"late_shutdown_notice"}),
        ("stop", 900, 1000, set()),
    ],
)
def test_reader_that_is_catching_up_must_report_a_stopped_owner(
    builder, action, restart_s, poll_s, expected
):
    builder.restart_node("reader", restart_s)
    builder.add_fault(action, 700, "owner")
    builder.poll_node(poll_s, None, state="catching_up")
    builder.add_fault("start", 2000, "owner")
    assert builder.get_kinds() == expected


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize(
    ("gone_heard_s", "heard_s", "is_reported"),
    [(700, 760, False), (700, 740, True), (755, 760, True)],
)
def test_only_evidence_of_a_later_boot_withdraws_a_stopped_owners_gone_report(
    builder, gone_heard_s, heard_s, is_reported, has_restarted
):
    builder.add_fault("stop", 700, "owner")
    builder.add_fault("start", 750, "owner")
    builder.add_fault("kill", 780, "owner")
    builder.poll_node(790, None, state="gone", last_heard_s=790 - gone_heard_s)
    if has_restarted:
        builder.restart_node("reader", 791)
        builder.poll_node(795, None, state="gone")
    builder.poll_node(800, None, state="catching_up", last_heard_s=800 - heard_s)
    findings = check_restored_gone_states(RecordIndex(builder.events))
    assert [finding.kind for finding in findings] == ["gone_forgotten"] * is_reported


@pytest.mark.parametrize(
    ("first_number", "later_count", "expected"),
    [(0, 128, set()), (0, 127, {"gap_within_ring"}), (1, 128, {"silent_loss", *UNDELIVERED})],
)
def test_gap_from_number_0_covers_earlier_sessions(builder, first_number, later_count, expected):
    builder.send_message(690)
    builder.restart_node("owner", 695)
    sends = [builder.send_message(700 + index, session_id=0xB) for index in range(later_count)]
    builder.add_inbox_item(InboxGap(1, 900, "owner", 0, 0xB, first_number, 1))
    for send in sends:
        builder.deliver_message(900, send)
    assert builder.get_kinds() == expected


def test_gap_from_number_0_does_not_cover_numbers_above_its_range(builder):
    builder.send_message(680)
    builder.send_message(690)
    builder.restart_node("owner", 695)
    sends = [builder.send_message(700 + index, session_id=0xB) for index in range(128)]
    builder.add_inbox_item(InboxGap(1, 900, "owner", 0, 0xB, 0, 1))
    for send in sends:
        builder.deliver_message(900, send)
    assert builder.get_kinds() == {"silent_loss", *UNDELIVERED}


def test_restored_value_that_displaces_a_later_write_is_reported(builder):
    builder.poll_node(690, NEW)
    builder.status = replace(REPUBLISHED, value="old")
    builder.restart_node("owner", 700, "restore")
    assert builder.get_kinds() == {"earlier_write_shown"}


def test_restored_owner_that_shows_its_own_earlier_write_is_reported(builder):
    builder.poll_node(690, NEW, "owner")
    builder.status = replace(REPUBLISHED, value="old")
    builder.restart_node("owner", 700, "restore")
    assert builder.get_kinds() == {"own_earlier_write_shown"}


@pytest.mark.parametrize(("percents", "is_reported"), [((90, 80), True), ((90, 80, 90), False)])
def test_restored_telemetry_must_not_displace_a_later_write(builder, percents, is_reported):
    for time_s, percent in enumerate(percents, 650):
        value = msgspec.to_builtins(Telemetry(percent, 20))
        builder.events.append(record.Write("owner", "telemetry", value, time_s, time_s, "unknown"))
    for time_s, percent, version in (690, 80, NEW.version), (710, 90, REPUBLISHED.version):
        cell = Cell(Telemetry(percent, 20), version, None)
        views = [replace(create_view("owner"), telemetry=cell)]
        builder.events.append(record.Read("reader", 1, "subscription", 1, time_s, views))
    assert builder.get_kinds() == ({"earlier_write_shown"} if is_reported else set())


@pytest.mark.parametrize(
    ("state", "expected"),
    [("alive", {"cell_disappeared"}), ("catching_up", {"cell_disappeared"}), ("gone", set())],
)
def test_cell_stays_readable_until_its_owner_is_gone(builder, state, expected):
    builder.stream_view(690, NEW)
    builder.stream_view(700, None, state=state)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(("gone_s", "is_reported"), [(685, True), (695, False), (705, True)])
def test_poll_may_miss_a_gone_report_that_the_subscription_has(builder, gone_s, is_reported):
    builder.stream_view(gone_s, None, state="gone")
    builder.poll_node(690, NEW)
    builder.poll_node(700, None, state="catching_up")
    assert ("cell_disappeared" in builder.get_kinds()) == is_reported


@pytest.mark.parametrize(("start_s", "expected"), [(715, set()), (725, {"ended_session_shown"})])
def test_stopped_owner_stays_gone_until_its_next_start(builder, start_s, expected):
    builder.stream_view(690, NEW)
    builder.add_fault("stop", 700, "owner")
    builder.stream_view(710, None, state="gone", last_heard_s=10)
    builder.add_fault("start", start_s, "owner")
    builder.stream_view(720, NEW)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("noticed_s", "heard_s", "is_reported"),
    [
        pytest.param(700, 741, False, id="evidence of the later boot"),
        pytest.param(700, 739, True, id="evidence from before its start"),
        pytest.param(700, None, True, id="no evidence"),
        pytest.param(800, 790, True, id="notice of the later boot"),
    ],
)
def test_only_evidence_of_a_later_boot_withdraws_a_shutdown(
    builder, noticed_s, heard_s, is_reported
):
    builder.stream_view(690, NEW)
    for action, time_s in (("stop", 700), ("start", 740), ("stop", 800)):
        builder.add_fault(action, time_s, "owner")
    builder.stream_view(810, None, state="gone", last_heard_s=810 - noticed_s)
    builder.stream_view(830, NEW, last_heard_s=heard_s and 830 - heard_s)
    assert ("ended_session_shown" in builder.get_kinds()) == is_reported


def test_altered_write_result_is_reported(builder):
    builder.write_status(700, Cell("altered", Version(1, 0xA, 3), None), value="requested")
    assert builder.get_kinds() == {"write_not_stored"}


@pytest.mark.parametrize(("offset", "expected"), [(0.0001, set()), (0.0003, {"write_not_stored"})])
def test_stored_position_must_be_within_the_tolerance(builder, offset, expected):
    fix = {"latitude": 39.0, "longitude": -121.0}
    result = CellWrite("position", {**fix, "latitude": 39 + offset}, NEW.version, "pending")
    builder.events.append(record.Write("other", "position", fix, 700, 700, "confirmed", result))
    builder.restart_node("other", 710, "wipe")
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("disk_action", "expected"),
    [(None, {"confirmed_write_lost", "sent_message_lost"}), ("wipe", set())],
)
def test_owner_may_lose_writes_only_with_its_disk(builder, disk_action, expected):
    builder.deliver_message(691, builder.send_message(690))
    builder.status, builder.sends = None, []
    builder.restart_node("owner", 700, disk_action)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("disk_action", "expected"), [(None, {"inbox_entry_lost", "silent_loss"}), ("wipe", set())]
)
def test_reader_may_lose_its_inbox_only_with_its_disk(builder, disk_action, expected):
    builder.deliver_message(691, builder.send_message(690))
    builder.inbox = []
    builder.restart_node("reader", 700, disk_action)
    if disk_action:
        builder.deliver_message(705, builder.sends[0])
    builder.deliver_message(711, builder.send_message(710))
    assert builder.get_kinds() == expected


@pytest.mark.parametrize("is_attached", [False, True])
@pytest.mark.parametrize("is_confirmed", [False, True])
def test_write_confirmed_only_by_the_subscription_must_survive(builder, is_attached, is_confirmed):
    builder.events[0].is_attached = is_attached
    builder.events.append(record.Write("owner", "status", "lost", 699, 700, "unknown"))
    if is_confirmed:
        update = CellWrite("status", "lost", Version(1, 0xA, 3), "pending")
        builder.events.append(record.WriteUpdate("owner", 699.5, update))
    builder.restart_node("owner", 700)
    assert ("confirmed_write_lost" in builder.get_kinds()) == is_confirmed


@pytest.mark.parametrize(("subscribed_s", "is_reported"), [(689, False), (691, True)])
def test_subscription_follows_a_poll_that_ended_before_it(builder, subscribed_s, is_reported):
    builder.poll_node(690, NEW)
    builder.stream_view(692, OLD, subscribed_s)
    assert ("older_version_shown" in builder.get_kinds()) == is_reported


@pytest.mark.parametrize(("received_at", "expected"), [(691, set()), (692, {"inbox_entry_lost"})])
def test_inbox_is_compared_across_a_connection_without_a_replay(builder, received_at, expected):
    builder.deliver_message(691, builder.send_message(690))
    builder.restart_node("reader", 700)
    assert isinstance(builder.events.pop(), record.InboxEntry)
    builder.inbox = [replace(builder.inbox[0], received_at=received_at)]
    builder.restart_node("reader", 710)
    assert builder.get_kinds() == expected


def test_acknowledgement_in_isolation_is_reported(builder):
    builder.add_fault("partition", 700, "owner")
    send = builder.send_message(710)
    builder.add_fault("heal", 720, "owner")
    builder.deliver_message(730, send)
    assert builder.get_kinds() == {"acknowledged_in_isolation"}


@pytest.mark.parametrize(
    ("state", "expected"),
    [("acknowledged", {"acknowledged_message_lost", *UNDELIVERED}), ("pending", set())],
)
def test_acknowledged_message_must_outlive_the_senders_disk(builder, state, expected):
    builder.send_message(690, state)
    builder.restart_node("owner", 700, "wipe")
    assert builder.get_kinds() == expected


def test_message_to_a_channel_without_other_subscribers_is_not_lost(builder):
    builder.send_message(690, recipient="#unused")
    builder.restart_node("owner", 700, "wipe")
    assert builder.get_kinds() == set()


def test_receipt_before_delivery_is_reported(builder):
    builder.deliver_message(705, builder.send_message(700, "delivered"))
    assert builder.get_kinds() == {"receipt_without_delivery"}


def test_exit_without_a_fault_is_reported(builder):
    builder.events.append(record.Disconnect("other", 700))
    assert builder.get_kinds() == {"unexpected_exit"}


@pytest.mark.parametrize(
    ("indexes", "expected"),
    [
        ((0, 1), set()),
        ((1, 0), {"message_reordered", "late_mark_missing"}),
        ((0, 1, 1), {"message_duplicated"}),
        ((1,), {"silent_loss", *UNDELIVERED}),
        ((0,), UNDELIVERED),
    ],
)
def test_delivery_order(builder, indexes, expected):
    sends = builder.send_message(700), builder.send_message(701)
    for index in indexes:
        builder.deliver_message(710, sends[index])
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("has_notice", "is_late", "expected"),
    [
        (True, True, {"reordered_across_disk_loss"}),
        (True, False, {"reordered_across_disk_loss", "late_mark_missing"}),
        (False, True, {"message_reordered"}),
    ],
)
def test_reordering_across_disk_loss_needs_reset_notice(builder, has_notice, is_late, expected):
    first = builder.send_message(690)
    builder.restart_node("owner", 700, "wipe")
    if has_notice:
        builder.deliver_reset(711)
    builder.deliver_message(711, builder.send_message(710))
    builder.deliver_message(712, first, is_late=is_late)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("circumstance", "expected"),
    [
        (None, {"reordered_across_disk_loss"}),
        ("reader knew an earlier message", {"message_reordered"}),
        ("restored disk has the message", {"message_reordered"}),
        ("notice follows both", {"message_reordered"}),
        ("unmarked", {"reordered_across_disk_loss", "late_mark_missing"}),
    ],
)
def test_reset_notice_follows_the_overtaking_message_only_for_an_unseen_fork(
    builder, circumstance, expected
):
    if circumstance == "reader knew an earlier message":
        builder.deliver_message(681, builder.send_message(680))
    first = builder.send_message(690)
    if circumstance != "restored disk has the message":
        builder.lost_sends += builder.sends
    builder.restart_node("owner", 700, "restore")
    builder.deliver_message(711, builder.send_message(710))
    if circumstance != "notice follows both":
        builder.deliver_reset(712)
    builder.deliver_message(712, first, is_order_unknown=circumstance != "unmarked")
    builder.deliver_reset(713)
    assert builder.get_kinds() == expected


def test_reset_notice_does_not_excuse_reordering_within_the_lost_run(builder):
    first, second = builder.send_message(680), builder.send_message(690)
    builder.restart_node("owner", 700, "wipe")
    builder.deliver_message(711, second)
    builder.deliver_reset(712)
    builder.deliver_message(712, first, is_late=True)
    assert builder.get_kinds() == {"message_reordered"}


@pytest.mark.parametrize(
    ("has_notice", "disk_action", "expected"),
    [
        (True, None, "reordered_across_disk_loss"),
        (True, "wipe", "reordered_across_disk_loss"),
        (False, "wipe", "silent_loss"),
    ],
)
def test_overtaken_message_arrives_in_a_later_boot(builder, has_notice, disk_action, expected):
    first = builder.send_message(690)
    builder.restart_node("owner", 700, "wipe")
    if has_notice:
        builder.deliver_reset(711)
    builder.deliver_message(711, builder.send_message(710))
    if disk_action:
        builder.inbox.clear()
    builder.restart_node("reader", 720, disk_action)
    builder.deliver_message(730, first, is_late=not disk_action)
    assert builder.get_kinds() == {expected}


def test_reset_notice_does_not_excuse_losing_an_acknowledged_message(builder):
    builder.send_message(690)
    builder.restart_node("owner", 700, "wipe")
    builder.deliver_reset(711)
    builder.deliver_message(711, builder.send_message(710))
    findings, _ = check_record(builder.build_index())
    assert ("acknowledged_message_lost", "reader") in {(f.kind, f.node) for f in findings}


def test_reset_notice_needs_a_lost_disk(builder):
    builder.restart_node("owner", 700)
    builder.deliver_reset(711)
    assert builder.get_kinds() == {"reset_without_disk_loss"}


@pytest.mark.parametrize(
    ("send_count", "is_late", "expected"),
    [
        (129, True, set()),
        (129, False, {"late_mark_missing", "message_reordered"}),
        (128, True, {"gap_within_ring"}),
    ],
)
def test_marked_delivery_may_follow_a_justified_gap_notice(builder, send_count, is_late, expected):
    sends = [builder.send_message(700 + index) for index in range(send_count)]
    builder.deliver_gap(900, 1, 1)
    for send in sends[1:]:
        builder.deliver_message(900, send)
    builder.deliver_message(910, sends[0], is_late=is_late)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(("delay_s", "expected"), [(240, set()), (237, {"delay_understated"})])
def test_delay_is_an_upper_bound(builder, delay_s, expected):
    builder.deliver_message(940, builder.send_message(700), delay_s=delay_s)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(("send_count", "expected"), [(128, {"expired_within_ring"}), (129, set())])
def test_message_expires_only_beyond_the_ring(builder, send_count, expected):
    for index in range(send_count):
        builder.deliver_message(900, builder.send_message(700 + index))
    message = replace(builder.sends[0].result, is_expired=True)
    builder.events.append(record.WriteUpdate("owner", 890, message))
    assert builder.get_kinds() == expected


@pytest.mark.parametrize("disk_action", [None, "wipe"])
def test_readers_restart_does_not_excuse_a_restored_value(builder, disk_action):
    builder.poll_node(690, NEW)
    builder.status = replace(REPUBLISHED, value="old")
    builder.restart_node("owner", 700, "restore")
    builder.restart_node("reader", 700, disk_action)
    assert builder.get_kinds() == {"earlier_write_shown"}


@pytest.mark.parametrize("is_restarted", [False, True])
def test_only_a_restart_orders_a_poll_after_a_subscription(builder, is_restarted):
    builder.stream_view(690, NEW)
    if is_restarted:
        builder.restart_node("reader", 700)
    builder.poll_node(710, OLD)
    assert ("older_version_shown" in builder.get_kinds()) == is_restarted


@pytest.mark.parametrize(("disk_action", "expected"), [(None, {"gone_forgotten"}), ("wipe", set())])
def test_gone_state_survives_the_readers_restart(builder, disk_action, expected):
    builder.add_fault("stop", 700, "owner")
    builder.poll_node(710, None, state="gone")
    builder.restart_node("reader", 720, disk_action)
    builder.poll_node(730, None, state="catching_up")
    builder.add_fault("start", 2000, "owner")
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("is_withdrawn", "arrived_status", "expected"),
    [
        (False, NEW, {"last_write_announced_missing"}),
        (True, NEW, {"last_write_announced_missing"}),
        (False, OLD, {"last_write_never_arrived"}),
        (True, OLD, {"last_write_never_arrived", "last_write_not_shown"}),
    ],
)
def test_last_status_that_is_announced_as_missing_must_arrive(
    builder, is_withdrawn, arrived_status, expected
):
    builder.add_fault("stop", 700, "owner")
    builder.stream_view(705, OLD)
    builder.stream_view(710, None, state="gone", last_known=OLD, is_last_write_missing=True)
    fields = {"last_known": arrived_status, "is_last_write_missing": not is_withdrawn}
    builder.stream_view(720, None, state="gone", **fields)
    assert {finding.kind for finding in check_last_writes(RecordIndex(builder.events))} == expected


@pytest.mark.parametrize(("status", "expected"), [(NEW, set()), (OLD, {"last_write_not_shown"})])
def test_last_status_precedes_the_shutdown_notice(builder, status, expected):
    builder.add_fault("stop", 700, "owner")
    builder.stream_view(705, status)
    builder.stream_view(710, None, state="gone")
    builder.add_fault("start", 2000, "owner")
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("names", "partition_s", "heal_s", "last_heard_s", "is_reported"),
    [
        (["reader"], 405, 715, 900, False),
        (["reader"], 405, 715, 899, True),
        (["reader"], 415, 715, 900, True),
        (["reader"], 405, 708, 900, True),
        (["reader", "owner"], 405, 715, 900, True),
    ],
)
def test_only_a_timeout_across_a_partition_may_lack_the_last_status(
    builder, names, partition_s, heal_s, last_heard_s, is_reported
):
    builder.add_fault("partition", partition_s, *names)
    builder.add_fault("stop", 700, "owner")
    builder.stream_view(710, None, state="gone", last_heard_s=last_heard_s)
    builder.add_fault("heal", heal_s, *names)
    kinds = [finding.kind for finding in check_last_writes(RecordIndex(builder.events))]
    assert kinds == ["last_write_not_shown"] * is_reported


def test_readers_restart_does_not_excuse_reordering(builder):
    first = builder.send_message(690)
    builder.deliver_message(711, builder.send_message(710))
    builder.restart_node("reader", 720)
    builder.deliver_message(730, first, is_late=True)
    assert builder.get_kinds() == {"message_reordered"}


@pytest.mark.parametrize(
    ("is_key_stored", "disk_action", "is_reported"),
    [(False, None, False), (True, None, True), (True, "wipe", False)],
)
def test_refusal_is_allowed_only_for_an_unknown_walk_in(
    builder, is_key_stored, disk_action, is_reported
):
    builder.events[0].walk_in_names = ("reader",)
    if is_key_stored:
        builder.deliver_message(691, builder.send_message(690))
    builder.restart_node("owner", 700, disk_action)
    builder.refuse_message(710)
    assert builder.get_kinds() == ({"send_refused_early"} if is_reported else set())


@pytest.mark.parametrize(
    ("recipient", "fields", "expected"),
    [
        ("reader", {"text": "altered"}, "message_not_sent"),
        ("reader", {"sender": "other"}, "message_not_sent"),
        ("reader", {"ordinal": 2}, "inbox_cursor_skipped"),
        ("other", {}, "message_misdelivered"),
    ],
)
def test_doctored_inbox_entry_is_reported(builder, recipient, fields, expected):
    builder.deliver_message(701, builder.send_message(700, recipient=recipient), **fields)
    assert builder.get_kinds() - UNDELIVERED == {expected}


def test_cursor_that_does_not_increase_is_reported(builder):
    for time_s in (700, 702):
        builder.deliver_message(time_s + 1, builder.send_message(time_s), cursor=5)
    assert "inbox_cursor_skipped" in builder.get_kinds()


@pytest.mark.parametrize(("send_count", "expected"), [(128, {"gap_within_ring"}), (129, set())])
def test_gap_is_allowed_only_beyond_the_ring(builder, send_count, expected):
    sends = [builder.send_message(700 + index) for index in range(send_count)]
    builder.deliver_gap(900, 1, 1)
    for send in sends[1:]:
        builder.deliver_message(900, send)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("send_count", "expected"),
    [(127, {"send_refused_early"}), (128, set()), (129, {"pending_message_evicted"})],
)
def test_ring_holds_128_pending_messages(builder, send_count, expected):
    for index in range(send_count):
        builder.deliver_message(900, builder.send_message(700 + index, "pending"))
    builder.refuse_message(850)
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("action", "time_s", "status", "fields", "expected"),
    [
        ("kill", 1600, NEW, {"last_heard_s": 900}, set()),
        ("kill", 1640, None, {"state": "gone"}, set()),
        ("kill", 1640, NEW, {}, {"late_gone"}),
        ("kill", 1640, NEW, {"state": "gone"}, {"unreadable_cell_shown"}),
        ("kill", 800, NEW, {"last_heard_s": 50}, {"last_heard_understated"}),
        ("stop", 830, NEW, {}, {"late_shutdown_notice"}),
        ("kill_channel", 1640, None, {"state": "gone"}, {"false_gone"}),
    ],
)
def test_gone_reports(builder, action, time_s, status, fields, expected):
    builder.add_fault(action, 700, "owner")
    builder.poll_node(time_s, status, **fields)
    builder.add_fault("start", 2000, "owner")
    assert builder.get_kinds() == expected


@pytest.mark.parametrize(
    ("time_s", "expected"), [(465, set()), (475, {"stale_copy"}), (2630, {"late_convergence"})]
)
def test_old_copy_misses_the_timing_promises(builder, time_s, expected):
    builder.poll_node(time_s, OLD)
    assert builder.get_kinds() == expected


def test_exit_status_is_1_only_for_a_safety_violation(tmp_path):
    late, regressed = RecordBuilder(), RecordBuilder()
    late.poll_node(475, OLD)
    regressed.poll_node(420, NEW)
    regressed.poll_node(430, OLD)
    path = tmp_path / "findings.txt"
    assert report_record(late.build_index(), path) == 0
    assert report_record(regressed.build_index(), path) == 1
    assert "older_version_shown at reader, 430 s" in path.read_text()


@pytest.mark.parametrize(
    ("action", "time_s", "status", "fields"),
    [("kill_channel", 1640, None, {"state": "gone"}), ("stop", 830, NEW, {})],
    ids=["false", "late"],
)
def test_exit_status_is_1_for_a_wrong_gone_report(
    builder, tmp_path, action, time_s, status, fields
):
    builder.add_fault(action, 700, "owner")
    builder.poll_node(time_s, status, **fields)
    builder.add_fault("start", 2000, "owner")
    assert report_record(builder.build_index(), tmp_path / "findings.txt") == 1


def test_wiped_reader_must_not_skip_a_message_of_its_earlier_disk(builder):
    builder.deliver_message(691, builder.send_message(690))
    builder.inbox.clear()
    builder.restart_node("reader", 700, "wipe")
    builder.deliver_message(711, builder.send_message(710))
    assert builder.get_kinds() == {"silent_loss"}


@pytest.mark.parametrize(
    ("recovered_s", "expected"), [(705, "message_reordered"), (715, "reordered_across_disk_loss")]
)
def test_sender_that_has_its_status_back_knows_of_the_fork(builder, recovered_s, expected):
    first = builder.send_message(690)
    builder.lost_sends += builder.sends
    builder.restart_node("owner", 700, "wipe")
    builder.poll_node(recovered_s, NEW, "owner")
    builder.deliver_message(711, builder.send_message(710))
    builder.deliver_reset(712)
    builder.deliver_message(712, first, is_order_unknown=True)
    assert builder.get_kinds() == {expected}


@pytest.mark.parametrize(
    ("arrived_s", "expected"),
    [(1310, "last_write_announced_missing"), (1311, "last_write_overdue")],
)
def test_last_status_that_is_announced_as_missing_has_a_deadline(builder, arrived_s, expected):
    builder.add_fault("stop", 700, "owner")
    builder.stream_view(710, None, state="gone", last_known=OLD, is_last_write_missing=True)
    builder.stream_view(arrived_s, None, state="gone", last_known=NEW)
    assert [each.kind for each in check_last_writes(RecordIndex(builder.events))] == [expected]


@pytest.mark.parametrize(("state", "expected_status"), [("acknowledged", 1), ("pending", 0)])
def test_attached_audit_fails_without_an_acknowledged_last_message(
    builder, tmp_path, state, expected_status
):
    builder.events[0].is_attached = True
    builder.send_message(690, state)
    for event in builder.events:
        if isinstance(event, record.Connect):
            event.is_final = True
    assert report_record(builder.build_index(), tmp_path / "findings.txt") == expected_status
