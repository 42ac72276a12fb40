"""The wording of inbox entries."""

import pytest

from cellmesh.cli.client_text import format_change
from cellmesh.client.model import InboxGap, InboxMessage
from cellmesh.gateways.presentation import describe_gap


@pytest.mark.parametrize(("delay_s", "expected"), [(4.2, "5 s"), (149, "3 min"), (180, "3 min")])
def test_printed_delay_is_an_upper_bound(delay_s, expected):
    message = InboxMessage(1, 1e9, "1-00000007-1", "ana", 1, "#all", "hi", 1e9 - delay_s, delay_s)
    assert f"delay {expected}]" in format_change(message)


@pytest.mark.parametrize("format_gap", [format_change, describe_gap])
def test_gap_from_number_0_mentions_earlier_sessions(format_gap):
    assert "1 to 9 and possibly some from before" in format_gap(InboxGap(1, 1e9, "ana", 1, 7, 0, 9))
    text = format_gap(InboxGap(1, 1e9, "ana", 1, 7, 1, 9))
    assert "1 to 9" in text and "possibly" not in text
