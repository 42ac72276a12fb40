"""Sends each call for help to each user once more, when a report proves the user's connection.

A replay has only the last state of a call, which is no alert once the call has ended.
"""

from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, NodeStatus, UserAlerts
from cellmesh.gateways.tak.events import EventEncoder


class MissedAlerts:
    """Serves one connection."""

    def __init__(self, feed: Feed, encoder: EventEncoder) -> None:
        self._feed = feed
        self._encoder = encoder
        self._callsigns: dict[str, str | None] = {}  # By UID. None for a report that was stored.

    def record_report(self, uid: str, callsign: str, is_live: bool) -> bool:
        """Return whether `take_events` has work for it."""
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
        events, records = [], []
        for uid, callsign in callsigns.items():
            record = self._get_record(uid)
            if record is None:
                record = UserAlerts(uid, frozenset(k for k, v in alerts.items() if not v.is_set))
                self._feed.set_record(record)
            if callsign:
                events += [
                    self._encoder.encode_missed_alert(alert, callsign)
                    for key, alert in alerts.items()
                    if key not in record.alert_keys and not alert.is_dismissed
                ]
                records.append(UserAlerts(uid, frozenset(alerts)))
        return events, records

    def _get_record(self, uid: str) -> UserAlerts | None:
        return self._feed.get_item(UserAlerts, UserAlerts(uid, frozenset()).key)

    def _get_alerts(self) -> dict[str, Alert]:
        return {each.key: each for each in self._feed.list_items(Alert)}
