"""Copies that stay outdated for 15 minutes. Node 0 is the owner, and 1 the reader under test."""

import pytest


def list_stuck_readers(history):
    return [each.node for each in history.check().stuck_copies]


@pytest.mark.parametrize(
    ("case", "expected"),
    [
        (None, ["node-1"]),
        ("shown again", ["node-1"]),
        ("in time", []),
        ("no reader has it", []),
        ("partitioned", []),
        ("lost by its owner", []),
    ],
)
def test_outdated_copy_is_stuck_while_another_reader_has_a_newer_one(history, case, expected):
    older, newer = history.write(0, 10, "older"), history.write(0, 50, "newer")
    history.show(1, 11, older)
    history.show(2, 11, older)
    history.show(2, 1001 if case == "no reader has it" else 100, newer)
    if case == "shown again":
        history.show(1, 500, older)
    if case == "partitioned":
        history.add_action(500, "partition", 1)
        history.add_action(501, "heal")
    if case == "lost by its owner":
        history.restart(0, 60, "wipe")
    history.show(1, 1000 if case == "in time" else 1001, newer)
    assert list_stuck_readers(history) == expected


def test_restarted_owner_that_stays_gone_everywhere_misses_the_staleness_promise(history):
    copy = history.write(0, 10, "value")
    history.apply(0, 100, "shutdown", "stop")
    for reader in (1, 2):
        history.show(reader, 11, copy)
        history.record(reader, 101, "owner_gone", 0)
    history.boot(0, 220)
    history.republish(copy, 220)
    result = history.check()
    assert (result.summary["stuck_copy_count"], result.exit_status) == (2, 1)
    assert result.summary["safety_violation_counts"] == {"gone_while_connected": 2}
    assert result.summary["promises"]["staleness"]["outcome"] == "missed"
    assert "stuck" in result.summary["promises"]["staleness"]["evidence"]
