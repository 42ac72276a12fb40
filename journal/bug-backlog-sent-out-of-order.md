# A relay sent a backlog's later messages before the one that blocked the reader

**Fixed.** Found by a developer (a model) in the output of a reproduction script: five hops from a sender with 120 messages,
half of them long, a reader had as few as 0 to 4 of them 1,050 s after the heal.

**Cause.** The relay's queue ordered items by exposure and dropped them after 20 rounds. At a hop that was slower than the
sender, the first message need never be first, and the reader delivers none behind it.

**Fix.** Each session's unsent and requested messages keep their share of the backlog, but go in the order of their numbers.
On nine seeds the reader then had 40 to 74 messages, 588 in all, against 16 to 78 and 520 on the preceding commit.
Reserving less room for rows gave 558. After further merges it was 30 to 84 and 554, so the gain is near the noise.

**Test.** `test_backlog_of_one_sender_is_sent_in_order` in tests/protocol/test_repair_priorities.py.
