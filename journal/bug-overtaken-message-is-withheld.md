# A message of a lost disk is overtaken, and neither it nor its gap notice comes in time (open)

**Found by** the fault search, as `loss_without_gap_notice` (seeds 4052100, 1133387, 4010595, 4012037 and 5008991; 1101068 on another random stream).

**Symptom.** A sender is wiped. Neither it nor the reader knows so, and the reader shows a new message without a reset notice. An earlier
message to that reader has not followed when the run ends.

**Cause 1: a backlog.** The reader holds the earlier message and waits for its predecessors, or a holder is still uploading it. In 4052100
a weak radio supplied predecessors until the last minute, so an earlier gap notice would have been a false one. In 1133387, five nodes
exchange several hundred messages after the last heal. Any old message on the air renews the wait, even an unrelated one.

**Cause 2: no link.** Every copy of the message is wiped. The sender recovers a higher number of that session, to another recipient, which
has no link to it. No node knows its recipient. In 1101068 the reader got a reset notice, but only after the first new message.

**Tried.**

| Change | Result |
|---|---|
| [Requests to every holder](bug-gap-notice-without-request.md), and [no renewal by outdated digests](bug-outdated-digest-delays-gap-notice.md) | Kept. 6 of 48 runs of failing seeds have the violation, against 8. |
| Three unanswered requests end the wait, whatever is on the air | The same 6 of 100 runs have it, and 22 have a gap notice, against 18. |
| The sender links to each unknown predecessor of a recovered message, for all readers | 30 of 68 runs have a gap notice, against 22. Each new message waits for messages that may be to others. |

At `e5d928c`, with other changes to repair, only 5008991 of the first five seeds has the violation; both causes remain.
Showing the held message at once would reorder it with its own predecessors.

**Tests.** In tests/protocol/test_gaps.py, `test_overtaken_message_of_a_lost_disk_is_shown_during_a_backlog` and
`test_lost_message_that_no_link_names_gets_a_gap_notice` are expected failures.
