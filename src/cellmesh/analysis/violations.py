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
  owner or the reader could know of.
- `unstored_value`: A shown copy differs in some field from every version its owner had stored.
- `version_reused`: One version names two values, or two writes on one disk; or one message id
  names two messages.
- `epoch_not_raised`: The `epoch` of a `session_started` is not above the previous one's on the
  same disk.
- `unwritten_value`: An owner stored a value that no client wrote, or that differs from its origin.
- `write_not_stored`: A write returned a version that is not the current one, or has another value.
- `position_out_of_tolerance`: The stored position is farther than `position_tolerance_m` from the
  fix.
- `ack_without_owner_copy`, `ack_without_second_holder`: At the acknowledgement, the owner had not
  synced the write; or no other node had held the version or synced the message.
- `acknowledged_write_lost`: An acknowledged version left the owner's disk without a later write.
  Or an acknowledged message within the ring is held nowhere, and no copy was wiped.
- `unacknowledged_message_evicted`: A sender dropped a message before its acknowledgement.
- `message_expired_early`: A sender was told that a message within the ring had expired.
- `receipt_without_delivery`, `confirmation_without_delivery`: A receipt or a confirmation came
  before the recipient's inbox had the message.
- `message_not_sent`, `message_misdelivered`: An inbox entry has an unknown id or altered content,
  or is at a node that it was not addressed to.
- `message_duplicated`, `message_reordered`: Judged against the inbox on the reader's current disk.
  Order is the sender's send order, across sessions. A delivery that is marked late after a
  justified gap notice is no reordering.
- `late_mark_missing`: A message followed its own gap notice without the late mark.
- `age_understated`: A delivery stated an age below the true one, beyond 20 ppm of clock drift and
  50 ms of unpaused time for disk syncs. An unknown age is allowed.
- `false_history_reset`: A reset notice names a sender that has lost no disk, or a session that it
  never had.
- `loss_without_gap_notice`: A reader got a sender's later message, but never this one nor its gap
  notice. Not a loss: a send that was refused, or interrupted during its sync; one destroyed
  unacknowledged with its sender's disk; one that a reset notice stands for; one for which no such
  notice was due, unless the reader ends the run with 120 s of connection to a holder. A notice
  from number 0 stands for every earlier message that the sender's disk knew at that session's
  start, or whose numbers that session continues.
- `avoidable_gap_notice`: The missed message was within the ring and held by a connected node.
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
    # What an owner stores.
    VERSION_REUSED = "version_reused"
    EPOCH_NOT_RAISED = "epoch_not_raised"
    UNWRITTEN_VALUE = "unwritten_value"
    WRITE_NOT_STORED = "write_not_stored"
    POSITION_OUT_OF_TOLERANCE = "position_out_of_tolerance"
    # Acknowledgements.
    ACK_WITHOUT_OWNER_COPY = "ack_without_owner_copy"
    ACK_WITHOUT_SECOND_HOLDER = "ack_without_second_holder"
    ACKNOWLEDGED_WRITE_LOST = "acknowledged_write_lost"
    UNACKNOWLEDGED_MESSAGE_EVICTED = "unacknowledged_message_evicted"
    RECEIPT_WITHOUT_DELIVERY = "receipt_without_delivery"
    CONFIRMATION_WITHOUT_DELIVERY = "confirmation_without_delivery"
    MESSAGE_EXPIRED_EARLY = "message_expired_early"
    # Inboxes.
    MESSAGE_NOT_SENT = "message_not_sent"
    MESSAGE_MISDELIVERED = "message_misdelivered"
    MESSAGE_DUPLICATED = "message_duplicated"
    MESSAGE_REORDERED = "message_reordered"
    LOSS_WITHOUT_GAP_NOTICE = "loss_without_gap_notice"
    AVOIDABLE_GAP_NOTICE = "avoidable_gap_notice"
    LATE_MARK_MISSING = "late_mark_missing"
    AGE_UNDERSTATED = "age_understated"
    FALSE_HISTORY_RESET = "false_history_reset"
    # The roster.
    UNSIGNED_ROSTER_CHANGE = "unsigned_roster_change"
    REVOKED_RADIO_ACCEPTED = "revoked_radio_accepted"
    # Frames.
    PURPOSE_SIZES_MISMATCH = "purpose_sizes_mismatch"
    # These have their own keys in summary.json.
    FALSE_GONE = "false_gone"
    LATE_GONE = "late_gone"
    STUCK_COPY = "stuck_copy"
    LATE_AFTER_DISK_LOSS = "late_after_disk_loss"
    SHOWN_THROUGH_CARRIER = "shown_through_carrier"
    UNORDERED_AFTER_DISK_LOSS = "unordered_after_disk_loss"


# These break no promise. docs/guarantees.md explains why each is unavoidable.
UNAVOIDABLE_KINDS = (
    ViolationKind.LATE_AFTER_DISK_LOSS,
    ViolationKind.SHOWN_THROUGH_CARRIER,
    ViolationKind.UNORDERED_AFTER_DISK_LOSS,
)
SEPARATELY_COUNTED_KINDS = (
    ViolationKind.FALSE_GONE,
    ViolationKind.LATE_GONE,
    ViolationKind.STUCK_COPY,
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
