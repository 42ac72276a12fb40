"""The calls for help of which one client has been told."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from cellmesh.client.model import Call, NodeView
from cellmesh.client.places import get_version_order
from cellmesh.gateways.presentation import (
    LATE_CALL_TEXT,
    LATER_CALL_TEXT,
    NOTICE_PREFIX,
    format_position,
    get_known_call_cell,
    get_unnumbered_order,
    is_later_unnumbered_call,
    list_omitted_call_ids,
    map_late_calls,
)


class CallNotice(NamedTuple):
    key: str  # It identifies the notice on every connection.
    text: str
    is_alert: bool
    is_earlier: bool
    unnumbered_order: tuple[int, int] | None = None  # See `get_unnumbered_order`.

    @property
    def packet_key(self) -> str:
        """A client drops a packet whose ID it has had."""
        return self.key + (f"/{self.unnumbered_order}" if self.unnumbered_order else "")


def get_call_key(address: int, call_id: str, is_active: bool) -> str:
    return f"call/{address}/{call_id}" + ("" if is_active else "/end")


def list_ended_keys(views: Iterable[NodeView]) -> list[str]:
    keys = []
    for view in views:
        keys += [get_call_key(view.address, x.call_id, False) for x in view.calls if not x.active]
        keys += list_version_keys(view)
    return keys


def list_version_keys(view: NodeView) -> list[str]:
    """Return keys that tell later connections up to which version a call of 0.5.0 has ended."""
    return [
        "{}/{}/{}".format(
            get_call_key(view.address, call.call_id, False), *get_version_order(cell.version)
        )
        for call in view.calls
        if not call.active and (cell := get_known_call_cell(view, call))
    ]


def _has_ended_earlier(view: NodeView, call: Call, read_keys: frozenset[str]) -> bool:
    """Return whether one of `list_version_keys` covers the version that has `call` as active."""
    prefix = f"{get_call_key(view.address, call.call_id, False)}/"
    fields = (key.removeprefix(prefix).split("/") for key in read_keys if key.startswith(prefix))
    orders = ((int(epoch), int(sequence)) for epoch, sequence in fields)
    return not is_later_unnumbered_call(view, call, max(orders, default=None))


class CallReporter:
    """Serves one connection."""

    def __init__(self) -> None:
        self._calls = defaultdict[int, dict[str, Call]](dict)  # As reported, by address and ID.
        # By address and ID: the order of the last cell in which each was active.
        self._orders: dict[tuple[int, str], tuple[int, int]] = {}
        # For each call of the node itself: the bytes that the client had sent before it knew.
        self._input_sizes: dict[str, int] = {}

    def generate_notices(self, view: NodeView, read_keys: frozenset[str]) -> Iterator[CallNotice]:
        """Each counts as sent once the next is requested. Earlier clients got `read_keys`."""
        reported = self._calls[view.address]
        later_ids = {
            call.call_id
            for call in view.calls
            if is_later_unnumbered_call(view, call, self._orders.get((view.address, call.call_id)))
            and not _has_ended_earlier(view, call, read_keys)
        }
        for call_id in later_ids:
            reported.pop(call_id, None)
        for call in view.calls:
            if cell := get_known_call_cell(view, call):
                order_key, cell_order = (
                    (view.address, call.call_id),
                    get_version_order(cell.version),
                )
                self._orders[order_key] = max(cell_order, self._orders.get(order_key, cell_order))
        orders = {call_id: self._orders.get((view.address, call_id)) for call_id in reported}
        calls = [Call(k, reported[k].text, False) for k in list_omitted_call_ids(view, orders)]
        for call in view.calls:  # A node that has lost its disk may list an ended call as active.
            end_key = get_call_key(view.address, call.call_id, False)
            earlier = reported.get(call.call_id)
            has_ended = not earlier.active if earlier else end_key in read_keys
            is_active = call.call_id in later_ids or (call.active and not has_ended)
            calls.append(Call(call.call_id, call.text, is_active))
        current_calls = reported | {call.call_id: call for call in calls}
        has_active_call = any(call.active for call in current_calls.values())
        read_ids = {
            call.call_id
            for call in view.calls
            if not read_keys.isdisjoint(
                get_call_key(view.address, call.call_id, each) for each in (True, False)
            )
        }
        late_ids = map_late_calls(view, read_ids | reported.keys())
        for call in calls:
            earlier = reported.get(call.call_id)
            if earlier and earlier.active == call.active:
                continue
            alert_key = get_call_key(view.address, call.call_id, True)
            end_key = get_call_key(view.address, call.call_id, False)
            is_earlier = not call.active and end_key in read_keys
            was_reported = bool(earlier) or (not call.active and alert_key in read_keys)
            # A client drops a repeated key, so the alert and the end are always two notices.
            if not (was_reported or is_earlier):
                text = _describe_call(view, call, False, has_active_call)
                if call.call_id in late_ids:
                    text += f" {LATE_CALL_TEXT}"
                elif call is not calls[-1] and not has_active_call:
                    text += f" {LATER_CALL_TEXT}"  # An earlier connection may have sent that.
                order = get_unnumbered_order(view, call.call_id) if call.active else None
                yield CallNotice(alert_key, f"{NOTICE_PREFIX} {text}", True, False, order)
                was_reported = True
            if not call.active:
                text = _describe_call(view, call, was_reported, has_active_call)
                yield CallNotice(end_key, f"{NOTICE_PREFIX} {text}", False, is_earlier)
            reported[call.call_id] = call

    def record_own_calls(self, call_ids: Iterable[str], input_size_bytes: int) -> None:
        for call_id in call_ids:
            self._input_sizes.setdefault(call_id, input_size_bytes)

    def was_known(self, call_id: str, packet_end_offset: int) -> bool:
        """Return whether the client can have known of the call when it sent that packet."""
        return self._input_sizes.get(call_id, math.inf) < packet_end_offset


def _describe_call(view: NodeView, call: Call, was_reported: bool, has_active_call: bool) -> str:
    quote = f': "{call.text}"' if call.text else ""
    if was_reported and has_active_call:
        return f"{view.name} still has an emergency, but this earlier call has ended{quote}"
    if was_reported:
        return f"{view.name} has cleared its emergency"
    text = f"EMERGENCY of {view.name}{quote}"
    if position := (view.last_known and view.last_known.position) or view.position:
        text += f", last position {format_position(position.value)}"
    if not call.active:
        return text + (". It has made another call." if has_active_call else ". It has ended.")
    return text if view.state == "alive" else f"{text}. It is not in contact."
