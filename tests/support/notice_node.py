"""A protocol that emits the rarer events of the node contract when a message's text asks for it."""

import time

from cellmesh.protocol.effects import (
    GapNoticed,
    HistoryReset,
    MessageDelivered,
    MessageExpired,
    OwnerGone,
    ReceiptReceived,
    StoreRecord,
)
from cellmesh.protocol.interface import OwnerState, OwnerView
from cellmesh.protocol.values import CellCopy, CellKind, MessageId
from docs.examples.one_hop import OneHopNode

PROTOCOL = f"{__name__}:NoticeNode"
EPOCH_OFFSET = 1 << 48
AGE_S = 240
STALL_S = 1


class NoticeNode(OneHopNode):
    def __init__(self, context):
        super().__init__(context)
        self._epoch += EPOCH_OFFSET
        self._stored_records = context.stored_records
        self._boot_wall_clock_s = context.wall_clock_s
        self._previous_id = None
        self._gone_owner = None
        self._is_gone_due = False

    def handle_timer(self, now_us):
        super().handle_timer(now_us)
        if self._is_gone_due:
            self._is_gone_due, self._gone_owner = False, 2
            self._effects.events.append(OwnerGone(2))

    def send_message(self, now_us, recipient, text):
        message_id = super().send_message(now_us, recipient, text)
        events = self._effects.events
        if text == "emit inbox entries":
            events.append(GapNoticed(2, "ben", 7, 3, 170))
            events.append(
                MessageDelivered(MessageId(2, 7, 5), "ben", "#all", "old", AGE_S * 10**6, True)
            )
            events.append(MessageDelivered(MessageId(2, 7, 900), "ben", "#all", "undated"))
        elif text == "emit after a stall":  # The text is no earlier than the true send time.
            events.append(MessageDelivered(MessageId(2, 7, 5), "ben", "#all", str(time.time()), 0))
            time.sleep(STALL_S)
        elif text == "emit wall clock":
            reading = str(self._boot_wall_clock_s + now_us / 1e6)
            events.append(MessageDelivered(MessageId(2, 7, 5), "ben", "#all", reading))
        elif text == "emit unnamed sender":
            events.append(MessageDelivered(MessageId(3, 7, 1), "address-3", "#all", "mayday"))
        elif text == "emit reset":
            events.append(HistoryReset(2, "ben", 8))
        elif text == "emit last status and gone":
            self._gone_owner = 2
            self._effects.shown_copies.append(CellCopy(2, CellKind.STATUS, 1, 7, 900, "leaving"))
            events.append(OwnerGone(2))
        elif text == "emit last status, and gone at the next timer":
            self._effects.shown_copies.append(CellCopy(2, CellKind.STATUS, 1, 7, 900, "leaving"))
            self._is_gone_due, self.next_deadline_us = True, now_us
        elif text == "emit late status":
            self._effects.held_copies.append(CellCopy(2, CellKind.STATUS, 1, 7, 901, "need help"))
        elif text == "expire":
            events.append(MessageExpired(message_id))
        elif text == "expire previous":
            events.append(MessageExpired(self._previous_id))
        elif text == "confirm previous":
            events.append(ReceiptReceived(self._previous_id))
        elif text == "evict at next boot":
            self._effects.records.append(StoreRecord(f"evicted/{message_id}", b""))
        self._previous_id = message_id
        return message_id

    def get_owner(self, now_us, address):
        view = super().get_owner(now_us, address)
        return (
            OwnerView(view.member, OwnerState.GONE, 0, {}) if address == self._gone_owner else view
        )

    def get_message_state(self, message_id):
        if f"evicted/{message_id}" in self._stored_records:
            return None
        return super().get_message_state(message_id)
