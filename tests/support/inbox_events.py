"""Inbox entries as short strings."""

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
