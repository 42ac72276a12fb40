# An urgent message waited for every other sender's backlog

- **Found by:** a model's design review; a model tester repeated it.
- **Symptom:** a reader that had been off had a MAYDAY on its disk after 3 s, and showed it after 258 to 350 s.
- **Cause:** it follows its sender's earlier messages, and both requests and answers went in FIFO order among all senders.
- **Fix:** a reader requests first what an urgent message waits for. A relay answers first with the predecessors of one that was sent, or
  that a reader lacked, in the last 15 minutes. The relay infers this from its own records, so frames are unchanged, and so is repair's share of a turn.
- **Rejected:** showing the call ahead of its predecessors, which breaks the order that promise 3 gives.
- **Also:** the header that proves an eviction was the last answer, so a reader that was a ring behind showed nothing until it had the whole ring.
  It now goes in the next turn.
- **Tests:** `test_urgent_message_waits_only_for_the_backlog_of_its_own_sender`, `test_reader_behind_the_ring_gets_its_gap_notice_before_the_whole_ring`.
