"""A message whose order is unknown is not presented as late."""

import pytest

from cellmesh.cli.client_text import format_change
from cellmesh.gateways.presentation import describe_delay
from cellmesh.live.views import convert_inbox_entry
from cellmesh.protocol.effects import MessageDelivered
from cellmesh.protocol.values import MessageId
from cellmesh.storage.store import InboxEntry


@pytest.mark.parametrize(
    ("is_late", "label"), [(True, "late"), (False, "order unknown"), (True, "order unknown")]
)
def test_label_says_whether_lateness_is_proven(is_late, label):
    """The last case is an entry that `7be78c5` has stored."""
    is_order_unknown = label == "order unknown"
    event = MessageDelivered(
        MessageId(0, 1, 1), "ana", "#all", "go", None, is_late, is_order_unknown
    )
    message = convert_inbox_entry(InboxEntry(1, 0, event, 1))
    assert message.is_late == (label == "late")
    assert describe_delay(message) == f"{label}, send time unknown"
    assert f"[{label.upper()}, send time unknown]" in format_change(message)
