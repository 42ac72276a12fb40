"""Records one alarm for each call for help that the node has ever listed."""

import math
import secrets
import time
from collections import defaultdict

from msgspec.structs import replace

from cellmesh.client.model import Call, NodeView
from cellmesh.gateways.presentation import (
    get_emergency_cell,
    get_known_call_cell,
    get_unnumbered_order,
    is_later_unnumbered_call,
    list_omitted_call_ids,
    map_late_calls,
)
from cellmesh.gateways.web.incident.event_index import EventIndex
from cellmesh.gateways.web.incident.records import Event, get_order
from cellmesh.gateways.web.radio_record import Sighting


class CallRecorder:
    def __init__(self, index: EventIndex) -> None:
        self._index = index
        # The key of each call's last event, by address and `call_id`, in the order of arrival.
        self._keys = defaultdict[int, dict[str, str]](dict)
        self.listed_keys: set[str] = set()  # Of the calls that the node lists as active.
        self._dismissal_times: dict[str, float] = {}  # By key. See `_update_dismissal_time`.
        # By address and `call_id`: the last version of the ended calls of format 1.
        self._ended_orders: dict[tuple[int, str], tuple[int, int]] = {}
        for event in index.events.values():
            if event.kind != "emergency" or event.address is None or not event.call_id:
                continue
            if event.is_converted and event.ended_at:
                self._ended_orders[event.address, event.call_id] = event.version
            else:
                self._keys[event.address][event.call_id] = event.key

    def record_view(
        self, view: NodeView, sighting: Sighting, written_at: float | None, is_polled: bool
    ) -> None:
        """`written_at` is that of the emergency cell. `sighting` includes `view`."""
        next_ids = map_late_calls(view, self._keys.get(view.address, ()))
        for call in view.calls:
            self._record_call(view, call, sighting, written_at, next_ids.get(call.call_id))
        if not (is_polled and view.address in self._keys):
            return
        call_ids = {call.call_id for call in view.calls}
        events = {k: self._index.events[key] for k, key in self._keys[view.address].items()}
        orders = {k: each.version if any(each.version) else None for k, each in events.items()}
        omitted_ids = set(list_omitted_call_ids(view, orders))
        for call_id, event in events.items():
            is_listed, is_omitted = call_id in call_ids, call_id in omitted_ids
            if is_omitted or (not is_listed and _is_converted_call_replaced(event, view)):
                self._index.put_event(replace(event, ended_at=event.ended_at or time.time()))
            elif event.is_active_emergency() or event.is_unacknowledged():
                self._index.put_event(_update_position(event, sighting))
            if not is_listed:
                self.listed_keys.discard(event.key)

    def _record_call(
        self,
        view: NodeView,
        call: Call,
        sighting: Sighting,
        written_at: float | None,
        next_call_id: str | None,
    ) -> None:
        """An ended call stays so, although a node that has lost its disk may list it as active."""
        now, keys = time.time(), self._keys[view.address]
        if call.call_id not in keys and self._has_ended_in_format_1(view, call):
            return
        first_key = f"call/{view.address}/{call.call_id}"
        new_event = Event(
            *(first_key, "emergency", view.name, now, call.text, None, sighting.position),
            address=view.address,
            call_id=call.call_id,
            fix_at=sighting.get_exact_fix_time(),
            next_call_id=next_call_id,
        )
        event = self._index.events.get(keys.get(call.call_id, ""), new_event)
        if event is not new_event and is_later_unnumbered_call(view, call, event.version):
            self._index.put_event(replace(event, ended_at=event.ended_at or now))
            self.listed_keys.discard(event.key)
            event = replace(new_event, key=f"{first_key}/{secrets.token_hex(4)}")
        # A large mesh may need many minutes more to vouch for the cells of a radio that is back.
        is_heard_since = (sighting.heard_at or 0) > self._update_dismissal_time(event, now)
        if not call.active:
            event = replace(event, ended_at=event.ended_at or now)
        elif is_heard_since and event.ended_at is None:
            key = f"{first_key}/{secrets.token_hex(4)}"
            event = replace(new_event, key=key, written_at=event.written_at, is_reopened=True)
        cell = get_emergency_cell(view)
        is_in_cell = cell is not None and cell.value.call_id == call.call_id
        if known_cell := get_known_call_cell(view, call):
            event = replace(event, version=max(event.version, get_order(known_cell.version)))
            if call.active and event.written_at is None:
                event = replace(event, written_at=written_at and min(written_at, event.seen_at))
        keys[call.call_id] = event.key
        self._index.put_event(event)
        if event.is_active_emergency():
            self.listed_keys.add(event.key)
        else:
            self.listed_keys.discard(event.key)
        if cell and is_in_cell and not cell.value.active:
            clear = replace(new_event, key=f"{first_key}/cleared", kind="emergency_cleared")
            clear = self._index.events.get(clear.key, clear)
            if clear.written_at is None:
                written_at = written_at and min(written_at, clear.seen_at)
                self._index.put_event(replace(clear, written_at=written_at))

    def _has_ended_in_format_1(self, view: NodeView, call: Call) -> bool:
        """A node that missed the clear, or a restored one, lists that call again."""
        ended_order = self._ended_orders.get((view.address, call.call_id))
        if ended_order is None:
            return False
        order = get_unnumbered_order(view, call.call_id)
        has_logged_clear = f"call/{view.address}/{call.call_id}/cleared" in self._index.events
        return order is None or order <= ended_order or (has_logged_clear and not call.active)

    def _update_dismissal_time(self, event: Event, now: float) -> float:
        """Return `dismissed_at`, or the earliest `now` since, while the clock is before it."""
        if event.dismissed_at is None:
            return math.inf
        if now >= event.dismissed_at:  # The clock may have been corrected again.
            self._dismissal_times.pop(event.key, None)
        previous_time = self._dismissal_times.get(event.key, event.dismissed_at)
        self._dismissal_times[event.key] = min(previous_time, now)
        return self._dismissal_times[event.key]


def _update_position(event: Event, sighting: Sighting) -> Event:
    """A call overtakes its radio's position. Take a fix from before `seen_at`, or a closer one."""
    fix_at, call_time = sighting.get_exact_fix_time(), event.written_at or event.seen_at
    if sighting.position is None:
        return event
    if event.position is None:
        return replace(event, position=sighting.position, fix_at=fix_at)
    if fix_at is None or (sighting.position == event.position and event.fix_at is not None):
        return event
    is_closer = event.fix_at is not None and fix_at - call_time < call_time - event.fix_at
    if fix_at <= event.seen_at or is_closer:
        return replace(event, position=sighting.position, fix_at=fix_at)
    return event


def _is_converted_call_replaced(event: Event, view: NodeView) -> bool:
    """A release without call ids ended a call by any later write, which left no trace of it."""
    cell = view.emergency
    return event.is_converted and cell is not None and get_order(cell.version) > event.version
