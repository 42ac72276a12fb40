"""Each check of the roster audit finds its deliberate defect."""

import pytest

from audit.roster_checks import (
    Reading,
    RosterRecord,
    Send,
    find_missing_results,
    find_wrong_answers,
)
from cellmesh.client.model import InboxMessage

OLD, NEW = (None, ("#all",), "member"), ("Ben", ("#crew",), "member")
SENDS = [
    Send("ana", "ben", "first", ["ben"]),
    Send("ana", "#crew", "second", ["ben"]),
    Send("ana", "#other", "third", []),
    Send("cho", "ben", "forged", [], is_forbidden=True),
]


def create_reading(entry, *texts):
    sends = [next(send for send in SENDS if send.text == text) for text in texts]
    inbox = [InboxMessage(0, 0, "", each.sender, 0, each.recipient, each.text) for each in sends]
    return Reading("ben", 0, {"ben": entry}, inbox)


def list_findings(earlier, final):
    record = RosterRecord({"ben": [OLD, NEW]}, SENDS, [earlier], [final])
    return [*find_wrong_answers(record), *find_missing_results(record)]


def test_correct_record_has_no_finding():
    assert list_findings(create_reading(OLD, "first"), create_reading(NEW, "first", "second")) == []


@pytest.mark.parametrize(
    ("final", "expected"),
    [
        (("Eve", ("#crew",), "member"), "never set"),
        (("Ben", ("#crew",), "revoked"), "never set"),
        (OLD, "goes back"),
        (OLD, "not ('Ben'"),
    ],
)
def test_wrong_entry_is_found(final, expected):
    findings = list_findings(create_reading(NEW), create_reading(final, "first", "second"))
    assert any(expected in finding for finding in findings)


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (("second", "first"), "after a later message"),
        (("second",), "lost inbox entries"),
        (("first",), "lacks 'second'"),
        (("first", "second", "second"), "2 times"),
        (("first", "second", "third"), "not sent to it"),
        (("first", "second", "forged"), "of the revoked cho"),
    ],
)
def test_wrong_inbox_is_found(texts, expected):
    findings = list_findings(create_reading(OLD, "first"), create_reading(NEW, *texts))
    assert any(expected in finding for finding in findings)
