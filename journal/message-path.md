# The message path: acknowledgements, reservations and borrowed turns

## The problem

Nine fault tests failed at `acb7f07`. Frame logs showed full echoes for every repeated entry, windows
in which 20 co-located senders jammed each other, radios that offered messages whose owners were
still sending them, and turns that stayed empty beside a backlog.

## Each option alone

A figure is the longest wait as a share of the test's timeout, on four seeds; F is a failure. The
last column is the message p99 in seconds, on three seeds, of the audit's `crew` run with a burst of
128 messages. It varies so much that only large differences count. Each row changes one thing.

| Variant | 20 senders | Ring of 300 | 100 after a heal | Epoch floor | Audit run |
|---|---|---|---|---|---|
| `acb7f07`, three seeds | F F F | F F F | F .99 F | F F F | 153, never, never |
| All changes | .69 .74 .58 .84 | .54 .54 .51 .42 | .51 .51 .72 .78 | .40 .87 .62 .37 | 48, 67, 33 |
| Full echoes, no `Acknowledgement` | .75 .59 .71 .77 | F F F F | .63 .50 F .47 | .29 .49 .75 .45 | 93, 73, 187 |
| No `Reservation` | F F F F | F .59 F .64 | .51 .79 .61 .78 | .40 .69 .51 .37 | 120, 273, 62 |
| Beacons in every turn of a backlog | .66 .93 .59 .54 | .54 .49 F F | .50 .56 .72 .82 | .30 .78 .62 .47 | |
| One beacon a lap without a backlog too | .71 .72 .61 .57 | .48 .54 .53 .39 | .51 .56 .61 .78 | .51 .87 .67 .38 | |
| Borrow for requested entries only | .61 .69 .61 .78 | .41 .61 .48 .49 | .46 .58 .72 .75 | .40 .83 .51 .31 | 35, 461, 20 |
| Borrow for repeats too | .82 .93 .58 .66 | .47 .49 .62 .48 | .46 .63 .68 .80 | .31 .40 .70 .32 | |
| No round robin among owners | .64 .60 .61 .79 | .51 .61 .56 .59 | .51 .51 .72 .78 | .43 .97 .71 .40 | 134, 722, 80 |
| Offers after busy windows too | .61 .77 .58 .73 | .58 .43 .51 .47 | .66 .47 .89 .74 | .34 .43 .62 .29 | 79, 125, 57 |
| A peer's turn usage ends no retries | .57 .84 .54 .71 | .49 .59 .60 .41 | .50 .56 .63 .78 | .40 .89 .62 .37 | |
| No custody of what a relay lacks | | | | | 48, 30, 37 |
| No backoff on the parent's turn (so removed) | .61 .69 .58 .75 | .54 .41 .46 .42 | .51 .51 .72 .78 | .40 .87 .62 .37 | 23, 93, 62 |

Custody shows only in the p99 of acknowledgements: 175 to 342 s, against 448 to 672 s. Ending retries
by turn usage took `slow_modem` from one passing seed of four to three. Most audit runs still end
with one delivery outstanding, and none converges.

## Cost in large meshes

One seed each. The `millbrook` runs are shortened, and start with every session and row in place.

| Run | Message p99, before and after | Position p95 |
|---|---|---|
| `district` | 12, 12 | 62, 62 |
| `millbrook` | 41, 36; the slowest message 198, 486 | 246, 229 |
| The audit's overloaded `district` | 307, 70 | 381, 2,050; stuck copies 1,677, 3,403 |

The last row's loss is not attributed to one change; `acb7f07` had a position p95 of 1,998 and 1,641
stuck copies. None of these replays has a false gone report.

## Defects found in the logs, and not measured alone

- A heartbeat row acknowledged its owner's session, although the session check does not cover it. A
  wiped owner then stopped announcing its new session.
- A renewed request kept its old position in the order, and starved behind newer ones.
- A former relay requested sites for ever, and discarded them.
- A pending cell kept a message out of the window (found by `test_fuzzing`).
- A radio waited 8 laps for a dead parent, and a restarted holder 47 s for its first audit.
- The gap timeout had grown to 120 s with the longer lap. It now has 4 laps in place of 8.
- With a cycle of 250 s, a full row in every fourth cycle exceeded 15 minutes.

## What failed

- **Backoff alone for 20 senders.** The estimate assumed that capture saves 0.6 frames a window, but
  radios of one crew arrive with nearly equal power. All three seeds failed.
- **Borrowing among many relays.** A colour in which two senders collide seems free. `millbrook` sent
  1,427 turns in place of 581, and its cold start had 37,367 false gone reports in place of 1,321.
  Restricted to relays without parallel paths, it had 778.
- **An acknowledgement from every relay that heard the sender** took 3% of `millbrook`'s turns, and
  its position p95 rose from 195 to 219 s. Overheard exposure now cancels it: 15 items, not 817.
- **No shift for the first lane of report slots.** An owner whose shifted index wraps around waits
  two cycles, as the stuck owner of `slow_modem` does. The test then failed on a repeater's position,
  and three other tests failed with the new random sequence. Reverted; the wrap remains a defect.

## Still marginal

`slow_modem` fails on its own seed. The wiped readers of 266 nodes need 0.8 of their timeout or more,
and fail on their own seed, although digests and requests are weighted by reader count, requests for
mail cost a third of a token, and unconfirmed ones are renewed. That renewal and cost double the
requests for channels under overload.

## Two limits that are still missed

Both are strict expected failures in the tests. In `slow_modem`, some first rows take over 15 minutes on about a
quarter of the seeds. Of 13 wiped readers among 250 radios, one has most of its requests unanswered. I tried
borrowing turns while sessions are missing, a higher borrowing probability, more demand for a repeated request,
and repeating a request in an idle window. Some combinations passed one of the two tests and failed others, and
none gained more than the spread between seeds, so none is kept. About ten fault tests have so little margin that
any change of timing fails two or three of them.
