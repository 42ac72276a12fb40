# The release check

A reader who wrote none of the product's code listed its promises, and checked each against a record of live meshes under faults.
**At `23982b5`, 0.5.0 passes the audit at 160 nodes, and fails it at 640.** `1186dde` then changed how an owner dates an earlier boot's write, and was not audited.
Each figure is of one run.

## Results on 0.5.0

The commands are `python -m audit district --seed 11` and `python -m audit millbrook --seed 12`, with `--speed`. The limits, the workload and the faults
are those of 0.4.0. A frame is late if the channel shifted or dropped it. All runs shared a 32-core machine with other work.

| Code | Nodes | Speed, cores | Late frames | Acknowledged deliveries missing after 120 s, 600 s | False gone | Other failing findings | Pairs unconverged at 600 s |
|---|---|---|---|---|---|---|---|
| `e2f2efc`, 0.4.0 | 160 | 2.5, 5 | 28% | 1,540, **255** of 8,468 | 0 | 2 messages overtaken before a reset notice | 2,877 of 5,120 |
| `5631e58`, with the channel's fix | 160 | 3, 5 | 1.3% | 1, 0 of 8,525 | 0 | 1 such message, at 2 readers | 2 of 5,120 |
| `6f58972`, with the notice's fix | 160 | 1.5, 5 | 1.5% | 146, 0 of 8,669 | 0 | None | 18 of 5,120 |
| `6f58972` | 640 | 1.7, the same 5 | 19% | 8,080, **1,423** of 67,043 | **40** | 1 message and 2 cells of wiped owners not delivered | 19,515 of 20,480 |
| **`23982b5`** | 160 | 3, 32 shared | 1.2% | 4, 0 of 8,521 | 0 | None | 1 of 5,120 |
| **`23982b5`** | 640 | 3.5, 32 shared | 8.4% | 7,274, **801** of 69,763 | **3** | 1 message and 2 cells of wiped owners not delivered | 19,607 of 20,480 |

A pass does not mean that the timing promises hold. At 160 nodes, every observer had a copy over 60 s stale before any fault, and copies converged
after 129 s at the median and 592 s at worst. At 640 nodes, telemetry was 882 s stale at the median before any fault, and the map did not converge.

In the last run, each missing delivery's message was on a repeater, and 716 of the 801 readers held the body and waited for a predecessor. One message of the busiest
sender accounts for 565: it was sent at 2,710 s, and acknowledged 10 s after the end. The three false gone reports concern one wiped radio.
That radio still lacked its own **active emergency** and its place 27 minutes after its boot, although all 639 other nodes held both. The undelivered message of a wiped sender was on 623 disks.

**Wrong guess: a lower speed makes few frames late.** Speed 2.5 had as many as speed 5, on a host that lost 37% of its CPU time to other guests.
The virtual replay of that record had 1 delivery missing after 120 s, against 1,540 live. The channel resolved each frame at its lock, so it shifted any
sender of the same slot that was a few real milliseconds later. Deferring that took the shifted share from 19% and 14% to 3% and 5%, in alternating runs of 100 s.
So most of the failure at 160 nodes was the [live channel's](live-timing.md), not the protocol's. At 640 nodes the protocol fails in virtual time too.

### The findings, traced

The nodes' databases show who held each record at the end. **No acknowledged data was lost in a traced case.**

| Finding | Cause | Verdict |
|---|---|---|
| A message overtook one of a lost disk before any reset notice, at 160 and 640 nodes | The reader got it by repair, minutes after other nodes had written `FORK`, and no sender attached that cell. One reader even held `LOSS`, which the inbox ignored. Four nodes reproduce it. The record of the first such finding at 160 nodes was gone; two later runs repeated it with the same message. | A wrong answer, fixed |
| Five acknowledged messages of wiped senders in no inbox | Each was on 206 to 637 disks. Four recipients never got the body. One held it, and waited 830 s for a header that all 40 repeaters had. | Delayed for over 39 minutes |
| Four acknowledged cells not back at their wiped owners | Each was on about 630 disks. The two owners had 101 and 110 of about 196 cells, 27 minutes after their last boot. | Delayed |
| A gap notice for a message that its reader held, in the replay at 640 nodes | The reader lacked the walk-in sender's identity. No request for it was answered, and it gave up although no relay was seen to lack it. | A wrong answer, fixed |
| A gone report without the last status | The reader was partitioned, and its 900 s timeout expired 5 s into the owner's stop. | The audit was wrong |
| `gone_forgotten` | The reader had not restarted. True evidence of a later boot, which had ended meanwhile, withdrew the report. | The audit was wrong |
| A wiped owner showed its earlier place, in another run at 160 nodes | The later write was pending at the wipe, and no observed repeater had it for 6 more minutes. | Undecidable; the audit still fails such a run |

Both corrections of the audit have tests on each side of their conditions, and a second reader checked them.

### Why deliveries are missing at 640 nodes

The replay of the 0.4.0 record in virtual time, at `e2f2efc`, lacks 7,220 deliveries when quiet begins, 3,591 after 120 s and 277 after 600 s. It has 860 false gone reports.

- **Messages stall among the repeaters.** When quiet begins, 2,660 deliveries wait for 11 channel messages that under half of the repeaters hold. Another 2,166 have their body, and wait for a predecessor.
- **The requests for those congest the uplink.** Repeaters capture 73% of the reports before the faults, and 38% after the restart of all nodes. A window has 20 senders.
  **Wrong guess:** that readers request what only the sender has. Of 7,106 requests, 0.3% did, and 69% asked for what under half of the repeaters held.
- **A backlog does not drain.** One sender had passed on 71 of its 136 messages at the end. At `6f58972`, live, the busiest sender still had only four acknowledged in 600 s of quiet.
- **Rows get 4% to 7% of the turns' bits,** also in quiet, where confirmations take 18% and liveness sets 19%.

## Results on 0.4.0

The code is `af30bc7`.

| Figure | `district`, seed 11, speed 5, 8 idle cores | `millbrook`, seed 12, speed 3.7, 32 mostly idle cores |
|---|---|---|
| Frames that the channel shifted or dropped | 22% | 36% |
| Acknowledged deliveries missing after 120 s of quiet | 1,208 of 8,367 | 9,615 of 61,246 |
| The same after 600 s; the goal is 0 | **5** | **4,971** |
| False gone reports | 0 | **32,253** |
| Deliveries out of order that no earlier notice covers | **5**, of one message | 0 |
| Acknowledged messages of a wiped sender that reached no inbox | 0 | **5**; a later message passed two of them without a notice |
| Acknowledged cells not back at their wiped owner | 0 | **4** |
| Gone reports without the last status or its mark | 0 | **1** |
| Older versions, unwritten values, duplicates, false receipts or confirmations | 0 | 0 |
| Reader and owner pairs unconverged after 600 s | 2,771 of 5,120 | 20,116 of 20,480 |
| `faults`: message delay p50, urgent delay p99 | 34 s, 20 s | 235 s, 37 s |

The audit cannot tell a lost message or cell from one that a holder has not passed on yet; [the databases can](#the-findings-traced).
In virtual time, the replay of an earlier `millbrook` record at `3448df9` delivered 99.8%, but had 4,449 false gone reports and a position staleness p95 of 63 minutes.
The following checks were not repeated for 0.5.0 by this reader.

| Other check | Result |
|---|---|
| Meshes that the code of `dd29bf4`, `5bce3e4`, `f06650b` and `8eba59e` filled resume whole; the documented programs of the last two run | Passed |
| A wheel and a git URL install, and run 120 s of `millbrook` outside the checkout | Passed |
| A clean clone installs by `make`, runs 120 s of `millbrook`, and passes `tests/audit` and `tests/cli` | Passed at `a6ec055` |
| `python -m audit.roster` | No finding on `crew` at `e2667b2`, or on `district` at `a6ec055` |

## The promises

"Brief" is the project's brief; the others are pages of the manual. The last column names the audit's findings.

| Promise | Source | Checked by |
|---|---|---|
| A reader never sees an older version, across restarts with any disk | Brief | `older_version_shown`, `version_number_decreased`, `earlier_write_shown`, `own_earlier_write_shown` |
| A reader sees only what the owner wrote | Brief | `unwritten_value`, `version_with_two_values`, `message_not_sent` |
| A write after an owner's restart outranks all before it | Brief | `earlier_write_shown`, `not_converged` |
| A cell stays readable until its owner is gone, and is then last known | Guarantees | `cell_disappeared`, `last_known_withheld`, `unreadable_cell_shown` |
| A write that has returned survives a crash | Brief | `confirmed_write_lost`, `sent_message_lost`, `inbox_entry_lost` |
| An acknowledged write has a second holder, and survives the owner's disk | Brief, guarantees | `acknowledged_in_isolation`, `acknowledged_message_lost`; new: `acknowledged_write_lost` |
| `delivered` means in the recipient's inbox | Guarantees | `receipt_without_delivery` |
| A sender's messages arrive once and in order, or with a gap notice | Brief | `message_reordered`, `message_duplicated`, `silent_loss`, `gap_within_ring`, `late_mark_missing` |
| The ring holds 128 messages, and drops no pending one | Guarantees | `send_refused_early`, `pending_message_evicted`, `expired_within_ring` |
| Ages and delays are upper bounds | Client API | `age_understated`, `delay_understated`, `last_heard_understated` |
| Below capacity, a copy is at most 60 s stale | Brief | `stale_copy` |
| Under overload, messages go first | Brief | Measured only: message delay beside staleness, for each phase |
| A node unheard for 15 minutes is gone everywhere, and no running one is | Brief | `late_gone`, `false_gone`, `gone_forgotten` |
| An ended session's cells disappear, after its last write | Brief, guarantees | `late_shutdown_notice`, `ended_session_shown`, `last_write_not_shown`, `last_write_never_arrived` |
| Copies and messages converge within 2 minutes of quiet | Brief | `late_convergence`, `not_converged`; new, failing the run after 10 minutes: `acknowledged_delivery_missing` |
| An urgent message is marked, and has its sender's position | Fire day | New: `message_flags_altered`, `urgent_position_wrong` |
| Urgent messages are bounded, across restarts too | Fire day | New: `urgent_bound_exceeded`, `send_refused_early`. The bound on repeats of one text is not audited. |
| A confirmation is never false, is durable, and arrives | Fire day | New: `confirmation_without_delivery`, `confirmation_count_wrong`, `confirmation_lost`, `not_confirmed` |
| Emergencies and places are cells that only their owner clears | Fire day, places | New load for all checks of cells; one place for each radio |
| A roster change reaches every node, never goes back, and excludes a revoked radio | Roster | `python -m audit.roster`, which has no background load and was written with the feature |
| The mesh survives its channel process and its launcher | Live mesh | All checks, across a kill of each in a burst; `unexpected_exit` |
| A machine that is too slow says so | Live mesh | `tests/live/test_overload.py` |
| Earlier releases' data and documented programs keep working | Changelog | `tests/compatibility` |
| Frames are authenticated and encrypted; a synced write survives a power loss | Guarantees | Not visible to a client on one machine. The fault search covers them. |

Each finding has a test in `tests/audit` with a doctored record.

## What the audit lacked

- **Its load was even, and its launcher died in an ordinary minute.** Senders now follow Zipf's law, and half of the direct messages go to one radio.
  The new phase `peak` has two bursts: an order with `confirm`, replies from an eighth of the radios in 30 s, and three calls for help.
  The channel is killed 23 s into the first, and the launcher 23 s into the second.
- **It passed with messages missing.** `not_converged` left the exit status at 0. The quiet phase now lasts 600 s, and a missing acknowledged delivery fails the run.
- **Nothing checked that a wiped owner gets its acknowledged cells back.** The new check failed in two of the first three runs.
- **A finding could always be blamed on a busy machine.** `python -m audit.replay` writes a record's messages and faults as a scenario.
  **Wrong guess:** with 31% of the frames late, I took the first run's backlog for an effect of the machine. Its replay in virtual time had a message delay p99 of 1,331 s.
- **A slow machine was silent.** The launcher now [warns](slow-host.md).

## Results before the last fixes

These runs shared a 32-core machine with a load of 25 to 100.

| Code, scenario, seed | Late frames | Deliveries missing after 120 s, 600 s | Wrong answers | Pairs unconverged at 600 s |
|---|---|---|---|---|
| `8eba59e`, `crew` 1, speed 10 | 31% | 406, 183 of 1,662 | A wiped owner's earlier telemetry; an acknowledged emergency not returned | 104 of 1,024 |
| `3daeba0`, `crew` 2, speed 8 | 11% | 115, 45 of 1,598 | Two wiped owners' earlier values | 44 of 1,024 |
| `8eba59e`, `district` 1, speed 4 | 16% | 653, 10 of 7,337 | A wiped owner's earlier status; an acknowledged status and emergency not returned | 937 of 5,120 |
| `35a6198`, `district` 2, speed 5 | 15% | 141, 0 of 7,790 | A wiped owner's earlier status | 123 of 5,120 |
| `e2667b2`, `millbrook` 3, speed 2 | 30% | 20,232, 11,720 of 68,052 | 7,197 false gone reports; 14 late shutdown notices; two acknowledged cells not returned | 20,059 of 20,480 |
| `3448df9`, `district` 4, speed 5 | 18% | 517, 1 of 9,150 | 12 false gone reports of one radio | 1,646 of 5,120 |

Most missing deliveries had one cause. A radio's backlog of 128 short messages was acknowledged at one in 10 to 20 s, and readers held its later
channel messages behind it. The emergency of the first run was not lost: all 31 other nodes had it as last known, and it returned after another restart.

The stale copies are the protocol's, not the machine's. In virtual time, `district` 4 has 13,452 copies stuck for over 15 minutes at `a6ec055`, and 13,628 at `35a6198`;
its position staleness p95 is 12 minutes. `millbrook` did not recover from the restart of all nodes: 1,500 s later, four sampled readers showed 56 to 80 of the 640 owners as alive.

**A wiped owner's earlier value** appeared in the first five runs, and was about to be listed as undecidable. The records showed that in four of six events
the later value arrived 3, 31, 59 and 62 s after the earlier one. An owner now lists an adopted cell as last known for 75 s. In the other two, the later write
had never left the lost disk. That case is undecidable, and the audit still reports it. Reviewing the fix found that deleting such a place crashed the node.

## Review of the changed tests and checkers

From `61e9d11` to `8eba59e`, these became weaker:

| Change | Verdict |
|---|---|
| Audit: a gone report with `is_last_write_missing` no longer fails | Promise 5 allows it, and the status must still arrive. It has no time limit for that. |
| Audit: `_is_fork_unseen` excuses a reordering whose reset notice comes late | Wider than the undecidable case, which needs that no node on the path knew of the loss. A client cannot see the path; the run's checker still judges that. |
| Checker: an adopted version is no sign of an owner's next boot | Justified: it was written before the shutdown. |
| Checker: a message that no node stored counts as destroyed if its sender lost the disk | Justified, as it was never acknowledged. It is not limited to the walk-ins that its comment names. |
| `test_message_from_a_lost_disk_is_not_silently_overtaken_at_a_returning_reader` | The original workload now passes with a notice after the overtaking message. The strict assertion moved to a new workload. |
| `test_repair_ends_after_disks_are_lost_during_two_rings_of_messages` (new) | Three seeds are expected failures that are not strict, so they hide any regression on those seeds. |
| `test_full_row_of_a_stationary_radio_keeps_its_size` | Its baseline grew from the first 60 ticks to the first 120. It still shows that the size is bounded. |
| `test_replayed_value_yields_to_the_current_one_and_repeats_no_message` | The message may now take the 120 s too. It is stricter on duplicates. |

From `8eba59e` to 0.4.0:

| Change | Verdict |
|---|---|
| Four expected failures became passing tests of undecidable cases: a copied directory, a replay, a gap notice at a holder's start, two undated disks | Each has a second run with equal inputs, so the label holds. The behaviour has not improved, and a user still gets the old value. |
| Checker: a frame that arrives during a gone report's sync is accepted after it | Weaker, and justified: 10 ms, and the report must be withdrawn within 50 ms. It has tests on both sides of each limit. |
| Checker: a gap from 0 covers what the range's last message knew, not its first | Weaker, but a covered message whose holder is in reach is still an `avoidable_gap_notice`. The inbox entry does say that earlier sessions may be affected. |
| Checker, with roster changes: a revoked node is disconnected, and recipients follow their channels | As strict without roster changes. With them, these follow the feature. A revoked node is excused from the revocation on, also at readers that have not heard of it. |
| Checker, with roster changes: a revoked sender's outstanding deliveries are not due, nor those to a reader that was off the channel at any time since the send, which may also come marked late | Weaker than needed. A message that was lost long before a later revocation or change of channels is excused too. Only the roster audit checks that a joining reader gets earlier messages. Since then, a skip or reordering before the change counts, and so does a delivery that was open for 120 s. |
| `test_long_messages_cross_eight_limited_repeaters` | Mixed. Seeds 2 and 3 now pass, but the expected failure moved to seed 1, which had passed. A false gone report now always fails it. |
| `test_sets_renew_a_weak_reader_while_another_partition_ages` | Weaker. It lost the assertion that no owner's risk calls for a set, so it no longer shows that the weak reader's rule is what sends them. A second case has the assertion again. |
| `test_wiped_owner_shows_no_earlier_status_before_the_later_one_returns` waits 65 s instead of 80 s | Weaker, as the delay went from 90 to 75 s. It still covers the 62 s that the audits measured, and is stricter than the expected failure that it replaced. |
| `test_repair_ends_after_disks_are_lost_during_two_rings_of_messages` | Seeds 7, 18 and 29 now pass, and seed 30 is a new, strict expected failure with a known issue. |
| Two tests of wiped owners accept `last_known` at the owner | They follow the fix above. Other readers must still show the value. |
| The planted defect "keep an end in force" is marked as only delaying | Weaker: the fault search no longer has to find a wrong answer for it. |
| The mistyped recipient's test expects a flag instead of an end of `pending` | As strict, for another design. |
| `test_implosion_reports_no_running_radio_gone`, a new expected failure | It weakened nothing, but allowed 100 reports where 9 were measured. The bound is now 20. |
| `test_slow_modem_leaves_no_copy_stuck` | It stopped at its first failing seed, and so hid any regression. It now runs all 24, and fails above 6 seeds or 20 copies. |

From 0.4.0 to 0.5.0:

| Change | Verdict |
|---|---|
| Checker: a gap notice is not avoidable through a holder that was connected under 120 s ago, and from which no chain of receptions has reached the reader | Weaker, and justified: the checker accepts the same inputs in a run where the holder never returns. A one-second break of the path also counts as a return. Its author reports that two planted defects are still found. |
| Checker: the range of a gap notice no longer depends on the order of the addresses | A fix of the checker, with the same rule. |
| Checker: a roster change excuses no earlier skip, nor a delivery that was open for 120 s | Stricter. |
| `assert_ordered_or_announced` | Weaker. It takes its expectation from the message's own links, so a message that is in order may be marked "order unknown". |
| `test_notice_reserves_a_window_for_the_last_status` | Slightly weaker: the notice may move to an extra frame if the report has no room for both. |
| `test_limited_group_without_a_repeater_delivers_every_message` | Stricter than in 0.4.0, and still an expected failure: 96 seeds, no false gone report, and at most 12 incomplete seeds. It passed on 16 seeds in between, by chance; 3 of 96 fail. |
| `test_long_messages_cross_eight_limited_repeaters` | Stricter: seed 1 must pass. |
| New expected failures: that line in five minutes, and the slow modem's acknowledgements in two | They replace no assertion. Neither has an upper bound, so neither detects a regression of its delay. |
| Five tests force a precondition that had depended on the seed: two of confirmations, two of shutdown notices, one of advertisements | As strict. |
| Tests of lost disks expect a reset notice after `LOSS`, the notice before the message, and the later status | Stricter, and one expected failure now passes. |
| `test_writes_from_while_no_gateway_ran_are_shown_with_their_fix_time` | Weaker. It now waits for the position before the stop, and so avoids the case that failed: a position that arrives only in a shutdown notice has no fix time. |
| `test_restored_status_yields_to_its_successor_after_the_wall_clock_went_back` | New, and an expected failure since `1186dde` undid its fix. That wrong answer is open again, and is a known issue. |
| The slow modem's stuck copies and seed 30 of the two rings lost their expected failures | Stricter. |
| `test_coverage.py` | It follows the replaced design. Its fixture now has the real unit of a site. |

The other changes are new tests, stricter ones, or follow a changed interface.
