# The checker said "kept" for histories that break a promise

Found by a model's design review of 0.5.0, which wrote a history or planted a defect for each rule below. All ended with exit status 0.

**Cause.** Each rule had been written for the history in front of it, with the widest excuse that made that history pass. Three also asked the
product for the evidence against it: a shutdown was due only if some reader had reported it.

| What passed | The rule now | Test in tests/analysis |
|---|---|---|
| Every reader ignores a shutdown | It is due once a node has accepted every frame of the stop, whichever carried the notice | `test_shutdown_that_every_reader_ignores_breaks_the_promise` |
| An owner replaces its own unacknowledged write by an earlier one | Each store is compared with the last on that disk | `test_owner_must_not_replace_an_unacknowledged_write_by_an_earlier_one` |
| A clear wins a tie against a call for help | Only the call may win | `test_order_across_a_lost_disk_never_ends_an_emergency` |
| Holders evict an acknowledged message, and a bystander is wiped | Only a message that no holder evicted is excused | `test_wipe_of_a_bystander_excuses_no_eviction` |
| A message that was pending at a wipe is skipped, although others have it | It is destroyed only with its last copy | `test_unacknowledged_message_is_destroyed_only_with_its_last_copy` |
| A wiped reader skips what its old disk had | Each disk is judged | `test_delivery_on_a_lost_disk_does_not_count` |
| A gap notice for a delivered or unsent number | `false_gap_notice` | `test_gap_notice_must_name_missing_messages` |
| A sender knows of its lost disk through a cell, and tells nobody | It owes a reset notice | `test_sender_that_adopted_a_cell_owes_a_reset_notice` |
| A last message never arrives | [`message_stalled`](stall-or-delay.md) | `test_last_message_needs_an_outcome_within_20_connected_minutes` |
| A reader holds a readable message and never shows it | `held_message_withheld` | `test_message_on_the_disk_of_its_reader_must_enter_the_inbox` |
| A radio stays gone while it is heard, or over a flapping path | `gone_while_connected` | `test_report_must_be_withdrawn_once_the_owner_is_back`, `test_connected_time_is_summed_across_a_partition` |
| A second copy is only in memory | The host records what a node lists at its boot | `test_second_copy_must_survive_the_restart_of_its_holder` |
| Flags, positions and ages are dropped | The host records them | `test_delivery_has_the_flags_and_the_position_of_the_send`, `test_age_of_a_cell_counts_from_its_write` |
| A one-second break makes a holder one that has just returned | Connected time adds up from when the reader has a later message | `test_brief_break_does_not_make_a_holder_one_that_has_just_returned` |
| A replay excuses a regression at any reader | Only at its receiver, and only if that has lost a disk | `test_replay_explains_only_what_its_receiver_cannot_know`, in tests/soak |

The audit had three of these holes too: a wiped reader's skip, a sender that knew of its loss, and an attached run without its last message.
A last write that is announced as missing now has 600 s to arrive.

**Black-box reads instead of the product's word.** The protocol could have named each synced copy of another owner, as it names its messages.
A defect could then name a copy without storing it. The host calls `list_owners` at a boot instead, and `get_owner` every 3 minutes for ages.

**Cost.** History format 3. A protocol's `list_owners` and `get_owner` now run in simulations too.

## Wrong guesses

Real runs showed three of the new rules to accuse the product wrongly:

- *One accepted frame must withdraw a gone report.* A reader that has just booted uses its first frames only to set its clock, and withdrew the report
  2 to 21 s later (`--season` seeds 8, 28 and 111). The rule needs frames that span a minute.
- *All connected time adds up to the 8 minutes.* An owner in a loop of short boots is connected throughout, and sends nothing (seed 26). The sum counts
  only the time in which both have run for 300 s.
- *A held message must be shown within 20 minutes.* In `churn`, a truck at the edge of range held one for 25 minutes, and was connected for 6 of them.
  It could not ask for the predecessor. Only connected time counts, so that run is "missed".

## What stays excused

- An owner and a reader that both lose a later write with their disks may show the earlier one. The audit reports that.
- A shutdown of which no node has every frame, and which no reader reports. The history does not say which frame carries the notice.
- The history has a reader's held clear, not the call that its view shows instead. `soak/calls.py` and the audit check the lists of calls.
