"""False and late gone reports, on both sides of each limit. Node 0 is the owner, 1 the reader."""

from dataclasses import replace

import pytest


@pytest.fixture(autouse=True)
def show_owner(history):
    history.show(1, 2, history.write(0, 1, "here"))


def is_tested_pair(violation):
    """The other pairs make no gone reports, so theirs are missing."""
    return violation.kind != "late_gone" or (violation.node, violation.owner) == (
        "node-1",
        "node-0",
    )


def list_kinds(history):
    return [each.kind for each in history.check().violations if is_tested_pair(each)]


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


@pytest.mark.parametrize(
    ("frame_times_s", "withdrawn_s", "expected"),
    [
        ([969.9997], 970.01, []),
        ([969.9997], None, ["false_gone"]),
        ([969.9997], 970.1, ["false_gone"]),
        ([969.99], 970.01, ["false_gone"]),
        ([100, 969.9997], 970.01, ["false_gone"]),
        ([99.9999, 969.9997], 970.01, []),
    ],
)
def test_frame_that_waits_for_the_sync_of_a_report_is_accepted_after_it(
    history, frame_times_s, withdrawn_s, expected
):
    history.apply(0, 10, "pause")
    for time_s in frame_times_s:
        history.add_frame(time_s, 0, [1], [1])
    history.record(1, 970, "owner_gone", 0)
    if withdrawn_s is not None:
        history.record(1, withdrawn_s, "gone_withdrawal", 0)
    assert [kind for kind in list_kinds(history) if kind == "false_gone"] == expected


@pytest.mark.parametrize(("is_new_boot_shown", "expected"), [(False, []), (True, ["false_gone"])])
def test_shutdown_excuses_gone_until_the_next_boot_is_shown(history, is_new_boot_shown, expected):
    history.apply(0, 600, "shutdown", "stop")
    history.boot(0, 610)
    if is_new_boot_shown:
        history.show(1, 612, history.write(0, 611, "back"))
    history.record(1, 620, "owner_gone", 0)
    history.record(1, 700, "gone_withdrawal", 0)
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
    assert [each.kind for each in result.violations if is_tested_pair(each)] == expected
    assert result.summary["shown_through_carrier_count"] == 1


@pytest.mark.parametrize(
    ("gone_s", "case", "expected"),
    [
        (720, None, []),
        (721, None, ["late_gone"]),
        (721, "no node reports it", ["late_gone"]),
        (721, "no node reports it, and a frame is lost", []),
        (721, "no frame is sent", ["late_gone"]),
        (721, "the other report is a timeout", []),
        (721, "the holder leaves", []),
        (721, "not settled", []),
    ],
)
def test_shutdown_notice_must_arrive_within_120_s(history, gone_s, case, expected):
    history.apply(0, 600, "shutdown")
    history.apply(0, 605, "stop")
    if case != "no frame is sent":
        history.add_frame(601, 0, [2], [] if case == "the other report is a timeout" else [2])
    if case == "no node reports it, and a frame is lost":
        history.add_frame(602, 0, [])
    if not str(case).startswith("no "):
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
    assert [kind for kind in list_kinds(history) if kind != "gone_while_connected"] == expected


def silence_owner(history):
    history.add_frame(100, 0, [2])
    history.apply(0, 102, "crash")


@pytest.mark.parametrize(("gone_s", "is_late"), [(1130, False), (1131, True), (None, True)])
def test_restarted_reader_that_shows_nothing_must_still_report(history, gone_s, is_late):
    silence_owner(history)
    history.record(2, 1000, "owner_gone", 0)
    history.restart(1, 199)
    if gone_s:
        history.record(1, gone_s, "owner_gone", 0)
    result = history.check()
    assert [each[:3] for each in result.violations] == is_late * [
        (1_130_000_000, "late_gone", "node-1")
    ]
    assert (result.summary["late_gone_count"], result.exit_status) == (is_late, is_late)


@pytest.mark.parametrize(
    ("case", "expected"),
    [
        ("withdrawn", ["late_gone"]),
        ("withdrawn after a frame", []),
        ("forgotten at a restart", ["late_gone"]),
        ("restored at a restart", []),
    ],
)
def test_report_must_stand_while_the_owner_is_silent(history, case, expected):
    silence_owner(history)
    history.record(1, 1000, "owner_gone", 0)
    if case == "withdrawn after a frame":
        history.boot(0, 1490)
        history.add_frame(1499, 0, [1])
    if "withdrawn" in case:
        history.record(1, 1500, "gone_withdrawal", 0)
    else:
        history.restart(1, 1100)
    if case == "restored at a restart":
        history.record(1, 1101, "owner_gone", 0, True)
    assert list_kinds(history) == expected


@pytest.mark.parametrize(("on_roster", "expected_count"), [(True, 2), (False, 0)])
def test_member_that_was_never_heard_must_be_reported(history, on_roster, expected_count):
    *nodes, last = history.scenario.nodes
    history.scenario = replace(history.scenario, nodes=(*nodes, replace(last, on_roster=on_roster)))
    history.node_calls[2].clear()
    violations = history.check().violations
    assert [(each.kind, each.owner) for each in violations] == expected_count * [
        ("late_gone", "node-2")
    ]


@pytest.mark.parametrize(("gone_s", "expected"), [(720, []), (721, ["late_gone"])])
def test_shutdown_must_be_reported_by_a_reader_that_is_catching_up(history, gone_s, expected):
    history.restart(1, 100)
    history.apply(0, 600, "shutdown", "stop")
    history.add_frame(601, 0, [2])
    history.record(2, 601, "owner_gone", 0)
    history.record(1, gone_s, "owner_gone", 0)
    assert list_kinds(history) == expected


@pytest.mark.parametrize(("is_adopted", "expected"), [(True, []), (False, ["false_gone"])])
def test_version_that_a_wiped_owner_adopts_does_not_show_its_next_boot(
    history, is_adopted, expected
):
    history.has_opaque_versions = True
    last = history.write(0, 590, "leaving")
    history.apply(0, 600, "shutdown", "stop", "wipe")
    history.boot(0, 610)
    copy = history.store_copy(611, last, last) if is_adopted else history.write(0, 611, "back")
    history.show(1, 612, copy)
    history.record(1, 620, "owner_gone", 0)
    history.record(1, 700, "gone_withdrawal", 0)
    assert list_kinds(history) == expected


def test_shutdown_that_every_reader_ignores_breaks_the_promise(history):
    history.apply(0, 600, "shutdown")
    history.add_frame(601, 0, [1])
    history.apply(0, 605, "stop")
    history.add_action(602, "partition", 2)
    history.add_action(1300, "heal")
    history.record(1, 1300, "owner_gone", 0)
    assert history.list_broken_promises() == {"gone_and_convergence": ["late_gone"]}
    assert [each[:2] for each in history.check().violations if is_tested_pair(each)] == [
        (720_000_000, "late_gone")
    ]


@pytest.mark.parametrize(
    ("frame_s", "withdrawn_s", "is_false"),
    [
        (1200, 1200.01, False),
        (1200, 1201, True),
        (1179, 1201, False),  # A frame so soon after a boot may look like one of a shutdown.
        (None, 1479, False),
        (None, 1480, True),
        (1200, None, True),
    ],
)
def test_report_must_be_withdrawn_once_the_owner_is_back(history, frame_s, withdrawn_s, is_false):
    history.apply(0, 10, "crash")
    history.record(1, 910, "owner_gone", 0)
    history.boot(0, 1000)
    if frame_s:
        history.add_frame(frame_s - 60, 0, [1])
        history.add_frame(frame_s, 0, [1])
    if withdrawn_s:
        history.record(1, withdrawn_s, "gone_withdrawal", 0)
    summary = history.check().summary
    assert summary["safety_violation_counts"] == ({"gone_while_connected": 1} if is_false else {})
    evidence = summary["promises"]["gone_and_convergence"]["evidence"]
    assert ("gone while connected" in evidence) is is_false
