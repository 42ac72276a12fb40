"""Promise 3: each sender's messages arrive once and in order, or a gap notice reports them."""

import math
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter
from typing import get_args

from audit.checks import Finding
from audit.checks.cells import AGE_TOLERANCE_S
from audit.checks.index import RecordIndex, list_cells, parse_message_id
from audit.checks.urgent import is_urgent_bound_reached
from audit.record import ATTACHED_TEXT_SUFFIX, Send, Source
from cellmesh.client.model import InboxGap, InboxItem, InboxMessage

RING_SIZE = 128

_get_start_s = attrgetter("start_s")


def check_inboxes(index: RecordIndex) -> Iterator[Finding]:
    sends_by_text = {send.text: send for sends in index.sends.values() for send in sends}
    for reader, connects in index.connects.items():
        findings: dict[Finding, None] = {}  # Each boot lists the same entries again.
        for connect in connects:
            items = [entry.item for entry in index.inboxes[reader, connect.connection]]
            listed_texts = {  # A later boot continues the inbox unless the disk was lost.
                entry.item.text
                for later in connects
                if later.start_s >= connect.start_s
                and not index.has_lost_disk(reader, connect.start_s, later.start_s)
                for entry in index.inboxes[reader, later.connection]
                if isinstance(entry.item, InboxMessage)
            }
            checker = _InboxChecker(index, reader, sends_by_text, listed_texts)
            for item in items:
                findings.update(dict.fromkeys(checker.check_item(item)))
        yield from findings


class _InboxChecker:
    def __init__(
        self,
        index: RecordIndex,
        reader: str,
        sends_by_text: dict[str, Send],
        listed_texts: set[str],
    ) -> None:
        self.texts: set[str] = set()
        self._index = index
        self._reader = reader
        self._sends_by_text = sends_by_text
        self._gaps: list[InboxGap] = []
        self._newest_send_times_s = defaultdict[str, float](lambda: -math.inf)
        self._delivered_sends = defaultdict[str, list[Send]](list)  # By sender, in inbox order.
        self._listed_texts = listed_texts
        self._unannounced_texts: set[str] = set()  # Overtaken before any reset notice.

    def check_item(self, item: InboxItem) -> Iterator[Finding]:
        time_s = self._index.convert_unix_time(item.received_at)
        if isinstance(item, InboxGap):
            results = self._check_gap(item, time_s)
        else:
            results = self._check_message(item, time_s)
        return (Finding(kind, time_s, self._reader, detail) for kind, detail in results)

    def _check_message(self, message: InboxMessage, time_s: float) -> Iterator[tuple[str, str]]:
        send = self._sends_by_text.get(message.text)
        if self._index.header.is_attached and not message.text.endswith(ATTACHED_TEXT_SUFFIX):
            return
        if (
            send is None
            or send.outcome == "refused"
            or (send.node, send.recipient) != (message.sender, message.recipient)
            or (send.result and send.result.message_id != message.message_id)
        ):
            yield "message_not_sent", str(message)
            return
        if (message.urgent, message.confirm) != (send.urgent, send.confirm):
            yield "message_flags_altered", str(message)
        if not self._index.is_recipient(self._reader, send):
            yield "message_misdelivered", str(message)
        if message.delay_s is not None and message.delay_s + AGE_TOLERANCE_S < time_s - send.end_s:
            yield "delay_understated", f"{message}, sent at {send.end_s:.1f} s"
        newest_s = self._newest_send_times_s[send.node]
        if send.text in self.texts:
            yield "message_duplicated", repr(send.text)
        else:
            yield from self._check_order(message, send, newest_s)
        self.texts.add(send.text)
        self._delivered_sends[send.node].append(send)
        self._newest_send_times_s[send.node] = max(newest_s, send.start_s)
        self._unannounced_texts.update(
            skipped.text
            for skipped in self._index.sends[send.node]
            if newest_s < skipped.start_s < send.start_s
            and not self._is_reset_noticed(skipped, send.start_s)
        )
        for skipped in self._list_expected_sends(send.node):
            if newest_s < skipped.start_s < send.start_s and skipped.text not in self._listed_texts:
                yield from self._check_omission(skipped, send, time_s)

    def _check_order(
        self, message: InboxMessage, send: Send, newest_s: float
    ) -> Iterator[tuple[str, str]]:
        is_overtaken, is_noticed = send.start_s < newest_s, self._is_in_any_gap(send)
        is_marked = message.is_late or (message.is_order_unknown and not is_noticed)
        if (is_overtaken or is_noticed) and not is_marked:
            yield "late_mark_missing", repr(send.text)
        # `_check_gap` judges whether the notice was justified.
        if is_overtaken and not (is_noticed and message.is_late):
            is_exempt = send.text not in self._unannounced_texts or self._is_fork_unseen(send)
            kind = "reordered_across_disk_loss" if is_exempt else "message_reordered"
            yield kind, f"{send.text!r} follows the message sent at {newest_s:.0f} s"

    def _is_fork_unseen(self, send: Send) -> bool:
        """Return whether the reset notice could wait until the overtaken `send` showed the fork.

        That needs a reader that knew no message from before the loss, and a sender whose disk
        lacked `send` at each overtaking message, and which had not yet got a lost cell back.
        """
        index, delivered = self._index, self._delivered_sends[send.node]
        overtaking = [each for each in delivered if each.start_s > send.start_s]
        boots = [
            max(
                (c for c in index.connects[send.node] if c.start_s <= each.start_s),
                key=_get_start_s,
            )
            for each in overtaking
        ]
        return (
            delivered[0] in overtaking
            and self._is_reset_noticed(send, min(map(_get_start_s, overtaking)))
            and not any(sent.text == send.text for boot in boots for sent in boot.sent_messages)
            and not _has_recovered_cell(index, send, min(map(_get_start_s, overtaking)))
        )

    def _check_omission(
        self, skipped: Send, send: Send, time_s: float
    ) -> Iterator[tuple[str, str]]:
        """`send` overtook `skipped`, which never reaches this disk of the reader."""
        if self._is_in_any_gap(skipped):
            return
        detail = f"{skipped.text!r} precedes {send.text!r}"
        if skipped.text in self._unannounced_texts:
            yield "silent_loss", detail
        elif self._index.has_lost_disk(self._reader, time_s):
            yield "reordered_across_disk_loss", detail
        else:
            yield "acknowledged_message_lost", detail

    def _is_in_any_gap(self, send: Send) -> bool:
        return any(self._index.is_in_gap(gap, send) for gap in self._gaps)

    def _is_reset_noticed(self, send: Send, end_s: float) -> bool:
        """Return whether the sender lost its disk between `send` and `end_s`, with a notice."""
        return any(
            self._index.has_lost_disk(
                send.node, send.start_s, min(end_s, self._index.convert_unix_time(gap.received_at))
            )
            for gap in self._gaps
            if gap.is_reset and gap.sender == send.node
        )

    def _check_gap(self, gap: InboxGap, time_s: float) -> Iterator[tuple[str, str]]:
        self._gaps.append(gap)
        if gap.is_reset and not self._index.has_lost_disk(gap.sender, 0, time_s):
            yield "reset_without_disk_loss", str(gap)
        elif self._index.header.is_attached:  # Its load overflows no ring.
            yield "gap_within_ring", str(gap)
            return
        for send in self._list_expected_sends(gap.sender):
            if not (send.result and self._index.is_in_gap(gap, send)):
                continue
            # Of the earlier sessions, a notice covers only what the inbox lacks.
            is_named = parse_message_id(send.result)[0] == gap.session_id
            is_missed = is_named or send.text not in self.texts
            if is_missed and _count_later_sends(self._index, send, time_s) < RING_SIZE:
                yield "gap_within_ring", f"{send.text!r} is in {gap}"

    def _list_expected_sends(self, sender: str) -> list[Send]:
        """Leave out what was destroyed as pending. What reached any inbox was not."""
        index = self._index
        return [
            send
            for send in index.sends.get(sender, ())
            if send.result
            and index.is_recipient(self._reader, send)
            and (
                index.delivery_times_s[send.text]
                or not index.has_lost_disk(
                    sender, send.end_s, index.get_acknowledgement_time_s(send)
                )
            )
        ]


def _has_recovered_cell(index: RecordIndex, lost: Send, time_s: float) -> bool:
    """Return whether a sender that was wiped after `lost` listed an earlier status by `time_s`."""
    node = lost.node
    wipes_s = [each.start_s for each in index.faults[node] if each.action == "wipe"]
    wiped_s = max((each for each in wipes_s if lost.start_s < each < time_s), default=math.inf)
    writes = index.writes[node, "status"]
    lost_values = {each.value for each in writes if each.start_s < wiped_s} - {
        each.value for each in writes if wiped_s <= each.start_s < time_s
    }
    return any(
        name == "status" and cell.value in lost_values
        for source in get_args(Source)
        for read in index.reads.get((node, source), ())
        if wiped_s < read.end_s < time_s
        for view in read.views
        if view.name == node
        for name, cell in list_cells(view) + list_cells(view.last_known)
    )


def check_expiries(index: RecordIndex) -> Iterator[Finding]:
    for node, sends in index.sends.items():
        for send in sends:
            updates = index.message_updates[send.text]
            time_s = min((t for t, message in updates if message.is_expired), default=None)
            if time_s is not None and _count_later_sends(index, send, time_s) < RING_SIZE:
                yield Finding("expired_within_ring", time_s, node, repr(send.text))


def check_refusals(index: RecordIndex) -> Iterator[Finding]:
    """A send is refused if, and only if, it would push a pending message out of the ring.

    An urgent one is also refused at its rate bound.
    """
    for node, sends in index.sends.items():
        for send in sends:
            stored = [s for s in sends if s.outcome != "refused" and s.start_s < send.start_s]
            oldest = stored[-RING_SIZE] if len(stored) >= RING_SIZE else None
            time_s = index.get_acknowledgement_time_s(oldest) if oldest else -math.inf
            # A walk-in is an unknown recipient until its key is on the sender's disk.
            is_recipient_known = send.recipient not in index.header.walk_in_names or any(
                earlier.result
                and earlier.recipient == send.recipient
                and not index.has_lost_disk(node, earlier.start_s, send.start_s)
                for earlier in stored
            )
            is_allowed = is_recipient_known and not is_urgent_bound_reached(index, send)
            if send.outcome == "refused" and is_allowed and time_s < send.start_s:
                pending_count = sum(
                    index.get_acknowledgement_time_s(s) > send.start_s for s in stored
                )
                detail = f"{send.text!r}, with {pending_count} messages pending"
                yield Finding("send_refused_early", send.end_s, node, detail)
            if (
                oldest
                and oldest.result
                and send.result
                and time_s == math.inf
                and not index.has_lost_disk(node, oldest.start_s)
            ):
                yield Finding("pending_message_evicted", send.end_s, node, repr(oldest.text))


def _count_later_sends(index: RecordIndex, send: Send, time_s: float) -> int:
    return sum(
        later.outcome != "refused" and send.start_s < later.start_s < time_s
        for later in index.sends[send.node]
    )
