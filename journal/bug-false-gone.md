# Running radios are reported gone

**Fixed without faults; open, and rare, under faults.** Found by the checker on the
reference scenarios.

## The budget

A report is false if the owner was connected for 8 of the last 14.5 minutes. A partition or a crash can come
at any time, so every reader needs evidence of every owner that is at most 510 s old. A cycle of `millbrook`
takes 183 s. Two lost reports in a row therefore exceed the budget, before any delay in the turns.

## Causes and fixes

1. **Liveness sets were too short.** At 100 bits a set covered a sixteenth of the roster, or was 10 minutes
   old. It may now grow to one bit for each owner. A set that would still be old alternates with a newer one
   without its exceptions' ages, which is coded as distances alone.
2. **Every relay sent the same set.** That took 7 to 30% of the turns. Now about six of the relays that a
   node hears send a longer, newer one.
3. **An unheard owner did nothing more.** In a partition of `implosion`, three trucks heard repeaters that
   did not hear them. Each sent one report in a cycle and a window in about 400 s. The rule for windows divided
   by the number of stale owners, of which the other side of the partition supplied 300. An owner without an
   echo for 7 minutes now uses an idle window in each cycle, with its route.
4. **Its neighbours' evidence was not used.** Up to 20 radios had heard such an owner within the last minute.
   They now vouch for it in their own reports, which takes no further frame.
5. **Requests destroyed reports.** Radios sent 340 to 940 requests in 300 s into the slots of 980 reports, and
   relays captured 62 to 84% of the reports instead of 92%. A radio hears too few others to notice. Relays now
   signal congestion.
6. **Sets without ages crossed only as many hops as fit into a minute.** A relay dated their owners to the set's step, and a
   minute later left them out of its own. All relays then kept one step for three minutes, which fix 9 has replaced. On `thousand` at 900 s, the pairs with
   evidence older than 10 minutes fell from 192,301 to 13,654; that run also had a repeater fewer whose turns collided.
7. **One window in a cycle gave an unheard owner two chances.** In the second half of the timeout, it now uses an idle window
   each minute.
8. **[Needless relays](bug-cold-start-recruits-radios.md) destroyed turns for 14 minutes after a cold start.**
9. **Most sets renewed nothing.** On `churn` at 2,400 s, some repeater had heard 90% of the owners within 3 minutes, but each
   showed about 40% of them as 7 minutes old or more. Relays chose a set's step and range at random, repeated what they had just heard, and
   sent no set in the first 10 minutes. They now choose by [expiry risk](#expiry-risk).

10. **A partition aged the sets.** From 7 to 15 minutes after a partition, the other side's owners are exceptions, so the sets with ages that fit
    were 9 or 10 minutes old. Rows served most readers, so the expiry risks called for no other set. On `settle`, a truck that received a fifth of the turns
    got no evidence of two owners for 15 minutes, although its relays' was 1 to 4 minutes old. Among many relays, three in four such sets are now
    replaced by one without ages that is 5 minutes old. [The numbers](#sets-during-a-partition) are below.

## Sets during a partition

Pairs whose reader hears a relay with evidence under 400 s old, by the age of the reader's own. Means of samples 50 s apart, from one
state of `settle` seed 3, from 2,000 to 2,500 s. Each variant ran once. On `churn`, neither changed these figures by 1%.

| Replacement | Over 510 s | Over 630 s | Over 750 s | Rows in a turn |
|---|---|---|---|---|
| None | 407 | 91 | 4.9 | 19.3 |
| The set with the best expiry gain, however small | 352 | 80 | 1.2 | 19.5 |
| **A set that is 5 minutes old** | 366 | 74 | 0 | 19.4 |

It costs no airtime. Test: `test_sets_renew_a_weak_reader_while_another_partition_ages`.

## Expiry risk

Pairs with evidence over 510 s old, as the mean of samples 50 s apart, and the share of the turns that sets took. Each variant ran once from one
state: `churn` seed 1 from 2,000 to 2,500 s, and `thousand` seed 2 from 800 to 1,300 s. Nodes that no repeater had heard for 300 s are left out.

| Least gain for a bit | Risk that a send leaves | `churn` | `thousand` |
|---|---|---|---|
| Random choice | | 5,827, 16% | 111,519, 17% |
| 0.3 | 0.2 | 50,025, 13% | 266,989, 9% |
| 0.3 | 0.45 | 14,604, 10% | 124,916, 11% |
| 0.3 | 0.72 | 4,444, 12% | 160,542, 11% |
| 0.1 | 0.67 | 1,515, 15% | 59,231, 15% |
| 0.1 | 0.5 | 2,303, 17% | 24,723, 14% |
| **0.1, and heartbeats by risk** | 0.5 | 1,732, 16% | 16,908, 16% |

The rows also differ in how often sets with ages were sent. On `millbrook`, the last variant left positions and telemetry as fresh as before.

- **Wrong guess: relays should answer the stale exceptions in each other's sets with heartbeats.** That gained 6% on `churn`.
- **Wrong guess: rows die out because overheard sends all come from one side.** Separate lags for both directions of the valley changed
  `millbrook`'s mean position lag from 126 to 127 or 133 s, and made telemetry worse.

## Measurements

False gone reports in single runs on each scenario's own seed, with the duration in seconds. Each row includes
those above it, so causes 2 to 5 were not each measured alone. [Benchmarks](../docs/benchmarks.md) has the
present figures.

| Fixes | `millbrook` | `implosion` | `churn` | `surge`, seed 1 |
|---|---|---|---|---|
| None | 647 (2,400) | 5,736 (3,900) | 9,305 (3,000) | |
| 1, and the other fixes of repair and access | 0 (4,500) | 1,221 (3,300) | 489 (4,500) | 8,258 (2,400) |
| 2, and [sessions](bug-missing-sessions.md) | 0 (2,400) | | 581 (2,400) | |
| 5 | 0 (2,400) | | 91 (2,400) | 7,148 (2,400) |
| 4 for a random neighbour; 3 without the route, in busy windows too | 0 (3,300) | 1,248 (3,000) | 8 (3,000) | 11,558 (2,400) |
| **4 for the stalest neighbour; 3 as above** | 0 (3,300) | 9 (2,800) | 34 (4,500) | 105 (2,400) |

- **Wrong guess: six senders are always enough.** Under overload rows carry no evidence, and the 99th percentile
  of its age rose from 540 to 690 s on `surge`. All relays now send a set as it ages.
- **Wrong guess: any stale neighbour is worth a report's spare bits.** On `surge` a fifth of the owners are 5
  minutes stale, so a random choice rarely met the few that were about to expire.
- Windows for unheard owners cost messages under overload: `surge` delivered 0.990 instead of 0.999 in the row
  that used busy windows, which also answered requests for parity before messages.

## Gain and cost of all the protocol's fixes

Whole runs, worst of seeds 1 to 3: before (`526bfea`), with fixes 1 to 5 (`c375938`), and with all of them and those of the
[collapse under overload](bug-overload-collapse.md) (`f82124d`).

| Scenario | False gone | Delivered | Position p95 (s) |
|---|---|---|---|
| `millbrook` | 647, 0, 0 | 1, 1, 1 | 209, 330, 382 |
| `settle` | 5,099, 0, 0 | 1, 1, 1 | |
| `wide` | 8,558, 0, 0 | 0.99986, 0.99975, 0.99998 | 790, 1,007, 991 |
| `churn` | 11,983, 45, 102 | 0.99694, 0.99979, 1 | 1,172, 2,815, 2,902 |
| `implosion` | 9,701, 1,037, 414 | 1, 1, 1 | |
| `thousand` | 1,295,570, 1,081, **5,454** | 0.99998, 0.99996, 0.99998 | 2,596, 3,636, 2,857 |
| `surge` | 212,681, 37,974, 204 | 0.95341, 0.83492, 0.99998 | 2,239, 4,147, 2,678 |

The rise on `thousand` was one seed's cold start: causes 8 and 9. With their fixes and that of the
[parent selection](bug-unheard-radio-keeps-weak-parents.md), at `d303026`, the worst seeds have 13 false reports on `churn`, 5 on `settle` and 1 on
`implosion`, and the other seven scenarios none. Two on `settle`, at `9b6f197`, were traced to cause 10.

At `8b5b271`, `churn` has 11, 26 and 8 on seeds 1 to 3, against 5, 1 and 7 at `9b6f197`. They come in groups: 12 of the 26 are at one reader, whose
connection exceeded the 8 minutes by under a second. With only cause 10 and the digests of changed mail, seed 1 had 6. Whether a later fix or the redrawn collisions
caused the rise is not traced. The other nine scenarios have none on three seeds.

The message p99 of `make gate` went from 43.6 s to 50.9, 44.4, 46.7 and 53.2 s over four merges of these and other fixes, so its baseline is now 53 s.
Whether a fix or the redrawn collisions caused that is not traced.

## What remains

On `implosion`, [trucks among the other partition's repeaters](bug-unheard-radio-keeps-weak-parents.md) come within two minutes of
the timeout.

On `thousand`, a cycle takes 251 s and the cold start over 25 minutes, so one lost report exceeds the budget.
On `churn` at `9b6f197`, all 13 reports of three seeds were at readers that had been cut off for 4 to 7 minutes, with evidence that was
8 to 11 minutes old by then. Most came after the period with 25% frame loss. Such a reader cannot tell the owner from one that died after that evidence. A dead owner and one whose frames are all lost look
alike, so no protocol can remove the last of these; a shorter cycle could remove most.

## Tests

`tests/protocol/test_liveness.py`, `test_expiry_risks.py`, `test_vouching.py`, `test_congestion.py` and
`test_overloaded_mesh_reports_no_running_radio_gone`. The remainder is `test_churn_reports_no_running_radio_gone`.
