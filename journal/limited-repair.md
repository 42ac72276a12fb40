# Limited radios share the repair, and deep chains keep airtime for waves

**Problem.** At a duty cycle of 0.01, 33 of 46 fresh cases of `cellmesh soak --fire-day --season` gave a wrong answer, and 24 of 33 with `--roster`.
[The sweep](limited-sweep.md#open) had also brought false gone reports. Traces of every frame showed that relays were the only source of repair, while their radios
spent a fifth of their airtime on retries that no relay could afford to acknowledge.

**Decision.** [The protocol](../docs/protocol.md#under-a-duty-cycle-limit) has the rules. Only meshes with limited turns send anything different.

## Mail

The 46 tiny cases among seeds 320000 to 320800. Each row adds to the one before. Any change redraws the collisions, which moves a count by about 3.

| Change | Wrong | With a stall | With a false gone report |
|---|---|---|---|
| None | 33 | 29 | 7 |
| One acknowledgement for a frame, answers by radios, routine filters | 34 | 27 | 13 |
| Awaited records first, and 256 bits of mail at a low balance | 25 | 20 | 10 |
| The rules for evidence and the clock below | 22 | 17 | 7 |
| First sends before retries, and the proof of an eviction first | 21 | 14 | 7 |
| Answers before requests, and at least 500 bits in their frame | 21 | 19 | 5 |
| A backlog before filters | 23 | 18 | 6 |

The stalls are those at the end of a case. After 1,500 s more, 7 cases had one before and 3 to 8 in the later rows, so that did not improve.

**Failed.** Two or three windows in a round changed neither the stalls nor the weak radios' delays. With answers from every holder, the windows of a valley of 100 radios
had 6 frames each. With one answer, a canyon lost the help. A longer wait for the filter after a missed turn took that canyon from about 90 to 80%.
Announcements in place of all key queries gave false gone reports in 4 of 53 cases, against 3.

**Cost.** A radio sends a filter every 405 s or more, and a relay the clock in every sweep. In valleys of 100 radios the median message took 73 and 162 s, against 25 and 245 s,
and the position p95 is 3,700 s, against 2,700 and 3,700.

Of 66 cases among seeds 324000 to 325600, which chose nothing, 45 gave a wrong answer before and 30 after: 11 and 8 a false gone report, and 17 and 10 a stall after 1,500 s more.
The later figures include other changes of this version.

## Evidence

Two outages of a line of 8 repeaters gave false gone reports in 5 of 12 runs, and now in none of 12; an earlier variant had 1 of 30.
[The bug](bug-limited-outage-gives-false-gone.md) has the causes. Twelve radios without a repeater have none in 96 runs, against 2, and 9 incomplete runs, against 17.

Cold starts of 25 hops, seeds 21 to 28 and 101 to 116, which chose the variant. The age is the mean of each run's oldest evidence of a repeater.

| Variant | Runs with false gone reports | Age (s) |
|---|---|---|
| Before (seeds 101 to 116) | 1 of 16 | 778 |
| The rules above (seeds 21 to 28) | 5 of 8 | 866 |
| A reserve for waves from the roster's ends, for 10 minutes | 6 | 803 |
| A renewal for a late child, without that reserve | 7 | 815 |
| Both, no early answers, and no reserve for the notice | 4 | 750 |
| Those, with the reserve for 15 minutes | 2 | 746 |
| Those, with retries twice as fast | 3 | 728 |
| **Those, with turns by the roster's order** | 1 | 664 |

Over half of the lost frames were collisions with a neighbour, and the last row removes those. Runs of 2,800 s then had no false gone report on 12 seeds, against 3 of 12 others, and deliver 63%, against 65%.
**Failed:** longer timeouts and four retries of a stage (5 of 12 runs), and no mail at a low balance (no gain).

## Open

- **The roster's order.** The last gain needs a roster that lists a chain's repeaters in order. Shuffled, 2 of 12 cold starts have false gone reports, against 1 before.
  Test: `test_no_cold_start_of_25_limited_hops_in_any_roster_order_gives_a_false_gone_report`.
- **Overload.** About half of the season's limited cases still stall. The table counts each record that was sent at all once, at its shortest, each call with one frame of 265 bits,
  and two turns of 400 bits for each sweep. It has no acknowledgement, retry, or frame for mail. A relay that has to carry all of them is at or over its limit:

  | Seed | Calls | Other records | Sweeps | Sum | A node accrues |
  |---|---|---|---|---|---|
  | 320978, with `--roster` | 7,739 | 27,811 | 9,443 | 44,993 | 29,129 |
  | 320865, with `--roster` | 10,237 | 29,882 | 10,939 | 51,058 | 33,745 |
  | 320601 | 5,555 | 31,419 | 9,855 | 46,829 | 30,400 |
  | 320252 | 4,033 | 13,527 | 6,886 | 24,446 | 21,241 |
  | 320583 | 2,178 | 11,870 | 7,375 | 21,423 | 22,749 |

  That is no bound for a mesh in which radios reach each other, and the protocol is not at it: of a busy relay's airtime, 38% is preambles and envelopes, 19% new records and 17% records that
  no receiver lacked. Some cases still stall 35 minutes after their last fault. Test: `test_no_message_stalls_in_an_overloaded_limited_group`.
- **Revocations.** Each takes a second of airtime at each hop, and a node that boots can announce one only after 210 s. Several within minutes, beside calls, give false gone reports: in 3 of 53 fresh cases with `--roster`, and 7 of 35 others had a false gone report of some cause.
  Test: `test_revocations_beside_calls_give_no_gone_report_in_a_limited_group`.
- **Radios behind radios.** A tester (a model) saw a cold start in which the first radio of such a chain sent no turn for 24 minutes. 2 of 120 seeds have false gone reports; we did not trace them.
  Test: `test_cold_start_of_a_limited_chain_of_radios_gives_no_gone_report`.
- **Shutdown notices** are late where the only relay that has one lacks the airtime. A stop [just after a restart](bug-shutdown-notice-lost.md) is unchanged: a frame needs 42 s of accrual, and the node has 30.
- **A sole repeater.** After it restarts, the slowest message takes 467 s on average, against 601, and an urgent one 113 s, against 295. After it dies, they take 536 and 182 s, against 946 and 411.
  A boot starts with an empty bucket. Test: `test_message_crosses_a_limited_repeater_within_two_minutes_of_its_restart`.
