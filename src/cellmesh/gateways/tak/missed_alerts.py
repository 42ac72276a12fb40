"""Sends each call for help to each user once more, when a report proves the user's connection.

A replay has only the last state of a call, which is no alert once the call has ended.
An alert has no receipt, but a direct chat has. So one follows each new alert, and a user whose
client confirms it does not get that alert again.
"""

from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, NodeStatus, UserAlerts
from cellmesh.gateways.presentation import sort_calls
from cellmesh.gateways.tak.events import EventEncoder


class MissedAlerts:
    """Serves one connection."""

    def __init__(self, feed: Feed, encoder: EventEncoder) -> None:
        self._feed = feed
        self._encoder = encoder
        self._callsigns: dict[str, str | None] = {}  # By UID. None for a report that was stored.
        self._known_callsigns: dict[str, str] = {}  # By UID, of all users who have reported.
        # By UID, and by the chat's message ID: the key of the alert that its receipt proves.
        self._awaited_receipts: dict[str, dict[str, str]] = {}

    def encode_receipt_requests(self, alert: Alert) -> bytes:
        """Send the result just after the first broadcast of `alert`."""
        events = []
        for uid, callsign in self._known_callsigns.items():
            key = f"{alert.key}/{uid}"
            message_id = self._encoder.compute_message_id(key)
            self._awaited_receipts.setdefault(uid, {})[message_id] = alert.key
            events.append(self._encoder.encode_call_chat(key, alert, (uid, callsign)))
        return b"".join(events)

    def record_receipt(self, message_id: str) -> None:
        for uid, alert_keys in self._awaited_receipts.items():
            if (key := alert_keys.pop(message_id, None)) and (record := self._get_record(uid)):
                self._feed.set_record(UserAlerts(uid, record.alert_keys | {key}))

    def record_report(self, uid: str, callsign: str, is_live: bool) -> bool:
        """Return whether `take_events` has work for it."""
        if uid and callsign:
            self._known_callsigns[uid] = callsign
        record = self._get_record(uid)
        if record and (not is_live or record.alert_keys >= self._get_alerts().keys()):
            return False
        self._callsigns[uid] = callsign if is_live else None
        return True

    def take_events(self) -> tuple[list[bytes], list[UserAlerts]]:
        """Return the events, and the records to store once the server has confirmed them."""
        if not self._feed.list_items(NodeStatus):  # The earlier calls have yet to be read.
            return [], []
        callsigns, self._callsigns = self._callsigns, {}
        alerts = self._get_alerts() if callsigns else {}
        last_keys = {alert.address: key for key, alert in alerts.items()}
        events, records = [], []
        for uid, callsign in callsigns.items():
            record = self._get_record(uid)
            if record is None:
                record = UserAlerts(uid, frozenset(k for k, v in alerts.items() if not v.is_set))
                self._feed.set_record(record)
            if callsign:
                events += [
                    self._encoder.encode_missed_alert(
                        alert, callsign, key != last_keys[alert.address]
                    )
                    for key, alert in alerts.items()
                    if key not in record.alert_keys and not alert.is_dismissed
                ]
                records.append(UserAlerts(uid, frozenset(alerts)))
        return events, records

    def _get_record(self, uid: str) -> UserAlerts | None:
        return self._feed.get_item(UserAlerts, UserAlerts(uid, frozenset()).key)

    def _get_alerts(self) -> dict[str, Alert]:
        return {each.key: each for each in sort_calls(self._feed.list_items(Alert))}
