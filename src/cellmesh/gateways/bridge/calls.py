"""Keeps one alert in the feed for each call for help that the node has ever listed."""

import math
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from cellmesh.client.model import Call, Cell, NodeView, Position
from cellmesh.client.places import get_version_order
from cellmesh.gateways.bridge.feed import Feed
from cellmesh.gateways.bridge.items import Alert, Shown
from cellmesh.gateways.presentation import (
    format_removed_name,
    get_known_call_cell,
    is_later_unnumbered_call,
    list_omitted_call_ids,
    map_late_calls,
)

MAX_CALL_COUNT = 40  # For each radio. It is over twice what a node lists.

GetWriteTime = Callable[[Cell[Any]], int | None]


class CallTracker:
    def __init__(self, feed: Feed) -> None:
        self._feed = feed
        self._alert_keys = defaultdict[int, dict[str, str]](dict)  # By address and `call_id`.
        for alert in feed.list_items(Alert):
            self._alert_keys[alert.address][alert.call_id] = alert.key
        # Until a first gateway has read its node, an ended call may be weeks old.
        self.is_reading_history = feed.is_new

    def record_view(
        self,
        view: NodeView,
        position: Position | None,
        get_write_time: GetWriteTime,
        heard_at: float = -math.inf,
    ) -> None:
        """Only the node's word ends a call: it may have lost one that it does not list.

        `heard_at` is the earliest Unix time at which the radio can last have been heard.
        """
        with self._feed.lock:
            alerts = self._get_alerts(view.address)
            orders = {
                k: get_version_order(v.version) if v.version else None for k, v in alerts.items()
            }
            omitted_ids = list_omitted_call_ids(view, orders)
            next_ids = map_late_calls(view, alerts)
            for call in view.calls:
                known_alert = alerts.pop(call.call_id, None)
                if known_alert and is_later_unnumbered_call(view, call, orders[call.call_id]):
                    self._retire_alert(known_alert, view)
                    known_alert = None
                alert = _update_alert(known_alert, view, call, position)
                if alert.is_set and heard_at > (alert.dismissed_at or math.inf):
                    alert = replace(alert, is_dismissed=False)  # It may have left again since.
                if call.call_id in next_ids:
                    alert = replace(alert, next_call_id=next_ids[call.call_id])
                if cell := get_known_call_cell(view, call):
                    written_at = alert.written_at or (get_write_time(cell) if call.active else None)
                    version = max(
                        cell.version, alert.version or cell.version, key=get_version_order
                    )
                    alert = replace(alert, version=version, written_at=written_at)
                if self.is_reading_history and not alert.is_set:
                    self._feed.record_shown([alert])
                self._alert_keys[view.address][call.call_id] = alert.key
                self._feed.set_item(alert)
            for alert in alerts.values():
                has_ended = alert.call_id in omitted_ids or _is_converted_call_replaced(alert, view)
                self._record_unlisted(_end_alert(alert, view) if has_ended else alert)

    def record_addresses(self, names: dict[int, str]) -> None:
        """Call with all radios that the node lists, by address."""
        with self._feed.lock:
            for address in self._alert_keys.keys() - names.keys():
                for alert in self._get_alerts(address).values():
                    is_name_taken = alert.is_active and alert.name in names.values()
                    self._record_unlisted(self._rename_alert(alert) if is_name_taken else alert)
        self.is_reading_history = False

    def _retire_alert(self, alert: Alert, view: NodeView) -> None:
        """Another call has its `call_id`, and so its key, unless `alert` is converted."""
        if alert.is_converted:
            self._feed.set_item(_end_alert(alert, view))
        elif shown := self._feed.get_item(Shown, Shown(alert.key, None).key):
            self._feed.remove_record(shown)

    def _rename_alert(self, alert: Alert) -> Alert:
        """It keeps its name until the server has it."""
        if not self._feed.is_shown(alert):
            return alert
        self._feed.evict_item(alert)
        alert = replace(alert, name=format_removed_name(alert.name, alert.address))
        self._feed.record_shown([alert])
        self._alert_keys[alert.address][alert.call_id] = alert.key
        return alert

    def _get_alerts(self, address: int) -> dict[str, Alert]:
        keys = self._alert_keys.get(address, {})
        return {k: alert for k, v in keys.items() if (alert := self._feed.get_item(Alert, v))}

    def _record_unlisted(self, alert: Alert) -> None:
        keys = self._alert_keys[alert.address]
        if len(keys) > MAX_CALL_COUNT and not alert.is_active and self._feed.is_shown(alert):
            del keys[alert.call_id]
            self._feed.evict_item(alert)
            return
        self._feed.set_item(replace(alert, is_last_known=True, is_in_contact=False))


def _update_alert(
    alert: Alert | None, view: NodeView, call: Call, position: Position | None
) -> Alert:
    """An ended call stays so, although a node that has lost its disk may list it as active."""
    alert = alert or Alert(
        view.address, view.name, True, call.text, None, None, position, True, call_id=call.call_id
    )
    if not (call.active and alert.is_set):
        return _end_alert(alert, view)
    is_readable = view.emergency is not None and view.emergency.value.call_id == call.call_id
    is_in_contact = view.state == "alive"
    return replace(
        alert,
        position=position or alert.position,
        is_last_known=not is_readable,
        is_in_contact=is_in_contact,
        is_dismissed=alert.is_dismissed and not is_in_contact,
    )


def _end_alert(alert: Alert, view: NodeView) -> Alert:
    if not alert.is_set:
        return alert
    is_replaced = any(each.active for each in view.calls)
    return replace(alert, is_set=False, ended_at=time.time(), is_replaced=is_replaced)


def _is_converted_call_replaced(alert: Alert, view: NodeView) -> bool:
    """A release without call IDs ended a call by any later write, which left no trace of it.

    The node, too, ends such a call by any later version of the cell.
    """
    cell = view.emergency
    return bool(
        alert.is_converted
        and cell
        and alert.version
        and get_version_order(cell.version) > get_version_order(alert.version)
    )
