"""The broken promises of a run.

The kinds of safety violation:

- `version_regression`, `old_session_preferred`: A reader showed an earlier write of a cell than it
  ever had, or a version that its owner had knowingly stored again under another; within one
  session or across sessions. Among versions that name a session, any that its owner stored earlier
  counts. Restarts, wipes and gone reports excuse nothing.
- `epoch_decreased`: A cell's shown epoch fell, with no wipe or restore of the reader in between.
  Checked only for versions whose `session_id` names a session of their owner. If the owner lowers
  such a sequence, that is a `version_regression`.
- `later_write_displaced`: A value that its owner stored again replaced a later write that the
  owner or the reader could know of, at a reader or on the owner's own disk. A cleared emergency
  never wins a tie against an active one.
- `cell_age_understated`: A sampled read stated an age below the time since the client's write.
- `unstored_value`: A shown copy differs in some field from every version its owner had stored.
- `version_reused`: One version names two values, or two writes on one disk; or one message id
  names two messages.
- `epoch_not_raised`: The `epoch` of a `session_started` is not above the previous one's on the
  same disk.
- `unwritten_value`: An owner stored a value that no client wrote, or that differs from its origin.
- `write_not_stored`: A write returned a version that is not the current one, or has another value.
- `call_merged`: A call for help returned the value of an earlier one.
- `guess_shown_as_current`: An owner read as current a value that it had only adopted after a lost
  disk, although it had made a later write.
- `position_out_of_tolerance`: The stored position is farther than `position_tolerance_m` from the
  fix.
- `ack_without_owner_copy`, `ack_without_second_holder`: At the acknowledgement, the owner had not
  synced the write; or no other node had held the version or synced the message. A walk-in's direct
  message also needs its identity at another node.
- `acknowledged_write_lost`: An acknowledged version left the owner's disk without a later write.
  Or an acknowledged message within the ring is held nowhere, and a holder evicted it.
- `acknowledged_call_invisible`: No other node had both a walk-in's acknowledged call and identity.
- `held_copy_lost`: A node held an acknowledged version, and booted from that disk without it.
- `unacknowledged_message_evicted`: A sender dropped a message before its acknowledgement.
- `message_expired_early`: A sender was told that a message within the ring had expired.
- `receipt_without_delivery`, `confirmation_without_delivery`: A receipt or a confirmation came
  before the recipient's inbox had the message.
- `message_not_sent`, `message_misdelivered`: An inbox entry has an unknown id or altered content,
  or is at a node that it was not addressed to.
- `message_flags_altered`: An inbox entry's flags are not those of the send, or an urgent one lacks
  the position that its sender had stored in that boot.
- `message_duplicated`, `message_reordered`: Judged against the inbox on the reader's current disk.
  Order is the sender's send order, across sessions. A delivery that is marked late after a
  justified gap notice is no reordering.
- `late_mark_missing`: A message followed its own gap notice without the late mark.
- `age_understated`: A delivery stated an age below the true one, beyond 20 ppm of clock drift and
  50 ms of unpaused time for disk syncs. An unknown age is allowed.
- `false_history_reset`: A reset notice names a sender that has lost no disk, or a session that it
  never had.
- `loss_without_gap_notice`: A reader got a sender's later message, but never this one nor its gap
  notice. Each disk of the reader is judged. Not a loss: a send that was refused, or interrupted
  during its sync; one whose only copy was destroyed with its sender's disk; and, unless it is
  stalled, one that a reset notice stands for or for which no such notice was due. A notice from
  number 0 stands for every earlier message that the sender's disk knew at that session's start,
  or whose numbers that session continues.
- `held_message_withheld`: A reader's disk ends with a message that is for it and readable, but not
  in its inbox. The inbox has its gap notice or a successor, or has waited through 20 minutes of
  connection to any node. If the reader has its sender's revocation, it needs a gap notice instead.
- `message_stalled`: A message has left its sender, and has no outcome at a reader after 20 minutes
  of connection to a holder, in which no earlier one of that sender arrived. An evicted message
  counts as held if it is its sender's last to that recipient.
- `false_gap_notice`: Its range has a delivered message, or ends above the session's last number.
- `avoidable_gap_notice`: The missed message was within the ring and held by a connected node. So
  was the identity of its sender, if it is a walk-in's direct message. A reader that has the
  sender's revocation refuses the message, so its notice is justified.
- `gone_while_connected`: An owner stayed gone while the reader accepted its frames for a minute, or
  through 8 connected minutes. Or it was reported gone although several connections within the last
  14.5 minutes add up to 8, counting the time in which both have run for 300 s.
- `unsigned_roster_change`: A node has a change that the administrator did not make.
- `revoked_radio_accepted`: A node accepted a frame, message or cell of a radio after it had the
  revocation.
- `purpose_sizes_mismatch`: A frame's bytes by purpose do not sum to its length.
"""

from collections import Counter
from enum import StrEnum
from typing import NamedTuple

MAX_LISTED_COUNT_PER_KIND = 10_000  # Further violations are counted but not listed.


class ViolationKind(StrEnum):
    # What a reader shows.
    VERSION_REGRESSION = "version_regression"
    OLD_SESSION_PREFERRED = "old_session_preferred"
    EPOCH_DECREASED = "epoch_decreased"
    LATER_WRITE_DISPLACED = "later_write_displaced"
    UNSTORED_VALUE = "unstored_value"
    CELL_AGE_UNDERSTATED = "cell_age_understated"
    # What an owner stores.
    VERSION_REUSED = "version_reused"
    EPOCH_NOT_RAISED = "epoch_not_raised"
    UNWRITTEN_VALUE = "unwritten_value"
    WRITE_NOT_STORED = "write_not_stored"
    CALL_MERGED = "call_merged"
    GUESS_SHOWN_AS_CURRENT = "guess_shown_as_current"
    POSITION_OUT_OF_TOLERANCE = "position_out_of_tolerance"
    # Acknowledgements.
    ACK_WITHOUT_OWNER_COPY = "ack_without_owner_copy"
    ACK_WITHOUT_SECOND_HOLDER = "ack_without_second_holder"
    ACKNOWLEDGED_WRITE_LOST = "acknowledged_write_lost"
    ACKNOWLEDGED_CALL_INVISIBLE = "acknowledged_call_invisible"
    HELD_COPY_LOST = "held_copy_lost"
    UNACKNOWLEDGED_MESSAGE_EVICTED = "unacknowledged_message_evicted"
    RECEIPT_WITHOUT_DELIVERY = "receipt_without_delivery"
    CONFIRMATION_WITHOUT_DELIVERY = "confirmation_without_delivery"
    MESSAGE_EXPIRED_EARLY = "message_expired_early"
    # Inboxes.
    MESSAGE_NOT_SENT = "message_not_sent"
    MESSAGE_FLAGS_ALTERED = "message_flags_altered"
    MESSAGE_MISDELIVERED = "message_misdelivered"
    MESSAGE_DUPLICATED = "message_duplicated"
    MESSAGE_REORDERED = "message_reordered"
    LOSS_WITHOUT_GAP_NOTICE = "loss_without_gap_notice"
    HELD_MESSAGE_WITHHELD = "held_message_withheld"
    MESSAGE_STALLED = "message_stalled"
    FALSE_GAP_NOTICE = "false_gap_notice"
    AVOIDABLE_GAP_NOTICE = "avoidable_gap_notice"
    LATE_MARK_MISSING = "late_mark_missing"
    AGE_UNDERSTATED = "age_understated"
    FALSE_HISTORY_RESET = "false_history_reset"
    # Gone reports.
    GONE_WHILE_CONNECTED = "gone_while_connected"
    # The roster.
    UNSIGNED_ROSTER_CHANGE = "unsigned_roster_change"
    REVOKED_RADIO_ACCEPTED = "revoked_radio_accepted"
    # Frames.
    PURPOSE_SIZES_MISMATCH = "purpose_sizes_mismatch"
    # These have their own keys in summary.json.
    FALSE_GONE = "false_gone"
    LATE_GONE = "late_gone"
    STUCK_COPY = "stuck_copy"
    UNDELIVERED_MESSAGE = "undelivered_message"
    UNDELIVERED_PREDECESSOR = "undelivered_predecessor"
    LATE_AFTER_DISK_LOSS = "late_after_disk_loss"
    SHOWN_THROUGH_CARRIER = "shown_through_carrier"
    UNORDERED_AFTER_DISK_LOSS = "unordered_after_disk_loss"


# These break no promise. docs/guarantees.md explains why each is unavoidable.
UNAVOIDABLE_KINDS = (
    ViolationKind.LATE_AFTER_DISK_LOSS,
    ViolationKind.SHOWN_THROUGH_CARRIER,
    ViolationKind.UNORDERED_AFTER_DISK_LOSS,
)
UNDELIVERED_KINDS = (ViolationKind.UNDELIVERED_MESSAGE, ViolationKind.UNDELIVERED_PREDECESSOR)
TIMING_KINDS = (ViolationKind.STUCK_COPY, *UNDELIVERED_KINDS)  # Slow, not wrong.
SEPARATELY_COUNTED_KINDS = (
    ViolationKind.FALSE_GONE,
    ViolationKind.LATE_GONE,
    *TIMING_KINDS,
    *UNAVOIDABLE_KINDS,
)


class Violation(NamedTuple):
    time_us: int
    kind: ViolationKind
    node: int  # Where it was observed.
    owner: int  # Whose cell or message it concerns.
    detail: str


class ViolationLog:
    def __init__(self) -> None:
        self.counts: Counter[ViolationKind] = Counter()
        self.violations: list[Violation] = []

    def add(self, time_us: int, kind: ViolationKind, node: int, owner: int, detail: str) -> None:
        self.counts[kind] += 1
        if self.counts[kind] <= MAX_LISTED_COUNT_PER_KIND:
            self.violations.append(Violation(int(time_us), kind, int(node), int(owner), detail))

    def merge(self, other: "ViolationLog") -> None:
        expected_counts = self.counts + other.counts
        for violation in other.violations:
            self.add(*violation)
        self.counts = expected_counts


def format_time(time_us: int) -> str:
    return f"{int(time_us) / 1e6:.3f} s"
