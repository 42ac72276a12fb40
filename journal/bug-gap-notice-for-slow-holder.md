# A gap notice while a slow holder worked through a backlog

- **Found by:** the fault search (8 of 1,847 `tiny` seeds with `--season` outside duty limits).
- **Symptom:** A rolled-back sender had lost over 100 messages. A reader gave up on some of them although their holder was connected, and got them 7 to 60 s later, marked late.
- **Cause:** In these meshes the gap timeout is about 100 s, and a holder's answers paused for 99 to 235 s while it sent other records. Other senders' repair extends the wait by three timeouts at most,
  but that limit had run while the sender itself still held the message.
- **Fix:** That limit counts from when the sender last held the message. A message for this reader that fills one of the sender's holes extends the wait by three timeouts, because its holder probably has the others. The limit of 15 minutes does not apply to that: in seed 1002102 a reader gave up 3 s after the last answer.
- **Cost:** where some missing messages arrive and one is lost for good, the later ones wait two timeouts longer.
- **Tests:** `test_wait_for_a_heard_sender_does_not_use_up_the_wait_behind_a_backlog`, `test_reader_waits_three_timeouts_once_a_holder_has_filled_another_hole`, `test_reader_waits_for_as_long_as_a_holder_fills_holes`.

| Option | Why not |
|---|---|
| Always wait 15 minutes | Each message that no node holds would keep a later call for help back for so long |
| A holder says that it has the message | It lacks a slot, not bits: a claim would wait in the same queue |
| Give up only once every heard node has said that it lacks it | Radios say nothing about other readers' messages |

**Still open.** In seed 1000011 the only holder had 60 to 70 answers queued for other senders, and sent about one in each turn, beside calls for help. The reader gave up after the three timeouts.
Without that limit, a backlog keeps a wiped sender's later messages back for 15 minutes behind one that nobody holds, which is why it exists. The reader cannot tell the two apart, and the notice discards nothing.
Test: `test_reader_waits_for_a_holder_behind_the_backlog_of_another_sender`.
