"""Direct messages that a relay sends again, because it hears their recipient but has no receipt.

Repair by digests needs an advertisement, a request and an answer, and each is lost as often as the
message was. A relay has tens of buckets to advertise, so one attempt takes minutes.
"""

from alternatives.sessions.entries import Key, Message
from alternatives.sessions.store import EntryStore, HeldEntry, Scope

BACKOFF_SHARE = 0.25  # Of a message's time in the store, between two attempts.


class Redelivery:
    def __init__(self, store: EntryStore, receipt_timeout_us: int) -> None:
        self._store = store
        self._timeout_us = receipt_timeout_us
        self._checked_us: dict[int, int] = {}  # By recipient.
        self._attempts_us: dict[int, dict[Key, int]] = {}  # By recipient and message.

    def choose_message(self, recipient: int, now_us: int) -> HeldEntry | None:
        """Return the oldest message that is due for `recipient`, at most twice in a timeout."""
        if now_us < self._checked_us.get(recipient, 0) + self._timeout_us // 2:
            return None
        self._checked_us[recipient] = now_us
        previous = self._attempts_us.pop(recipient, {})
        messages = [
            held
            for held in self._store.list_entries(Scope(recipient))
            if isinstance(held.entry, Message) and self._store.get_receipt(held.entry.id) is None
        ]
        if not messages:
            return None
        # Only the oldest of each sender, since the recipient holds back those that follow it.
        oldest = {held.entry.owner: held for held in sorted(messages, key=_get_key, reverse=True)}
        attempts_us = self._attempts_us[recipient] = {
            held.entry.key: previous.get(held.entry.key, held.received_us)
            for held in oldest.values()
        }
        for held in oldest.values():
            interval_us = max(self._timeout_us, (now_us - held.received_us) * BACKOFF_SHARE)
            if now_us >= attempts_us[held.entry.key] + interval_us:
                attempts_us[held.entry.key] = now_us
                return held
        return None


def _get_key(held: HeldEntry) -> Key:
    return held.entry.key
