"""The inbox entries of a `ProtocolStack`, as short strings."""

from cellmesh.protocol.context import DISTANT_PAST_US
from cellmesh.protocol.effects import GapNoticed, HistoryReset, MessageDelivered


def describe_delivery(event):
    return event.text + " (late)" * event.is_late + " (order unknown)" * event.is_order_unknown


def get_lateness(event):
    """Return `is_late`, or None if the order is unknown."""
    return None if event.is_order_unknown else event.is_late


def describe_events(events):
    descriptions = []
    for event in events:
        match event:
            case MessageDelivered():
                descriptions.append(describe_delivery(event))
            case GapNoticed():
                descriptions.append(f"gap {event.first_number}-{event.last_number}")
            case HistoryReset():
                descriptions.append("reset")
    return descriptions


def deliver_messages(reader, *messages, created_us=DISTANT_PAST_US):
    return describe_events(reader.merge_entries(*messages, created_us=created_us))


def skip_gap(reader, sender):
    reader.state.skip_gap(sender.session.owner, reader.now_us)
    return describe_events(reader.take_events())
