"""A range of ring entries that a reader lacks: when to ask for it, and when to give it up.

Neighbours are asked first. Then a flooded MISSING notice asks the whole mesh, and any holder
supplies the entry. A LOST notice answers that its sender no longer has it, or that its sender is
gone and the root has asked in vain. A range is abandoned only after a LOST notice, and only while
it holds up a message to this reader. See journal/missing-messages.md.
"""

from dataclasses import dataclass

from alternatives.rooted.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.values import MessageId

ANNOUNCEMENT_GRACE_US = 5 * SECOND_US
URGENT_ANNOUNCEMENT_COUNT = 4
URGENT_INTERVAL_US = 12 * SECOND_US
# A holder that returns from a partition must be asked well within the 2 minutes of promise 5.
REPEAT_INTERVAL_US = 45 * SECOND_US
IDLE_INTERVAL_US = 600 * SECOND_US
IDLE_AGE_US = 2 * 3600 * SECOND_US
PRESUMED_LOST_ANNOUNCEMENT_COUNT = 5
ABANDON_ANNOUNCEMENT_COUNT = 4
ESCALATION_REQUEST_COUNT = 2
MAX_UNANSWERED_REQUEST_COUNT = 4


@dataclass(slots=True)
class MissingEntry:
    id: MessageId  # The first entry of the range.
    since_us: int
    entry_count: int = 0  # 0 if the range reaches the end of the stream.
    is_announceable: bool = True  # False until the sender's first range goes unanswered.
    request_count: int = 0
    requested_us: int = DISTANT_PAST_US
    announced_us: int = DISTANT_PAST_US
    announcement_count: int = 0
    is_lost: bool = False
    is_blocking: bool = False
    is_beside_loss: bool = False  # This or another range of the sender is lost.
    # Announcements while the range is lost and blocks a message. Earlier ones may predate a heal.
    blocking_announcement_count: int = 0
    first_blocking_announcement_us: int = NEVER_US
    is_abandoned: bool = False

    @property
    def should_request(self) -> bool:
        return self.request_count < MAX_UNANSWERED_REQUEST_COUNT or self.announcement_count < 2

    @property
    def is_unanswered(self) -> bool:
        return self.announcement_count >= PRESUMED_LOST_ANNOUNCEMENT_COUNT

    def is_announcement_due(self, now_us: int, is_root: bool) -> bool:
        """The root's interval is the shortest, which saves the others an uplink."""
        is_left_to_neighbours = self.request_count < ESCALATION_REQUEST_COUNT and not (
            self.is_lost or is_root
        )
        if is_left_to_neighbours or not self.is_announceable:
            return False
        if (
            self.is_blocking and self.is_beside_loss
        ) or self.announcement_count < URGENT_ANNOUNCEMENT_COUNT:
            interval_us = URGENT_INTERVAL_US
        elif self.is_lost or now_us - self.since_us > IDLE_AGE_US:
            interval_us = IDLE_INTERVAL_US
        else:
            interval_us = REPEAT_INTERVAL_US
        if not is_root and not (self.is_blocking and interval_us == URGENT_INTERVAL_US):
            interval_us += 2 * URGENT_INTERVAL_US
        return now_us > max(self.since_us + ANNOUNCEMENT_GRACE_US, self.announced_us + interval_us)

    def note_announcement(self, is_lost: bool, supply_timeout_us: int, now_us: int) -> None:
        """`supply_timeout_us` is how long a holder may take to answer."""
        self.announcement_count += 1
        self.is_lost |= is_lost
        if self.is_blocking and self.is_lost:
            self.blocking_announcement_count += 1
            self.first_blocking_announcement_us = min(self.first_blocking_announcement_us, now_us)
            self.is_abandoned = (
                self.blocking_announcement_count >= ABANDON_ANNOUNCEMENT_COUNT
                and now_us - self.first_blocking_announcement_us >= supply_timeout_us
            )

    def restart_timeout(self) -> None:
        self.blocking_announcement_count = 0
        self.first_blocking_announcement_us = NEVER_US

    def forget_announcements(self) -> None:
        self.restart_timeout()
        self.announcement_count = 0
        self.is_lost = self.is_abandoned = False
