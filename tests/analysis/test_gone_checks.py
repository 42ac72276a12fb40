"""False and late gone reports, on both sides of each limit. Node 0 is the owner, 1 the reader."""

import pytest


@pytest.fixture(autouse=True)
def show_owner(history):
    history.show(1, 2, history.write(0, 1, "here"))


def list_kinds(history):
    return [violation.kind for violation in history.check().violations]


@pytest.mark.parametrize(
    ("crash_s", "gone_s", "expected"),
    [(480, 870, ["false_gone"]), (480, 871, []), (479, 600, []), (600, 990, ["false_gone"])],
)
def test_gone_after_8_connected_minutes_is_false(history, crash_s, gone_s, expected):
    history.apply(0, crash_s, "crash")
    history.record(1, gone_s, "owner_gone", 0)
    assert list_kinds(history) == expected


@pytest.mark.parametrize(
    ("accepting", "gone_s", "expected"), [([1], 970, ["false_gone"]), ([1], 971, []), ([], 970, [])]
)
def test_gone_after_an_accepted_frame_is_false(history, accepting, gone_s, expected):
    history.add_frame(100, 0, [1], accepting)
    history.apply(0, 101, "crash")
    history.record(1, gone_s, "owner_gone", 0)
    assert list_kinds(history) == expected


@pytest.mark.parametrize(("is_new_boot_shown", "expected"), [(False, []), (True, ["false_gone"])])
def test_shutdown_excuses_gone_until_the_next_boot_is_shown(history, is_new_boot_shown, expected):
    history.apply(0, 600, "shutdown", "stop")
    history.boot(0, 610)
    if is_new_boot_shown:
        history.show(1, 612, history.write(0, 611, "back"))
    history.record(1, 620, "owner_gone", 0)
    assert list_kinds(history) == expected


@pytest.mark.parametrize(("gone_s", "expected"), [(1030, []), (1031, ["late_gone"])])
def test_unheard_owner_must_be_gone_after_15_and_a_half_minutes(history, gone_s, expected):
    history.add_frame(100, 0, [2])
    history.add_frame(101, 0, [])
    history.apply(0, 102, "crash")
    history.record(1, gone_s, "owner_gone", 0)
    assert list_kinds(history) == expected


def test_owner_that_reappears_without_evidence_is_late(history):
    history.add_frame(100, 0, [2])
    copy = history.write(0, 101, "last")
    history.apply(0, 102, "crash")
    history.record(1, 1000, "owner_gone", 0)
    history.show(1, 1500, copy)
    assert list_kinds(history) == ["late_gone"]


@pytest.mark.parametrize(("gone_s", "expected"), [(1500.01, []), (1501, ["late_gone"])])
def test_paused_reader_is_judged_from_its_resume(history, gone_s, expected):
    history.add_frame(100, 0, [2])
    history.apply(0, 102, "crash")
    history.apply(1, 200, "pause")
    history.apply(1, 1500, "resume")
    history.record(1, gone_s, "owner_gone", 0)
    assert list_kinds(history) == expected


@pytest.mark.parametrize(("heal_s", "expected"), [(1030, []), (1031, ["late_gone"])])
def test_partitioned_owner_must_be_gone_although_others_hear_it(history, heal_s, expected):
    history.add_heartbeats(0, [2], 100, 2300)
    history.add_action(100, "partition", 1)
    history.add_action(heal_s, "heal")
    assert list_kinds(history) == expected


@pytest.mark.parametrize(("gone_s", "expected"), [(1430, []), (1431, ["late_gone"])])
def test_evidence_carried_between_partitions_lasts_15_and_a_half_minutes(history, gone_s, expected):
    history.add_action(100, "partition", 1)
    history.add_action(500, "partition", 0)
    history.add_action(600, "heal", 1)
    history.record(1, gone_s, "owner_gone", 0)
    result = history.check()
    assert [violation.kind for violation in result.violations] == expected
    assert result.summary["shown_through_carrier_count"] == 1


@pytest.mark.parametrize(
    ("gone_s", "case", "expected"),
    [
        (720, None, []),
        (721, None, ["late_gone"]),
        (721, "no node has the notice", []),
        (721, "the other report is a timeout", []),
        (721, "the holder leaves", []),
        (721, "not settled", []),
    ],
)
def test_shutdown_notice_must_arrive_within_120_s(history, gone_s, case, expected):
    history.apply(0, 600, "shutdown")
    history.apply(0, 605, "stop")
    history.add_frame(601, 0, [2], [] if case == "the other report is a timeout" else [2])
    if case != "no node has the notice":
        history.record(2, 601, "owner_gone", 0)
    if case == "the holder leaves":
        history.add_action(700, "partition", 2)
    if case == "not settled":
        history.add_action(500, "partition", 1)
        history.add_action(501, "heal", 1)
    history.record(1, gone_s, "owner_gone", 0)
    assert list_kinds(history) == expected


def test_gone_from_catching_up_is_false_while_connected(history):
    history.record(2, 900, "owner_gone", 0)
    assert list_kinds(history) == ["false_gone"]


@pytest.mark.parametrize(
    ("case", "snapshot_s", "disk_action", "expected"),
    [
        ("reported", 50, None, []),
        ("never reported", 50, None, ["false_gone"]),
        ("shown since", 50, None, ["false_gone"]),
        ("reported", 150, "wipe", ["false_gone"]),
        ("reported", 50, "restore", ["false_gone"]),
        ("shown since", 150, "restore", []),
        ("shown since", 250, "restore", ["false_gone"]),
    ],
)
def test_restored_report_must_be_on_the_readers_disk(
    history, case, snapshot_s, disk_action, expected
):
    if case != "never reported":
        history.record(1, 100, "owner_gone", 0)
    if case == "shown since":
        history.show(1, 200, history.write(0, 199, "back"))
    history.apply(1, snapshot_s, "snapshot")
    history.restart(1, 600, disk_action)
    history.record(1, 601, "owner_gone", 0, True)
    assert list_kinds(history) == expected
