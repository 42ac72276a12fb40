"""Promise 2: what a client was told is on a disk stays there, and a second node holds it."""

import itertools
import math
from collections.abc import Iterator
from typing import get_args

from audit.checks import Finding
from audit.checks.cells import is_value_of
from audit.checks.index import CELL_NAMES, RecordIndex, convert_value, get_cell, get_stored_cell
from audit.record import InboxEntry
from cellmesh.client.model import MessageState, NodeView

_STATE_RANKS = {state: rank for rank, state in enumerate(get_args(MessageState))}


def check_own_cells(index: RecordIndex) -> Iterator[Finding]:
    """After each boot and at each poll, an owner has its last confirmed write or a later one."""
    for node in index.node_names:
        for connect in index.connects[node]:
            yield from _check_own_view(index, connect.own_view, connect.start_s)
        for read, views in index.iterate_polls(node):
            yield from _check_own_view(index, views[node], read.start_s)


def _is_clear_withheld(index: RecordIndex, view: NodeView, name: str, time_s: float) -> bool:
    """Return whether a call of a lost disk stands in for the emergency. See `check_calls`.

    A write of the present boot has replaced or ended that call.
    """
    if name != "emergency" or view.emergency or not index.has_call_of_lost_disk(view, time_s):
        return False
    starts_s = (x.start_s for x in index.faults[view.name] if x.action == "start")
    boot_s = max((each for each in starts_s if each <= time_s), default=0)
    writes = index.writes[view.name, name]
    return not any(x.result and boot_s <= x.start_s and x.end_s < time_s for x in writes)


def _check_own_view(index: RecordIndex, view: NodeView, time_s: float) -> Iterator[Finding]:
    for name in CELL_NAMES:
        if _is_clear_withheld(index, view, name, time_s):
            continue
        cell = get_cell(view, name)
        for write in reversed(index.writes[view.name, name]):
            if write.start_s > time_s:
                continue
            if cell and is_value_of(write, convert_value(cell.value)):
                break
            if write.result:
                if not index.has_lost_disk(view.name, write.start_s, time_s):
                    detail = f"{name} is {cell}; expected {write.result}"
                    yield Finding("confirmed_write_lost", time_s, view.name, detail)
                break


def check_acknowledged_cells(index: RecordIndex) -> Iterator[Finding]:
    """At the end, an owner has its last acknowledged write or a later one, with any disk."""
    acknowledged_keys = {
        (node, write.cell, write.version)
        for node, _, write in index.cell_updates
        if write.state == "acknowledged"
    }
    for node in index.node_names:
        final_views = [(read.start_s, views[node]) for read, views in index.iterate_polls(node)]
        for (time_s, view), name in itertools.product(final_views[-1:], CELL_NAMES):
            if _is_clear_withheld(index, view, name, time_s):
                continue
            # An owner has what it adopted after a lost disk only as last known.
            is_guess = index.may_be_guess(node, name, time_s, time_s)
            cell = (get_stored_cell if is_guess else get_cell)(view, name)
            for write in reversed(index.writes[node, name]):
                if cell and is_value_of(write, convert_value(cell.value)):
                    break
                if write.result and (node, name, write.result.version) in acknowledged_keys:
                    detail = f"{name} is {cell}; expected {write.result}"
                    yield Finding("acknowledged_write_lost", time_s, node, detail)
                    break


def check_sent_messages(index: RecordIndex) -> Iterator[Finding]:
    """Sent messages and their states survive each restart with the same disk."""
    for node, sends in index.sends.items():
        for connect, send in itertools.product(index.connects[node], sends):
            time_s = connect.start_s
            if not send.result or send.end_s > time_s:
                continue
            if index.has_lost_disk(node, send.start_s, time_s):
                continue
            updates = index.message_updates[send.text]
            expected = max((_STATE_RANKS[m.state] for t, m in updates if t < time_s), default=0)
            if not any(
                message.text == send.text and _STATE_RANKS[message.state] >= expected
                for message in connect.sent_messages
            ):
                yield Finding("sent_message_lost", time_s, node, repr(send.text))


def check_inbox_durability(index: RecordIndex) -> Iterator[Finding]:
    """Ordinals count from 1, cursors increase, and a boot's inbox extends its disk's listings."""
    for node, connects in index.connects.items():
        for connect in connects:
            entries = index.inboxes[node, connect.connection]
            ordinals = [entry.item.ordinal for entry in entries]
            cursors = [entry.item.cursor for entry in entries]
            if ordinals != list(range(1, len(entries) + 1)) or cursors != sorted(set(cursors)):
                yield Finding("inbox_cursor_skipped", connect.start_s, node, "in this boot")
        old: list[InboxEntry] = []  # The longest listing: a connection may end during its replay.
        for earlier, later in itertools.pairwise(connects):
            if index.has_lost_disk(node, earlier.start_s, later.start_s):
                old = []
                continue
            old = max(index.inboxes[node, earlier.connection], old, key=len)
            new = index.inboxes[node, later.connection]
            if later.inbox_cursor < (old[-1].item.cursor if old else 0) or any(
                first.item != second.item for first, second in zip(old, new, strict=False)
            ):
                detail = f"the {len(old)} entries of an earlier boot are not a prefix"
                yield Finding("inbox_entry_lost", later.start_s, node, detail)


def check_isolated_acknowledgements(index: RecordIndex) -> Iterator[Finding]:
    """No other node can hold what is written while its owner is alone in a partition."""
    acknowledgement_times_s = {
        (node, write.cell, write.version): time_s
        for node, time_s, write in reversed(index.cell_updates)
        if write.state == "acknowledged"
    }
    for node in index.node_names:
        intervals = [(s.start_s, index.get_acknowledgement_time_s(s)) for s in index.sends[node]]
        intervals += [
            (w.start_s, acknowledgement_times_s.get((node, w.cell, w.result.version), math.inf))
            for w in index.writes[node, "status"]
            if w.result
        ]
        for first, last in index.list_outages(node, ["partition"], ["heal"]):
            if first.nodes != [node] or last is None:
                continue
            for start_s, time_s in intervals:
                if first.end_s < start_s and time_s < last.start_s:
                    detail = f"written at {start_s:.0f} s"
                    yield Finding("acknowledged_in_isolation", time_s, node, detail)


def check_holders(index: RecordIndex) -> Iterator[Finding]:
    """An acknowledged message outlives its sender's disk, and a receipt follows the delivery."""
    for node, sends in index.sends.items():
        for send in sends:
            delivery_time_s = min(index.delivery_times_s[send.text].values(), default=math.inf)
            time_s = index.get_acknowledgement_time_s(send)
            # A channel may have no subscriber other than the sender.
            has_recipient = bool(index.list_recipients(send))
            if has_recipient and delivery_time_s == math.inf and index.has_lost_disk(node, time_s):
                detail = f"{send.text!r} to {send.recipient} reached no inbox"
                yield Finding("acknowledged_message_lost", time_s, node, detail)
            for time_s, message in index.message_updates[send.text]:
                if message.state == "delivered" and time_s < delivery_time_s:
                    yield Finding("receipt_without_delivery", time_s, node, repr(send.text))


def check_exits(index: RecordIndex) -> Iterator[Finding]:
    for disconnect in index.disconnects:
        if not any(
            first.start_s <= disconnect.time_s <= (last.end_s if last else math.inf)
            for first, last in index.list_outages(disconnect.node, ["kill", "stop"], ["start"])
        ):
            yield Finding("unexpected_exit", disconnect.time_s, disconnect.node, "see mesh.log")
    for node in index.node_names:
        polls = index.reads.get((node, "poll"))
        if not polls or polls[-1].start_s < index.phase_times_s["end"]:
            yield Finding("unexpected_exit", index.phase_times_s["end"], node, "no final poll")
