# A crew's backlog stops at a radio that hears eight repeaters

**Open.** Found by an independent tester (a model) of the fixes.

Without a fault, three radios hear only each other and a fourth, which hears eight repeaters. One sends 20 messages of 117 bytes.
With node processes, 71 to 93% of the deliveries had been made after 22 minutes, on four seeds. With four repeaters, all took two minutes.

## Cause

The repeaters use every colour at the linking radio, which received 1 of the crew's 210 turns. The backlog makes the crew's radios relay.
They acknowledge each other's messages in turns, and those messages then leave the windows, which do reach that radio.

## Tried

These are the messages that a radio beside the repeaters has 15 minutes after the last one, on seeds 1 to 4.

| | Delivered, of 20 |
|---|---|
| `beee6b0` | 6, 5, 3, 4 |
| Now | 11, 10, 8, 12 |
| No lease for a backlog if the parent is a radio whose turn usage shows five turns; not kept | 20, 15, 16, 20 |

That variant still misses the test's limit on every seed, had delivered less after 10 minutes on seed 1 (2 against 11), and was not
measured on chains, where such leases carry the backlog.

Not tried: a radio whose parent misses its turns could accept only that parent's acknowledgement.

## Test

`test_backlog_crosses_a_radio_that_hears_eight_repeaters_in_ten_minutes` is an expected failure.
