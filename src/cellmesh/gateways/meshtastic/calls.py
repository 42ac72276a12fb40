"""The calls for help of which one client has been told."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from cellmesh.client.model import Call, NodeView
from cellmesh.gateways.presentation import NOTICE_PREFIX, format_position


class CallNotice(NamedTuple):
    key: str  # It identifies the notice on every connection.
    text: str
    is_alert: bool
    is_earlier: bool


def get_call_key(address: int, call_id: str, is_active: bool) -> str:
    return f"call/{address}/{call_id}" + ("" if is_active else "/end")


def list_ended_keys(views: Iterable[NodeView]) -> list[str]:
    calls = ((view.address, call) for view in views for call in view.calls if not call.active)
    return [get_call_key(address, call.call_id, False) for address, call in calls]


class CallReporter:
    """Serves one connection."""

    def __init__(self) -> None:
        self._states = defaultdict[int, dict[str, bool]](dict)  # `active`, by address and ID.
        # For each call of the node itself: the bytes that the client had sent before it knew.
        self._input_sizes: dict[str, int] = {}

    def generate_notices(self, view: NodeView, read_keys: frozenset[str]) -> Iterator[CallNotice]:
        """Each counts as sent once the next is requested. Earlier clients got `read_keys`."""
        states = self._states[view.address]
        active_ids = {call_id for call_id, is_active in states.items() if is_active}
        calls = []
        for call in view.calls:  # A node that has lost its disk may list an ended call as active.
            end_key = get_call_key(view.address, call.call_id, False)
            is_active = call.active and states.get(call.call_id, end_key not in read_keys)
            calls.append(Call(call.call_id, call.text, is_active))
            (active_ids.add if is_active else active_ids.discard)(call.call_id)
        for call in calls:
            if states.get(call.call_id) == call.active:
                continue
            key = get_call_key(view.address, call.call_id, call.active)
            is_earlier = not call.active and key in read_keys
            was_reported = call.call_id in states or (
                not call.active and get_call_key(view.address, call.call_id, True) in read_keys
            )
            text = _describe_call(view, call, was_reported, bool(active_ids))
            is_alert = not (was_reported or is_earlier)
            yield CallNotice(key, f"{NOTICE_PREFIX} {text}", is_alert, is_earlier)
            states[call.call_id] = call.active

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
