"""Each defect of a latest-value cell is reported, and the nearest legal history is not."""

import pytest

from cellmesh.analysis.history.schema import EMERGENCY, POSITION, STATUS, TELEMETRY
from cellmesh.protocol.values import pack_position
from cellmesh.scenario.geometry import METRES_PER_DEGREE
from tests.support.history_builder import UNSET_CLOCK_STEP_S


def count_violations(history):
    return history.check().summary["safety_violation_counts"]


def test_legal_history_breaks_no_promise(history):
    first = history.write(0, 10, "first")
    history.show(1, 11, first)
    history.record(0, 12, "cell_acknowledgement", first)
    history.restart(0, 20)
    republished = history.republish(first, 21)
    history.restart(1, 25)
    history.record(1, 26, "held_copies", [first])
    history.show(1, 30, first, republished, history.write(0, 22, "second"))
    result = history.check()
    assert (result.violations, result.exit_status) == ([], 0)


@pytest.mark.parametrize("interruption", [None, "crash", "wipe", "gone"])
def test_version_regression_is_reported_with_names_and_ids(history, interruption):
    older, newer = history.write(0, 10, "older"), history.write(0, 11, "newer")
    history.show(1, 12, newer)
    if interruption == "gone":
        history.record(1, 13, "owner_gone", 0)
    elif interruption:
        history.restart(1, 13, "wipe" if interruption == "wipe" else None)
    history.show(1, 20, older)
    result = history.check()
    (violation,) = result.violations
    assert violation[:4] == (20_000_000, "version_regression", "node-1", "node-0")
    assert f"sequence={older[4]}) after" in violation.detail
    assert result.exit_status == 1


def test_regression_within_one_batch_is_reported(history):
    older, newer = history.write(0, 10, "older"), history.write(0, 11, "newer")
    history.show(1, 12, newer, older)
    assert count_violations(history) == {"version_regression": 1}


def test_sessions_order_by_start_and_not_by_epoch(history):
    history.restart(0, 5, epoch=7)
    older = history.write(0, 10, "older")
    history.restart(0, 20, "wipe", epoch=1)
    history.show(1, 40, history.write(0, 30, "newer"), older)
    assert count_violations(history) == {"old_session_preferred": 1}


def test_second_session_of_one_boot_is_the_later_one(history):
    older = history.write(0, 10, "value")
    history.start_session(0, 20)
    history.show(1, 40, history.store(0, 20, "value"), older)
    assert count_violations(history) == {"old_session_preferred": 1}


@pytest.mark.parametrize("interruption", [None, "crash", "wipe"])
def test_shown_epoch_must_not_decrease_on_one_disk(history, interruption):
    history.restart(0, 5, epoch=7)
    history.show(1, 11, history.write(0, 10, "older"))
    history.restart(0, 20, "wipe", epoch=1)
    if interruption:
        history.restart(1, 20, "wipe" if interruption == "wipe" else None)
    history.show(1, 40, history.write(0, 30, "newer"))
    assert count_violations(history) == ({} if interruption == "wipe" else {"epoch_decreased": 1})


def test_owner_must_raise_its_epoch_on_the_same_disk(history):
    history.restart(0, 5, epoch=1)
    assert count_violations(history) == {"epoch_not_raised": 1}


@pytest.mark.parametrize(
    ("kind", "interruption", "expected_kind"),
    [
        (STATUS, None, "later_write_displaced"),
        (STATUS, "crash", "later_write_displaced"),
        (STATUS, "wipe", "unordered_after_disk_loss"),
        (TELEMETRY, None, "later_write_displaced"),
        (TELEMETRY, "crash", "later_write_displaced"),
        (TELEMETRY, "wipe", "unordered_after_disk_loss"),
    ],
)
def test_republished_value_must_not_displace_a_later_write(
    history, kind, interruption, expected_kind
):
    older_value, newer_value = ("older", "newer") if kind == STATUS else (1, 2)
    older = history.write(0, 10, older_value, kind)
    history.apply(0, 11, "snapshot")
    history.show(1, 13, history.write(0, 12, newer_value, kind))
    history.restart(0, 20, "restore")
    republished = history.republish(older, 21)
    history.restart(0, 25)
    if interruption:
        history.restart(1, 20, "wipe" if interruption == "wipe" else None)
    history.show(1, 30, history.republish(republished, 26))
    summary = history.check().summary
    is_violation = expected_kind == "later_write_displaced"
    assert summary["safety_violation_counts"] == ({expected_kind: 1} if is_violation else {})
    assert summary["unordered_after_disk_loss_count"] == (not is_violation)


@pytest.mark.parametrize("is_restored_first", [True, False])
def test_owner_whose_disk_held_the_later_write_has_no_exemption(history, is_restored_first):
    older = history.write(0, 10, "older")
    history.show(1, 13, history.write(0, 12, "newer"))
    history.apply(0, 14, "snapshot")
    history.restart(0, 20, "restore" if is_restored_first else None)
    republished = history.republish(older, 21)
    history.restart(0, 25, None if is_restored_first else "wipe")
    history.restart(1, 20, "wipe")
    history.show(1, 30, republished)
    assert count_violations(history) == {"later_write_displaced": 2}  # At both nodes.


@pytest.mark.parametrize(
    ("clock_step_s", "case", "is_exempt"),
    [
        (0, None, False),
        (-18, None, False),
        (-21, None, True),
        (-21, "same boot", False),
        (-21, "raised epoch", False),
        (-21, "inherited", False),
        (0, "present disk has the older write", False),
        (UNSET_CLOCK_STEP_S, None, False),
        (UNSET_CLOCK_STEP_S, "present disk has the older write", True),
    ],
)
def test_older_write_wins_across_a_lost_disk_only_by_the_rule(
    history, clock_step_s, case, is_exempt
):
    history.restart(0, 5, epoch=7)
    older = history.write(0, 10, "older")
    history.apply(0, 11, "snapshot")
    history.restart(0, 20, "restore" if case == "inherited" else "wipe", 1, clock_step_s)
    if case == "raised epoch":
        history.start_session(0, 25, epoch=8)
    newer = history.write(0, 30, "newer")
    history.show(1, 31, newer)
    history.record(0, 32, "cell_acknowledgement", newer)
    if case != "same boot":
        history.restart(0, 40, "restore" if case == "present disk has the older write" else None)
    history.start_session(0, 50, epoch=10)
    history.show(1, 60, history.republish(older, 50))
    summary = history.check().summary
    kinds = ["later_write_displaced"]
    if case != "present disk has the older write":
        kinds.append("acknowledged_write_lost")
    assert summary["safety_violation_counts"] == ({} if is_exempt else dict.fromkeys(kinds, 1))
    assert summary["unordered_after_disk_loss_count"] == (len(kinds) if is_exempt else 0)


@pytest.mark.parametrize(
    ("field_index", "value"),
    [(0, 2), (0, 900), (1, 9), (2, 5), (3, 5), (4, 99), (5, 78), (5, -1), (5, 2**64), (3, -1)],
)
def test_copy_that_differs_in_any_field_is_unstored(history, field_index, value):
    copy = list(history.write(0, 10, 77, TELEMETRY))
    copy[field_index] = value
    history.show(1, 11, tuple(copy))
    assert count_violations(history) == {"unstored_value": 1}


def test_copy_shown_before_it_is_stored_is_unstored(history):
    history.show(1, 9.999, history.write(0, 10, "early"))
    assert count_violations(history) == {"unstored_value": 1}


def test_version_that_names_two_values_is_reported(history):
    other = (*history.write(0, 10, "first")[:5], "second")
    history.record(0, 11, "cell_store", other, None)
    history.record(0, 11, "cell_write", "second", other)
    assert count_violations(history) == {"version_reused": 1}


def test_owner_that_stores_a_lower_sequence_is_reported(history):
    history.write(0, 20, "numbered first")
    history.write(0, 10, "numbered second")
    assert count_violations(history)["version_regression"] == 1


def test_stored_value_that_no_client_wrote_is_reported(history):
    history.write(0, 10, "written")
    history.store(0, 11, "invented")
    assert count_violations(history) == {"unwritten_value": 1}


def test_republished_value_must_equal_its_origin(history):
    history.store(0, 11, "invented", origin=history.write(0, 10, "written"))
    assert count_violations(history) == {"unwritten_value": 1}


@pytest.mark.parametrize("defect", ["other value", "superseded", "never stored"])
def test_write_must_return_the_stored_value(history, defect):
    copy = history.write(0, 10, "first")
    if defect == "superseded":
        history.write(0, 11, "second")
    elif defect == "never stored":
        copy = (0, STATUS, *copy[2:4], 99, "first")
    history.record(0, 12, "cell_write", "other" if defect == "other value" else "first", copy)
    assert count_violations(history) == {"write_not_stored": 1}


@pytest.mark.parametrize(
    ("offset_m", "expected"), [(19.9, {}), (20.1, {"position_out_of_tolerance": 1})]
)
def test_kept_position_must_be_within_tolerance_of_the_fix(history, offset_m, expected):
    copy = history.write(0, 10, pack_position(40, -120), POSITION)
    fix = pack_position(40 + offset_m / METRES_PER_DEGREE, -120)
    history.record(0, 40, "cell_write", fix, copy)
    assert count_violations(history) == expected


def test_acknowledgement_needs_a_synced_owner_copy(history):
    copy = history.write(0, 10, "volatile", is_synced=False)
    history.show(1, 11, copy)
    history.record(0, 12, "cell_acknowledgement", copy)
    assert count_violations(history) == {"ack_without_owner_copy": 1}


@pytest.mark.parametrize(
    ("holder", "held_s", "expected_count"), [(1, 11, 0), (1, 13, 1), (0, 11, 1)]
)
def test_acknowledgement_needs_an_earlier_second_holder(history, holder, held_s, expected_count):
    copy = history.write(0, 10, "value")
    history.record(holder, held_s, "held_copies", [copy])
    history.record(0, 12, "cell_acknowledgement", copy)
    assert count_violations(history).get("ack_without_second_holder", 0) == expected_count


@pytest.mark.parametrize("defect", ["evicted", "older republished", None])
def test_acknowledged_version_must_survive_unless_the_disk_is_lost(history, defect):
    older, copy = history.write(0, 9, "older"), history.write(0, 10, "value")
    history.show(1, 11, copy)
    history.record(0, 12, "cell_acknowledgement", copy)
    if defect == "evicted":
        history.record(0, 13, "sync", f"cell/{STATUS}", copy, True)
    history.restart(0, 20, None if defect else "wipe")
    if defect == "older republished":
        history.republish(older, 21)
    assert count_violations(history) == ({"acknowledged_write_lost": 1} if defect else {})


def test_purpose_sizes_must_sum_to_the_frame_size(history):
    history.add_frame(10, 0, [1], purposes={"messages": 5, "overhead": 5})
    assert count_violations(history) == {"purpose_sizes_mismatch": 1}


@pytest.mark.parametrize("has_restarted", [False, True])
def test_owner_must_not_replace_an_unacknowledged_write_by_an_earlier_one(history, has_restarted):
    earlier = history.write(0, 10, "all clear")
    history.write(0, 20, "need help")
    if has_restarted:
        history.restart(0, 25)
    history.republish(earlier, 30)
    assert history.list_broken_promises() == {"versions": ["later_write_displaced"]}


@pytest.mark.parametrize(
    ("earlier_value", "later_value", "clock_step_s", "is_allowed"),
    [
        ("", "!trapped", -21, False),
        ("-1 trapped", "+2 trapped", -21, False),
        ("+1 trapped", "+2 hurt", -21, True),
        ("+1 trapped", "+2 hurt", 0, False),
        ("+1 trapped", "-2 hurt", 0, True),
    ],
)
def test_order_across_a_lost_disk_never_ends_an_emergency(
    history, earlier_value, later_value, clock_step_s, is_allowed
):
    """With `clock_step_s` of -21, the earlier write has the later wall-clock time."""
    earlier = history.write(0, 10, earlier_value, EMERGENCY)
    history.restart(0, 20, "wipe", 1, clock_step_s)
    history.write(0, 30, later_value, EMERGENCY)
    history.restart(0, 40)
    history.republish(earlier, 50)
    expected = {} if is_allowed else {"versions": ["later_write_displaced"]}
    assert history.list_broken_promises() == expected


@pytest.mark.parametrize(
    ("case", "is_lost"),
    [("loaded", False), ("memory", True), ("older", True), ("wipe", False), ("pending", False)],
)
def test_second_copy_must_survive_the_restart_of_its_holder(history, case, is_lost):
    older, copy = history.write(0, 9, "older"), history.write(0, 10, "value")
    history.show(1, 11, older, copy)
    if case != "pending":
        history.record(0, 12, "cell_acknowledgement", copy)
    history.restart(1, 20, "wipe" if case == "wipe" else None)
    if case in ("loaded", "older"):
        history.record(1, 21, "held_copies", [copy if case == "loaded" else older])
    expected = {"durability": ["held_copy_lost"]} if is_lost else {}
    assert history.list_broken_promises() == expected


@pytest.mark.parametrize("is_last_known", [False, True])
@pytest.mark.parametrize(
    ("age_s", "is_understated"), [(None, False), (999.94, False), (999.92, True), (0, True)]
)
def test_age_of_a_cell_counts_from_its_write(history, age_s, is_understated, is_last_known):
    copy = history.republish(history.write(0, 10, "value"), 900)
    age_us = None if age_s is None else round(age_s * 1e6)
    history.record(1, 1010, "cell_read", copy, age_us, is_last_known)
    expected = {"versions": ["cell_age_understated"]} if is_understated else {}
    assert history.list_broken_promises() == expected


@pytest.mark.parametrize(("value", "is_merged"), [("+1 trapped", True), ("+2 trapped", False)])
def test_each_call_for_help_is_a_write_of_its_own(history, value, is_merged):
    history.write(0, 10, "+1 trapped", EMERGENCY)
    history.write(0, 20, value, EMERGENCY)
    assert history.list_broken_promises() == ({"versions": ["call_merged"]} if is_merged else {})


@pytest.mark.parametrize(("node", "identified_s"), [(1, 11), (1, 13), (1, None), (2, 10)])
def test_call_of_a_walk_in_is_acknowledged_only_once_it_can_be_shown(history, node, identified_s):
    history.remove_from_roster(0)
    copy = history.write(0, 10, "+1 trapped", EMERGENCY)
    history.record(1, 11, "held_copies", [copy])
    if identified_s:
        history.record(node, identified_s, "identity", 0)
    history.record(0, 12, "cell_acknowledgement", copy)
    expected = {} if identified_s == 11 else {"durability": ["acknowledged_call_invisible"]}
    assert history.list_broken_promises() == expected


@pytest.mark.parametrize(
    ("case", "is_wrong"), [("current", True), ("last known", False), ("last write", False)]
)
def test_owner_must_not_read_an_adopted_guess_as_current(history, case, is_wrong):
    earlier = history.write(0, 10, "all clear")
    if case != "last write":
        history.write(0, 15, "need help")
    history.restart(0, 20, "wipe")
    history.store_copy(30, earlier, earlier)
    history.record(0, 200, "cell_read", earlier, None, case == "last known")
    expected = {"versions": ["guess_shown_as_current"]} if is_wrong else {}
    assert history.list_broken_promises() == expected
