"""A range of ring entries that a reader lacks: when to ask for it, and when to give it up.

Neighbours are asked first. Then a MISSING notice in the log asks the whole mesh, and any holder
supplies the entry. A LOST notice answers that its sender no longer has it, or that the sequencer
has waited for it in vain. A range is abandoned only while it holds up a message to this reader.
"""

from dataclasses import dataclass

from cellmesh.protocol.context import DISTANT_PAST_US, NEVER_US, SECOND_US
from cellmesh.protocol.values import MessageId

ANNOUNCEMENT_GRACE_US = 5 * SECOND_US
URGENT_ANNOUNCEMENT_COUNT = 4
URGENT_INTERVAL_US = 12 * SECOND_US
# A holder that returns from a partition must be asked well within the 2 minutes of promise 5.
REPEAT_INTERVAL_US = 45 * SECOND_US
IDLE_INTERVAL_US = 600 * SECOND_US
IDLE_AGE_US = 2 * 3600 * SECOND_US
# Without a LOST notice the sender may hold the entry, so the wait must outlast heavy loss.
PRESUMED_LOST_ANNOUNCEMENT_COUNT = 8
PRESUMED_LOST_AGE_US = 300 * SECOND_US
ABANDON_ANNOUNCEMENT_COUNT = 4
MAX_UNANSWERED_REQUEST_COUNT = 4


@dataclass(slots=True)
class MissingEntry:
    id: MessageId  # The first entry of the range.
    since_us: int
    is_first_in_stream: bool = True  # A reply to a request covers the stream's later ranges too.
    request_count: int = 0
    requested_us: int = DISTANT_PAST_US
    announced_us: int = DISTANT_PAST_US
    announcement_count: int = 0
    is_lost: bool = False
    is_blocking: bool = False
    # Announcements while the range blocks a message. Earlier ones may predate a heal.
    blocking_announcement_count: int = 0
    first_blocking_announcement_us: int = NEVER_US
    is_abandoned: bool = False

    @property
    def should_request(self) -> bool:
        is_left_to_log = (
            self.request_count >= MAX_UNANSWERED_REQUEST_COUNT and self.announcement_count >= 2
        )
        return self.is_first_in_stream and not is_left_to_log

    def is_presumed_lost(self, now_us: int) -> bool:
        return self.is_lost or (
            self.announcement_count >= PRESUMED_LOST_ANNOUNCEMENT_COUNT
            and now_us - self.since_us >= PRESUMED_LOST_AGE_US
        )

    def is_announcement_due(self, now_us: int, is_sequencer: bool) -> bool:
        """The sequencer's interval is the shortest, which saves the others an uplink."""
        if self.is_blocking or self.announcement_count < URGENT_ANNOUNCEMENT_COUNT:
            interval_us = URGENT_INTERVAL_US
        elif self.is_lost or now_us - self.since_us > IDLE_AGE_US:
            interval_us = IDLE_INTERVAL_US
        else:
            interval_us = REPEAT_INTERVAL_US
        if not (is_sequencer or self.is_blocking):
            interval_us += 2 * URGENT_INTERVAL_US
        return now_us > max(self.since_us + ANNOUNCEMENT_GRACE_US, self.announced_us + interval_us)

    def note_announcement(self, is_lost: bool, supply_timeout_us: int, now_us: int) -> None:
        """`supply_timeout_us` is how long a holder may take to answer."""
        self.announced_us = now_us
        self.announcement_count += 1
        self.is_lost |= is_lost
        if self.is_blocking:
            self.blocking_announcement_count += 1
            self.first_blocking_announcement_us = min(self.first_blocking_announcement_us, now_us)
            self.is_abandoned = (
                self.is_presumed_lost(now_us)
                and self.blocking_announcement_count >= ABANDON_ANNOUNCEMENT_COUNT
                and now_us - self.first_blocking_announcement_us >= supply_timeout_us
            )
