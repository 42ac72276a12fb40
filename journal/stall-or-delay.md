# When a missing message is a wrong answer

**Problem.** A finite history cannot show that a message never arrives. The checker called a last message that was missing after 30 connected minutes
only slow, and an overtaken one that was missing after 2 minutes lost. With retention disabled, 100 seeds gave no wrong answer.

| Option | Result |
|---|---|
| Missing at the end is broken | Calls seeds 8301997 and 8401596 lost, which a trace saw delivered after the run's end. Every overloaded run would be broken. |
| Missing at the end is slow | A permanent stall passes. |
| A limit on the connected time | A reader that drains a long backlog in order would fail it. |
| **A limit on the connected time without progress** | Chosen. Progress is an entry for an earlier message of that sender, which this one must wait for. |

The limit is 20 minutes: a reader may rightly wait 15 for a predecessor that no node holds. A message that has never left its sender is only slow,
because its client still sees `pending`. A sender's last message to a recipient counts as held after an eviction, because the mesh promises to retain it.

A case of the fault search ends 610 s after its faults, so most stalls could not reach the limit. Longer cases would have changed every seed and cost
time in all. A case that ends with an undelivered message runs again instead, with 1,500 s more quiet: 2 of 150 `tiny` seeds with `--fire-day` did.
Test: `test_search_tells_a_slow_delivery_from_a_stall`.

**Cost.** A mesh that is too slow for 20 minutes now exits with status 1. In 100 `tiny` seeds with `--season --fire-day`, five stalled, and all five had
a `max_duty_cycle` of 0.01.
