# A requested message waited behind a radio's other offers

**Found by** the fault search (seed 3001626 with `--fire-day --season`: `avoidable_gap_notice`), and traced by a model.

**Symptom.** After lost disks, one radio held the only copy of a message. It heard the repeater request that number five times in 260 s, and sent ten windows of other records.
The reader gave a gap notice, and the message followed after 550 s more.

**Cause.** A radio's offers were one FIFO. A message that a reader waits for, with its gap timeout running, went behind about 20 records that the repeater's filters lacked.

**Fix.** The lowest held message of a request goes before the other offers, behind only those of earlier requests. Only the lowest does, so that a request for a whole ring delays no cell or call for long.

Under a duty cycle limit the window already ranks awaited records. The rule first changed their order there too, and `test_message_of_a_lost_disk_arrives_in_a_limited_group[2377]` failed, so it no longer applies there.
We did not trace whether that order or the redrawn collisions caused the failure.

**Cost.** The other offers wait one window more for each request. A radio with at most one offer sends the same frames.

**Test.** `test_radio_first_offers_the_lowest_message_of_each_request` in `tests/protocol/test_answer_fairness.py`.
