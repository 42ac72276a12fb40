# Copies do not agree within two minutes of quiet

**Open.** Found by the checker on the reference scenarios, and by the fault search.

## One stall, fixed

`district` did not converge in 300 s, because the [last row of a weak radio](bug-stale-copies.md) reached no relay.

| Run of `district` | Before | After |
|---|---|---|
| Seed 1, 1,500 s | 232 s | 119 s |
| Seed 2, 1,500 s | 214 s | 161 s |
| Seed 3, 1,500 s | never | 152 s |
| Seed 2, 4,500 s | never | 120 s |

## What remains

An owner learns of the quiet only when a fix is 37 s overdue. It then waits up to a cycle for its slot, and a lost
report takes another 2.2 laps. On `district` that is 37 + 76 + 29 s, and a lap or two for the turns.

On `millbrook` the cycle alone takes 183 s. The last rows are 640 times 55 bits, and a turn reaches 69% of the nodes,
so each is sent about nine times: 317 kbit. All turns together carry about 1.3 kbit/s, so that takes over 240 s.

Messages share those turns. After 300 s of quiet, one seed in three of `surge`, `wide` and `thousand` lacks
about 2 deliveries in 100,000; `thousand` ended at 1,000 s lacks 24.
The checker finds none of them lost.

Tests: `test_district_converges_within_two_minutes_of_quiet`, `test_readers_of_implosion_catch_up_within_two_minutes` and
`test_cold_start_of_thousand_delivers_every_message_in_five_minutes_of_quiet`.
