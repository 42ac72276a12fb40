"""Translation of a node's effects into history records."""

from typing import assert_never

from cellmesh.analysis.history.recorder import NodeRecorder
from cellmesh.protocol.effects import (
    CellAcknowledged,
    CellStored,
    Event,
    GapNoticed,
    GoneWithdrawn,
    HistoryReset,
    MessageAcknowledged,
    MessageConfirmed,
    MessageDelivered,
    MessageExpired,
    OwnerGone,
    ReceiptReceived,
    RecipientUnknown,
    RosterChanged,
    SessionStarted,
    ShutdownCompleted,
)


def record_event(recorder: NodeRecorder, time_us: int, event: Event) -> None:
    match event:
        case CellStored():
            recorder.record_cell_store(time_us, event.copy, event.origin)
        case CellAcknowledged():
            recorder.record_cell_acknowledgement(time_us, event.copy)
        case MessageDelivered():
            recorder.record_delivery(
                time_us,
                event.message_id,
                event.recipient,
                event.text,
                event.age_us,
                event.is_late or event.is_order_unknown,
                event.is_urgent,
                event.needs_confirmation,
                event.position,
            )
        case MessageAcknowledged():
            recorder.record_message_acknowledgement(time_us, event.message_id)
        case ReceiptReceived():
            recorder.record_receipt(time_us, event.message_id)
        case MessageConfirmed():
            recorder.record_confirmations(time_us, event.message_id, event.addresses)
        case GapNoticed():
            recorder.record_gap_notice(
                time_us, event.sender, event.session_id, event.first_number, event.last_number
            )
        case OwnerGone():
            recorder.record_owner_gone(time_us, event.owner, event.is_restored)
        case GoneWithdrawn():
            recorder.record_gone_withdrawal(time_us, event.owner)
        case SessionStarted():
            recorder.record_session_start(time_us, event.epoch, event.session_id)
        case HistoryReset():
            recorder.record_history_reset(time_us, event.sender, event.session_id)
        case MessageExpired():
            recorder.record_expiry(time_us, event.message_id)
        case RosterChanged():
            recorder.record_roster_change(time_us, event.address, event.stamp, event.channels)
        case ShutdownCompleted():
            pass  # The host records the stop.
        case RecipientUnknown():
            pass  # The message stays pending, so no promise depends on it.
        case _:
            assert_never(event)
