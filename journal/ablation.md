# What each transport rule gains

**Question for a cluster:** which rules of `sync/` and `access/` can go? Each of 35 rules is switched off alone, and that build runs a valley,
an overload, three canyons, three handheld chains, a crew and the protocol's tests. That is 35 core-hours, or over an hour of a whole 32-core machine.

Each cell is message p99 / position p95 in seconds. `millbrook` and `surge` are seed 1, cut to 2,400 s, with turns of 143 B. Canyons (15 hops, 90 radios) and
chains (80 radios) are medians of three seeds. The last column counts the tests of `tests/protocol` and `tests/field_faults` that fail without the rule.

| Without | `millbrook` | `surge` | Canyon | Chain | Tests |
|---|---|---|---|---|---|
| Nothing | 33 / 206 | 234 / 1,731 | 117 / 112 | 45 / 56 | 0 |
| A radio relays for a dead owner's row | 33 / 206 | 234 / 1,731 | 56 / 106 | 38 / 55 | 3 |
| A turn with only the clock | 33 / 206 | 234 / 1,731 | 117 / 112 | 45 / 56 | 0 |
| Probes in the report slot | 33 / 206 | 234 / 1,731 | 65 / 106 | 32 / 57 | 1 |
| Answering a hidden relay | 27 / 216 | 234 / 1,731 | 71 / 115 | 30 / 59 | 1 |
| A recruited radio repeats repeaters | 26 / 213 | 145 / 1,724 | 94 / 104 | 36 / 56 | 1 |
| An isolated radio skips turns | 33 / 206 | 234 / 1,731 | 78 / 112 | 34 / 56 | 0 |
| Fewer reports without spare airtime | 33 / 206 | 234 / 1,731 | 117 / 112 | 45 / 56 | 2 |
| Borrowed turns | 33 / 207 | 163 / 1,711 | 74 / 109 | 84 / 56 | 3 |
| Windows for a radio that relays among repeaters | 33 / 206 | 234 / 1,731 | 117 / 112 | 45 / 56 | 1 |
| All sites for a new peer (**deleted**) | 28 / 204 | 146 / 1,714 | 134 / 105 | 35 / 57 | 0 |
| Relays use windows on a single path | 33 / 206 | 234 / 1,731 | 205 / 107 | 35 / 57 | 0 |
| Repeats of a shutdown notice | 33 / 206 | 234 / 1,731 | 117 / 112 | 45 / 56 | 2 |
| A peer's report of received turns | 28 / 209 | 244 / 1,731 | 121 / 98 | 31 / 56 | 1 |
| Lag for versions that earlier hops dropped (**deleted**) | 32 / 204 | 115 / 1,716 | 56 / 113 | 36 / 54 | 0 |
| Lag for missed reports | 35 / 201 | 90 / 1,888 | 50 / 105 | 45 / 56 | 1 |
| Lag for a relay's outdated row (**deleted**) | 33 / 206 | 234 / 1,731 | 102 / 103 | 32 / 58 | 0 |
| Undoing the exposure of lost turns | 27 / 202 | 234 / 1,731 | 81 / 107 | 36 / 57 | 1 |
| Periodic full rows on a single path | 33 / 206 | 234 / 1,731 | 61 / 99 | 30 / 55 | 1 |
| Priority beside another row | 32 / 211 | 255 / 1,795 | 48 / 120 | 41 / 58 | 0 |
| Repeats of a stopped owner's fix (**deleted**) | 23 / 204 | 203 / 1,780 | 117 / 112 | 45 / 56 | 0 |
| A window for a set's stale owners (**deleted**) | 23 / 208 | 119 / 1,795 | 63 / 101 | 45 / 56 | 0 |
| A window for unechoed cells | 36 / 213 | 158 / 1,737 | 117 / 112 | 45 / 56 | 1 |
| A window for old evidence at the report slot (**deleted**) | 33 / 206 | 205 / 1,754 | 117 / 112 | 45 / 56 | 0 |
| Admission of requests | 29 / 208 | 195 / 1,686 | 117 / 112 | 45 / 56 | 1 |
| Vouching | 32 / 206 | 92 / 1,737 | 117 / 112 | 34 / 56 | 1 |
| Window grants | 32 / 206 | 195 / 1,862 | 110 / 108 | 54 / 60 | 5 |
| Knowing that windows are congested | 27 / 207 | 203 / 1,792 | 117 / 105 | 45 / 56 | 1 |
| The estimate of interference | 25 / 204 | 137 / 1,754 | 143 / 113 | 33 / 58 | 2 |
| Waiting for a new root to spread | 30 / 206 | 178 / 1,631 | 52 / 105 | 68 / 56 | 1 |
| A penalty for a failed recruitment (**deleted**) | 33 / 206 | 234 / 1,731 | 78 / 106 | 31 / 55 | 0 |
| Recruiting without an offer | 33 / 206 | 234 / 1,731 | 117 / 112 | 32 / 59 | 1 |
| Lower power for strong radios | 27 / 214 | 169 / 1,847 | 78 / 112 | 45 / 56 | 0 |
| Avoiding a repeater's further colours | 28 / 214 | 234 / 1,731 | 53 / 95 | 104 / 58 | 1 |
| Leaving a shared site colour | 33 / 206 | 234 / 1,731 | 117 / 112 | 45 / 56 | 1 |
| A liveness set in a window | 33 / 206 | 230 / 1,758 | 73 / 112 | 59 / 56 | 1 |

**The noise exceeds nearly every effect.** Any change alters which frames collide, and p99 then moves between 23 and 36 s on `millbrook`, 90 and 255 s
on `surge`, and 40 and 440 s in one canyon. So these runs can only show that no single rule is worth a factor of two there. The rules serve
partitions, duty limits and one-way links, which these scenarios lack, and their gain shows in their tests.

A rule was deleted if it changed some run, lost nothing visible, and failed no test. That is 7 rules and about 90 lines. Three others that fail no test
stay: the clock turn and the skipped turns act only in partitions, and windows for relays are the only second path on a line. The priority beside another
row and the lower power each gain 4 to 7% of `surge`'s position p95.

**`protocol/` is therefore not under 9,000 lines.** Deleting rules one at a time cannot get there. Sparse and dense meshes now take separate
branches in about twenty places, and a smaller design has to replace the rules for sparse meshes as a whole.

Not ablated: the rules of repair, of the duty limit and of urgent records.
