# A revocation took half an hour over a lossy link

**Found by** the fault search (seed 8500724 with `--fire-day --roster`), as a split of the key and a gap notice.

**Cause.** After a burst of 18 turns, announcements get one turn in eight laps, because a revoked radio can prompt them at will. At a loss of 70%, that burst ended before the record was whole in 5 of 24 seeds.

**Fix.** For 15 minutes after an address that is not revoked is first heard under a retired key, the rate is four times as high. That passed the test, with 580 s instead of 1,810 s,
but by chance: other changes redrew it, and two seeds exceeded 600 s. A turn held 86 of the record's 93 bytes, and half of the answers were four short fragments, which all have to arrive.

| Beside the higher rate | Of 96 seeds, over 600 s |
|---|---|
| Four of five answers are whole | 5 |
| Those follow each other without a prompt | 3 |
| Each turn omits other bytes, and half of the whole answers end with the window instead of starting with it | 5 |
| That and the first row | 3 |
| **All three** | 2 |

The 24 seeds of the test now take up to 280 s. **About one run in 50 still exceeds 10 minutes,** because the receiver's own turns leave it about one whole answer in seven.

**Not built.** A request that is authenticated under the pairwise key, and an erasure code. Each needs a new frame, and the first also crosses the lossy link.

**Cost.** A revoked radio with changed software can use other addresses, and so take a turn in two laps. It could jam them all. A member that hears no announcement costs that much for 15 minutes.

**A second bug** showed in seed 9700493: twelve radios announced in one window. With two revocations in force, none recognized another's answer as its own. A node now does once that sender has announced all of them.
Eight radios then send 71 answers in 20 minutes instead of 147.

**Tests.** In `tests/field_faults/test_key_changes.py`: `test_late_revocation_crosses_a_lossy_link_before_radios_are_reported_gone`, and the two after it.
