# Meshes often need more than 120 s to converge after faults (open)

**Found by** the fault search. From seed 5100001, 22 of the first 500 `tiny` and `small` cases failed, and 28 of the first
45 `medium` ones; at `5bce3e4`, 29 of those 45. After the later fixes, 27 of the 45 failed, and 21 of 500 fresh `tiny` and
`small` cases from seed 6200001. All failures were then late convergence or stuck copies.

**Fixed.** A relay without spare airtime advertised one digest in an otherwise empty turn, and a matching digest from one
side of a chain postponed its own for the other side. One difference went unnoticed for 280 s. Both are changed
(`test_idle_relay_without_spare_airtime_advertises_several_digests`), but the number of failed cases did not fall: 19
before, 21 after.

**Also fixed, without a measurable gain.** In 15 of 17 failing `tiny` cases, a relaying radio had no airtime left.
Traces showed these uses of it (tests/protocol/test_wasted_airtime.py):

- Radios reported every 5 s, although an echo takes a lap of 13 s. Below half of their budget they now wait for a lap.
- A newly recruited relay assumed a cold start and sent parity, and parity that covered all sessions never lowered its own share.
- A requested session was left to parity, which cannot replace its predecessor.
- Under a backlog, nothing acknowledged a relay's own session, so it repeated that in most turns.
- Several radios relayed for 18 laps to offer the same sessions. Only offered messages now count, and the lease is half as long.

| Failed `tiny` seeds | Before | After |
|---|---|---|
| 45 that were chosen as slow, some of them traced | 19 | 10 |
| 500 fresh ones from 8100000; before is `7be78c5` | 10 | 13 |
| Of those, without convergence in 300 s | 4 | 2 |

The first row also had later announcements of sessions, which broke two tests and were taken out. The other rows include
all other protocol changes since `7be78c5`. Of 24 fresh `medium` seeds from 8100000, 12 fail. 8100030 also had a false gone
report, which was not traced and no longer occurs.

With [the repair of rows](bug-unchanged-rows-displace-repair.md), 11 of those 24 fail, against 14 on the commit before it.
Of 400 fresh `tiny` seeds from 9500000, 13 fail against 14.

**Tried, and dropped.** All on `medium` seeds from 7000000.

| Change | Failed without, with |
|---|---|
| A hash of two bits for every bucket, and of one bit for every row, in each turn | 28, 33 of 40 |
| The same, with unchanged full rows only after a restart and less parity | 28, 30 of 40 |
| More hysteresis in the choice of a parent, with less parity and shorter leases | 24, 23 of 32 |
| The same, with 12 colours | 24, 26 of 32 |

So finding differences sooner does not help. In failing cases the turns are full: mostly 2 to 4% of their bits are free.

**Also tried, and dropped.** On 30 `medium` seeds, or the 42 slowest of 600 `tiny` ones, from 9000000.

| Change | Without, with |
|---|---|
| Retries a lap apart; beside a backlog, fewer digests and rows; requests ahead of parity | 17, 18 `tiny` cases fail |
| Requests ahead of parity, with `cellmesh generate` meshes of about 50 radios | Mean time to all sessions: 191, 159 s after 30% are wiped, but 104, 140 s in a cold start |
| A cost of recruiting that grows with the relaying radios in range | 8, 5 `medium` cases have no difference after 120 s |

**The ledger** of those `medium` cases, from the end of the faults to 120 s of quiet, in shares of the turns' bits:

| Use | Share |
|---|---|
| Entries that were new to a receiver | 14% |
| Entries that were new to none | 18% |
| Rows and sketches | 28% |
| Headers, routes and turn usage | 17% |
| Digests, requests, inventories and acknowledgements | 12% |
| Parity | 6% |

**Capacity.** A radio's 10% of the air pays for one turn in a lap, with two or three short messages. Once its bucket is
empty, it passes on about 25 messages in 120 s. In five of the 18 failing `tiny` cases, over 130 deliveries were unmade after 100 s.

**Traced, and not fixed.**

- Failing `medium` chains and canyons have 13 to 29 relays on eight colours. Each gets about nine turns in 120 s, and often a
  quarter of them report lost turns.
- Lost turns make nodes recruit further relays, which collide in turn. In 9000145, over half of the 59 nodes relayed.
- After overlapping restarts, parity can take two fifths of the turns (9000257), although it cannot replace a session.
- A radio that no repeater hears can keep a parent that receives only a third of its frames.
- Hundreds of short messages and receipts, each repeated by every relay, exceed what the turns carry in 120 s.
- With 30 or more nodes, three to four own entries compete for each window. A long message needs eight windows, and no
  relay says which fragments it lacks.
- Recruited radios take the colours that repeaters had reused, and collide with repeaters that they do not hear.
- A gap notice needs over 80 s without any sign of a holder, which leaves little of the 120 s.

**Test.** `test_medium_meshes_converge` in tests/soak/test_quick_seeds.py, a slow expected failure.
