# Receipts and walk-ins are slow after a start of 640 nodes

**Open.** Found by the slow test `test_message_crosses_valley_and_survives_kill_and_restart`, which also failed
at `5bce3e4`.

In one of two runs, a direct message across the valley, sent just after `up`, had no receipt before the Meshtastic
client gave up. In the other, both messages arrived and survived the restart, but the sender did not know all 15
walk-ins after another 420 s. Neither run was traced.

In simulated runs, sessions and sites take over half of the turns for the first 10 minutes, and walk-ins' identities
still spread after 25. [Cold start](cold-start.md) has the options that were tried.

One cause is fixed: identities left the relays' queues unsent, [as direct messages did](bug-direct-message-stops-midway.md). On `thousand`,
seed 1, at 1,500 s, 4 of 23 are unknown to over 200 nodes, instead of 14. These are single runs, between which other fixes were merged too.
Test: `test_identity_that_one_relay_has_sent_stays_queued`.

Of 20 direct messages between random radios in `millbrook`'s first five minutes, the median receipt took 70 s and the slowest 185 s.
`test_receipts_return_within_two_minutes_just_after_the_start_of_millbrook` is expected to fail.
