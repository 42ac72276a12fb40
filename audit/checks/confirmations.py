"""A confirmation is never false, survives its sender's restart, and arrives in the end."""

import math
from collections.abc import Iterator

from audit.checks import Finding
from audit.checks.index import RecordIndex
from cellmesh.client.model import InboxMessage, SentMessage


def check_confirmations(index: RecordIndex) -> Iterator[Finding]:
    """A walk-in counts as a recipient only once the sender has heard of it."""
    for send in index.iterate_sends():
        if not send.confirm:
            continue
        recipients = set(index.list_recipients(send))
        known_recipients = recipients - set(index.header.walk_in_names)
        times_s = index.delivery_times_s[send.text]
        findings: dict[str, Finding] = {}  # The first of each kind.
        for time_s, message in index.message_updates[send.text]:
            holders = {reader for reader, delivered_s in times_s.items() if delivered_s <= time_s}
            for kind in _list_errors(message, recipients, known_recipients, holders):
                detail = f"{send.text!r} is {message.state}, {message.confirmation}"
                findings.setdefault(kind, Finding(kind, time_s, send.node, detail))
        yield from findings.values()


def _list_errors(
    message: SentMessage, recipients: set[str], known_recipients: set[str], holders: set[str]
) -> Iterator[str]:
    confirmation = message.confirmation
    if confirmation is None:
        yield "confirmation_count_wrong"
        return
    missing = set(confirmation.missing)
    if (
        confirmation.confirmed_count + len(missing) != confirmation.recipient_count
        or not missing <= recipients
        or not len(known_recipients) <= confirmation.recipient_count <= len(recipients)
    ):
        yield "confirmation_count_wrong"
    confirmed = known_recipients if message.state == "delivered" else known_recipients - missing
    if not confirmed <= holders or confirmation.confirmed_count > len(holders - missing):
        yield "confirmation_without_delivery"


def check_confirmation_durability(index: RecordIndex) -> Iterator[Finding]:
    for send in index.iterate_sends():
        if not send.confirm:
            continue
        for connect in index.connects[send.node]:
            if index.has_lost_disk(send.node, send.start_s, connect.start_s):
                continue
            updates = index.message_updates[send.text]
            counts = (_count_confirmed(each) for t, each in updates if t < connect.start_s)
            expected_count = max(counts, default=0)
            for message in connect.sent_messages:
                if message.text == send.text and _count_confirmed(message) < expected_count:
                    detail = f"{send.text!r} had {expected_count}: {message.confirmation}"
                    yield Finding("confirmation_lost", connect.start_s, send.node, detail)


def check_final_confirmations(index: RecordIndex) -> Iterator[Finding]:
    """After the quiet phase, a sender that still has its message lacks no confirmation."""
    for send in index.iterate_sends():
        updates = index.message_updates[send.text]
        if not (send.confirm and updates) or index.has_lost_disk(send.node, send.start_s):
            continue
        message = max((each for _, each in reversed(updates)), key=_count_confirmed)
        if message.confirmation and not message.is_expired:
            for reader in message.confirmation.missing:
                items = (entry.item for entry in index.get_final_inbox(reader))
                if any(isinstance(each, InboxMessage) and each.text == send.text for each in items):
                    time_s = index.phase_times_s.get("end", math.inf)
                    yield Finding("not_confirmed", time_s, send.node, f"{send.text!r} by {reader}")


def _count_confirmed(message: SentMessage) -> int:
    return message.confirmation.confirmed_count if message.confirmation else 0
