# The inbox decides by message id

**Problem.** A reader took a message for delivered if its number was at or below a cursor, unless a stored gap covered it and
the last 256 delivered links lacked it. Model testers found seven ways to lose or repeat an acknowledged message with that, and
each earlier round had patched others.

| How it showed | Cause |
|---|---|
| A walk-in's retained direct message never arrived, although its key followed | Only the ring was searched again, not the retained messages |
| A radio that joined a channel lacked its retained message, its converted ones, or the oldest of the ring | The same; and two guesses at what the 256 links had forgotten |
| After a gap notice, a restored sender's numbers 2 and 3 never arrived | The cursor moved to 5, but the stored gap began above the old disk's last number |
| A lost disk's direct message never arrived | A gap within one session also matched that number in another, so its successor passed |
| "Evacuate now" arrived again after a restore, or an upgrade | It was no longer among the 256 links |

**Invariant.** Each held message that is addressed to the reader and readable is in its inbox exactly once, unless it waits for a
predecessor. Cursors and gaps now decide only when it is delivered, and with which mark. The core asserts that no id enters
twice and that no deliverable message is evicted. The core search and the checker assert the rest at the end of each history.

| Option for the ids | Result |
|---|---|
| A longer list | Any bound fails: a retained message can be arbitrarily old. Not built |
| Runs of numbers in the cursor | Messages to others split the runs, and each delivery would write the whole list again. Not built |
| Ask the inbox table | The core has no I/O. Not built |
| **A mask for each 64 numbers of a session** | One record of at most 9 bytes is written with each delivery, in place of a list of up to 256 links. The masks grow with the inbox, which is never pruned either |

The conversion takes the ids from the inbox itself, so it is exact for every earlier format. The first boot of this release then
delivers, marked late, whatever an earlier one had held and skipped.

With exact ids, a reader can also take a message that turns up below the ring and is not the last to its recipient. It was dropped
before, although the guarantees promised its late delivery.

**Tests.** `tests/protocol/test_inbox_invariant.py`; `test_old_delivery_is_not_repeated_after_two_rings_of_later_ones`,
`test_held_message_that_format_7_skipped_is_delivered_and_no_other`.
