# A sender's backlog of messages stalls

**The stall at the senders is fixed. Delivery of such a backlog is still slow**
([open](bug-slow-convergence-after-faults.md)). Found by an independent tester (a model), scale.

On a live mesh of 60 nodes with 4 repeaters, 281 of 819 messages were pending after 1,300 s of quiet, all at three
radios that had each sent over 100.

## Causes

The figures are from in-process replays of the recorded faults and sends. 1,300 s have 272 windows and 817 turns.
A turn has room for about four of these messages and carried about one. Each message needs about four relays.

1. A radio took no turns for its backlog if it heard five relays. With four repeaters, the first radio that relayed
   denied the lease to all others, although colours were free. They shared windows with five frames in each, and
   one sender uploaded 21 messages in 1,240 s.
2. Three turns in ten put digests ahead of the backlog, however long it was. Turns had three digests for each message.
3. One matching digest let a blocked reader publish message requests for as long as it was blocked, even while its
   relays showed mail that it lacked. Every holder answers. Requests and answers were 30% of the frames in windows.
   No release has this cause.

## Fix

1. For a backlog of its own messages, a radio counts only repeaters, and its probability grows with the backlog.
2. Beyond eight due messages, the share of those turns falls in proportion.
3. A reader with an unsolved digest of the topic defers its request until its gap timeout runs.

Each variant below starts from the same state, with 263, 285 and 312 messages pending on seeds 1 to 3.

| Variant | Pending after 1,300 s | Inbox entries, mean |
|---|---|---|
| None | 90, 93, 83 | 10,737 |
| Requests defer to grants, and each window reserves the next (rejected) | 104, 80, 118 | 10,496 |
| Only repeaters count, with an unchanged probability | 0, 1, 51 | 10,546 |
| Fixes 1 and 2 | 0, 0, 0 | 11,915 |

Whole runs of the same seeds, on a later commit with other changes to repair:

| | Pending after 780 s | After 1,300 s | Inbox entries then, of about 14,000 |
|---|---|---|---|
| Before | 142, 173, 73 | 45, 112, 0 | 10,882 to 11,437 |
| All three fixes | 0, 0, 0 | 0, 0, 0 | 12,368 to 13,254 |

## Cost

More radios relay during a backlog. A relay with a backlog answers digests later. A message that only a distant node
holds is requested later while the reader's relay has other mail for it.

## Not fixed

- A sender that hears five repeaters, or no free colour, still has only the windows.
- On a chain of five hops, a reader has 52 to 70 of 120 messages after 1,050 s (6 seeds; every other one has fragments).

## Tests

`tests/protocol/test_send_backlog.py`, and `test_unsolved_digests_defer_the_request_until_the_gap_timeout_runs` in
`tests/protocol/test_message_requests.py`.
