"""Sends each call for help to each user again, when a report suggests the user's connection.

A replay has only the last state of a call, which is no alert once the call has ended.
An alert has no receipt, but a direct chat has. So one follows each alert. A user whose client has
ever confirmed one gets repeats until it confirms, at intervals that double. Any other gets one.
"""

import time

from msgspec.structs import replace

from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, NodeStatus, UserAlerts
from cellmesh.gateways.presentation import sort_calls
from cellmesh.gateways.tak.events import EventEncoder

# A receipt may wait this long behind a history on the user's link: 0.4 MB at 64 kbit/s.
FIRST_REPEAT_INTERVAL_S = 60


class MissedAlerts:
    """Serves one connection."""

    def __init__(self, feed: Feed, encoder: EventEncoder) -> None:
        self._feed = feed
        self._encoder = encoder
        # By the UID of each user who has reported: the keys of the alerts that preceded the report.
        self._reported_keys: dict[str, set[str]] = {}
        self._unconfirmed_keys: dict[str, set[str]] = {}  # By UID, until `confirm_events`.
        self._known_callsigns: dict[str, str] = {}  # By UID, of all users who have reported.
        # By UID, and by the chat's message ID: the key of the alert that its receipt proves.
        self._awaited_receipts: dict[str, dict[str, str]] = {}
        # By UID and alert key, until the receipt: the number of repeats, and the time of the last.
        self._repeats: dict[tuple[str, str], tuple[int, float]] = {}

    def encode_receipt_requests(self, alert: Alert) -> bytes:
        """Send the result just after the first broadcast of `alert`."""
        return b"".join(self._encode_receipt_request(alert, uid) for uid in self._known_callsigns)

    def record_receipt(self, message_id: str) -> None:
        for uid, alert_keys in self._awaited_receipts.items():
            if (key := alert_keys.pop(message_id, None)) and (record := self._get_record(uid)):
                self._add_keys(replace(record, sends_receipts=True), {key})
                self._repeats.pop((uid, key), None)

    def record_report(self, uid: str, callsign: str, is_live: bool) -> bool:
        """Return whether `take_events` has work for it.

        A report that precedes an alert's pong may be from long before that alert.
        """
        keys = set()
        if uid and callsign:
            self._known_callsigns[uid] = callsign
            if is_live:
                keys = {x.key for x in self._feed.list_items(Alert) if self._feed.is_shown(x)}
        keys -= self._unconfirmed_keys.get(uid, set())
        if (record := self._get_record(uid)) and keys <= record.alert_keys:
            return False
        self._reported_keys.setdefault(uid, set()).update(keys)
        return True

    def take_events(self) -> list[bytes]:
        """Call `confirm_events` once the server has them. Until then, there are no others."""
        if self._unconfirmed_keys or not self._feed.list_items(NodeStatus):
            return []  # Without a status, the earlier calls have yet to be read.
        reported_keys, self._reported_keys = self._reported_keys, {}
        alerts = sort_calls(self._feed.list_items(Alert)) if reported_keys else []
        last_keys = {alert.address: alert.key for alert in alerts}
        events = []
        for uid, keys in reported_keys.items():
            record = self._get_record(uid) or self._create_record(uid, alerts)
            self._add_keys(record, {alert.key for alert in alerts if alert.is_dismissed} & keys)
            for alert in alerts:
                if alert.key in keys and not (alert.key in record.alert_keys or alert.is_dismissed):
                    events += self._encode_repeat(alert, uid, alert.key != last_keys[alert.address])
        return events

    def confirm_events(self) -> None:
        keys_by_uid, self._unconfirmed_keys = self._unconfirmed_keys, {}
        for uid, keys in keys_by_uid.items():
            if (record := self._get_record(uid)) and not record.sends_receipts:
                self._add_keys(record, keys)
                for key in keys:
                    self._repeats.pop((uid, key), None)

    def _encode_repeat(self, alert: Alert, uid: str, has_later_call: bool) -> list[bytes]:
        """The result is empty while the receipt of the last repeat may be on its way."""
        count, time_s = self._repeats.get((uid, alert.key), (0, 0))
        if count and time.monotonic() < time_s + FIRST_REPEAT_INTERVAL_S * 2 ** (count - 1):
            return []
        self._repeats[uid, alert.key] = (count + 1, time.monotonic())
        self._unconfirmed_keys.setdefault(uid, set()).add(alert.key)
        # A client keeps one chat for each ID, and need not confirm it twice.
        chat = self._encode_receipt_request(alert, uid, f"/{time.time()}" if count else "")
        callsign = self._known_callsigns[uid]
        return [self._encoder.encode_missed_alert(alert, callsign, has_later_call) + chat]

    def _encode_receipt_request(self, alert: Alert, uid: str, key_suffix: str = "") -> bytes:
        key = f"{alert.key}/{uid}{key_suffix}"
        message_id = self._encoder.compute_message_id(key)
        self._awaited_receipts.setdefault(uid, {})[message_id] = alert.key
        return self._encoder.encode_call_chat(key, alert, (uid, self._known_callsigns[uid]))

    def _create_record(self, uid: str, alerts: list[Alert]) -> UserAlerts:
        """For a new user, a call that has ended is history, unless it has yet to be sent."""
        history = (x for x in alerts if not x.is_set and (x.is_converted or self._feed.is_shown(x)))
        return UserAlerts(uid, frozenset(alert.key for alert in history))

    def _add_keys(self, record: UserAlerts, keys: set[str]) -> None:
        """Store `record`, without the keys of evicted alerts."""
        all_keys = frozenset(x for x in record.alert_keys | keys if self._feed.get_item(Alert, x))
        self._feed.set_record(replace(record, alert_keys=all_keys))

    def _get_record(self, uid: str) -> UserAlerts | None:
        return self._feed.get_item(UserAlerts, UserAlerts(uid, frozenset()).key)
