"""The broken promises of a run."""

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


# These break no promise. docs/metrics.md explains why each is unavoidable.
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
