"""Versions whose fields say nothing of their order, and that outlive their owner's boot.

Node 0 is the owner, and 1 the reader under test.
"""

import pytest

from cellmesh.analysis.history.schema import POSITION
from tests.support.history_builder import UNSET_CLOCK_STEP_S


@pytest.fixture(autouse=True)
def use_opaque_versions(history):
    history.has_opaque_versions = True


def list_kinds(history):
    """Return the kinds of all findings, the unavoidable ones included."""
    history.check()
    return [row["kind"] for row in history.read_details("violations")]


def adopt_version(history, time_s, copy):
    history.store_copy(time_s, copy, copy)


def show_everywhere(history, time_s, copy):
    for reader in (1, 2):
        history.show(reader, time_s, copy)


def test_version_of_an_earlier_boot_stays_current(history):
    copy = history.write(0, 10, "value")
    history.restart(0, 20)
    history.record(0, 30, "cell_write", "value", copy)
    show_everywhere(history, 40, copy)
    history.record(0, 41, "cell_acknowledgement", copy)
    summary = history.check().summary
    assert (summary["safety_violation_count"], summary["convergence_s"]) == (0, 0)
    assert summary["status_staleness_s"]["max"] == 0


@pytest.mark.parametrize("is_reversed", [False, True])
@pytest.mark.parametrize(
    ("interruption", "kind"),
    [
        (None, "version_regression"),
        ("crash", "old_session_preferred"),
        ("wipe", "old_session_preferred"),
    ],
)
def test_versions_order_by_true_write_time(history, interruption, kind, is_reversed):
    copies = [history.write(0, 10, "earlier")]
    if interruption:
        history.restart(0, 20, "wipe" if interruption == "wipe" else None, epoch=2)
    copies.append(history.write(0, 30, "later"))
    history.show(1, 40, *(copies[::-1] if is_reversed else copies))
    assert [each.kind for each in history.check().violations] == is_reversed * [kind]


@pytest.mark.parametrize(
    ("order", "expected"),
    [
        ("first restamped later", []),
        ("restamped first later", ["version_regression"]),
        ("first later restamped", ["version_regression"]),
    ],
)
def test_restamped_version_has_the_write_time_of_its_origin(history, order, expected):
    copies = {"first": history.write(0, 10, "value")}
    copies["restamped"] = history.republish(copies["first"], 20)
    copies["later"] = history.write(0, 30, "later")
    history.show(1, 40, *(copies[name] for name in order.split()))
    assert [each.kind for each in history.check().violations] == expected


@pytest.mark.parametrize("is_reversed", [False, True])
def test_version_restamped_from_a_restored_disk_precedes_the_lost_write(history, is_reversed):
    earlier = history.write(0, 10, "earlier")
    history.apply(0, 11, "snapshot")
    later = history.write(0, 12, "later")
    history.restart(0, 20, "restore")
    copies = [history.republish(earlier, 30), later]
    history.show(1, 40, *(copies[::-1] if is_reversed else copies))
    violations = history.check().violations
    assert [each.kind for each in violations] == is_reversed * ["later_write_displaced"]


def test_restored_and_adopted_versions_are_current_again(history):
    earlier = history.write(0, 10, "earlier")
    history.apply(0, 11, "snapshot")
    later = history.write(0, 12, "later")
    history.show(1, 11, earlier)
    history.show(2, 13, later)
    history.restart(0, 20, "restore")
    history.record(0, 25, "cell_write", "earlier", earlier)
    history.record(0, 26, "cell_acknowledgement", earlier)
    history.show(1, 29, later)
    adopt_version(history, 30, later)
    history.record(0, 31, "cell_write", "later", later)
    history.record(0, 32, "cell_acknowledgement", later)
    summary = history.check().summary
    assert history.read_details("violations") == []
    assert (summary["convergence_s"], summary["status_staleness_s"]["max"]) == (0, 0)


def test_restored_version_is_expected_at_the_readers(history):
    earlier = history.write(0, 10, "earlier")
    history.apply(0, 11, "snapshot")
    history.write(0, 12, "lost")
    history.restart(0, 20, "restore")
    history.show(1, 11, earlier)
    history.show(2, 2050, earlier)
    assert history.check().summary["convergence_s"] == 50


def test_write_must_not_return_a_version_that_the_restored_disk_lacks(history):
    history.write(0, 10, "earlier")
    history.apply(0, 11, "snapshot")
    later = history.write(0, 12, "later")
    history.restart(0, 20, "restore")
    history.record(0, 25, "cell_write", "later", later)
    assert [each.kind for each in history.check().violations] == ["write_not_stored"]


def test_adopted_version_must_have_been_written(history):
    adopt_version(history, 30, (0, POSITION, 1, 1, 1, 77))
    assert [each.kind for each in history.check().violations] == ["unwritten_value"]


@pytest.mark.parametrize(
    ("is_adopted", "reader_action", "expected_kind"),
    [
        (True, "wipe", "unordered_after_disk_loss"),
        (True, None, "later_write_displaced"),
        (False, "wipe", "version_regression"),
    ],
)
def test_earlier_write_returns_only_if_both_ends_lost_the_later(
    history, is_adopted, reader_action, expected_kind
):
    earlier, later = history.write(0, 10, "earlier"), history.write(0, 12, "later")
    history.show(1, 13, later)
    history.restart(0, 20, "wipe")
    history.restart(1, 20, reader_action)
    if is_adopted:
        adopt_version(history, 30, earlier)
    show_everywhere(history, 40, earlier)
    assert list_kinds(history)[0] == expected_kind


@pytest.mark.parametrize(
    ("clock_step_s", "case", "expected_kind"),
    [
        (-21, None, "unordered_after_disk_loss"),
        (-18, None, "old_session_preferred"),
        (-21, "heard before the write", "version_regression"),
        (-21, "adopted over a write of this boot", "later_write_displaced"),
        (UNSET_CLOCK_STEP_S, None, "old_session_preferred"),
        (UNSET_CLOCK_STEP_S, "restored", "unordered_after_disk_loss"),
        (UNSET_CLOCK_STEP_S, "wiped again", "old_session_preferred"),
        (0, "restored", "later_write_displaced"),
    ],
)
def test_earlier_write_wins_across_a_lost_disk_only_by_the_rule(
    history, clock_step_s, case, expected_kind
):
    earlier = history.write(0, 10, "earlier")
    history.apply(0, 11, "snapshot")
    history.restart(0, 20, "wipe", 1, clock_step_s)
    if case == "heard before the write":
        adopt_version(history, 25, earlier)
    history.show(1, 31, history.write(0, 30, "later"))
    if case == "adopted over a write of this boot":
        adopt_version(history, 40, earlier)
    elif case in ("restored", "wiped again"):
        history.restart(0, 40, "restore" if case == "restored" else "wipe")
    history.show(1, 60, earlier)
    node_count = 2 if case == "adopted over a write of this boot" else 1  # The owner too.
    kinds = [kind for kind in list_kinds(history) if kind != "stuck_copy"]
    assert kinds == [expected_kind] * node_count


@pytest.mark.parametrize(
    ("disk_action", "order", "expected"),
    [
        ("wipe", "equal other equal", []),
        ("wipe", "equal other equal other", ["old_session_preferred"]),
        (None, "equal other equal", ["version_reused"]),
    ],
)
def test_equal_version_may_be_written_again_after_a_lost_disk(
    history, disk_action, order, expected
):
    copies = {"equal": history.write(0, 10, "equal"), "other": history.write(0, 12, "other")}
    history.restart(0, 20, disk_action)
    history.store_copy(30, copies["equal"])
    history.record(0, 30, "cell_write", "equal", copies["equal"])
    history.show(1, 40, *(copies[name] for name in order.split()))
    history.show(2, 11, copies["equal"])
    result = history.check()
    assert [each.kind for each in result.violations] == expected
    assert all(lag.reader != "node-2" for lag in result.lags)


def test_copy_is_stuck_behind_a_version_of_an_earlier_boot(history):
    history.show(1, 11, history.write(0, 10, "earlier"))
    history.show(2, 13, history.write(0, 12, "later"))
    history.restart(0, 20)
    assert [each.node for each in history.check().stuck_copies] == ["node-1"]


@pytest.mark.parametrize(
    ("disk_action", "next_number", "expected"),
    [(None, 2, {}), ("wipe", 2, {}), ("wipe", 1, {"loss_without_gap_notice": 1})],
)
def test_gap_notice_from_number_0_covers_the_numbers_that_a_session_continues(
    history, disk_action, next_number, expected
):
    first = history.send(0, 10, "node-1", number=1)
    history.hold(2, 11, first)
    history.acknowledge(12, first)
    history.restart(0, 20, disk_action)
    later = history.send(0, 25, "node-1", number=next_number)
    history.add_action(26, "partition", 1)
    history.notice_gap(1, 30, (*later[:2], 0), (*later[:2], next_number - 1))
    history.deliver(1, 30, later)
    history.add_action(40, "heal")
    assert history.check().summary["safety_violation_counts"] == expected


@pytest.mark.parametrize("disk_action", ["wipe", "restore"])
def test_version_that_names_an_earlier_session_never_follows(history, disk_action):
    """An opaque version may: it wins by the wall clock, or is the later write."""
    history.has_opaque_versions = False
    restored = history.write(0, 10, "restored")
    history.apply(0, 11, "snapshot")
    lost = history.write(0, 12, "lost")
    history.restart(0, 20, disk_action, 1, -21)
    is_wiped = disk_action == "wipe"
    history.show(
        1, 31, history.write(0, 30, "new") if is_wiped else history.republish(restored, 30)
    )
    history.show(1, 60, lost)
    assert [each.kind for each in history.check().violations] == ["old_session_preferred"]
