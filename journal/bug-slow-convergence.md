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
In each traced run, the last rows were those of one to three owners whose last report was lost. Further retries in a
window, once in a lap, gave a mean of 137 s instead of 147 s on eight seeds; with extra frames too, 136 s. At most one
seed then met 120 s, so neither was kept.

The 15-hop canyon of the benchmarks takes about 200 s, now that [its turns carry sketches](bug-unchanged-rows-displace-repair.md).
Its slowest traced hop passed about one turn in three. That is 15 rows in 42 s, for the 106 owners of both directions.

On `millbrook` the cycle alone takes 183 s. The last rows are 640 times 55 bits, and a turn reaches 69% of the nodes,
so each is sent about nine times: 317 kbit. All turns together carry about 1.3 kbit/s, so that takes over 240 s.

Messages share those turns. Since [changed mail is advertised](bug-last-message-is-not-advertised.md), `surge` and the cold start of `thousand`
deliver everything. After 300 s of quiet, one seed in three of `churn` and of `wide` still lacks one delivery, of about 45,000. The checker finds none of them lost.
On `churn` seed 2, which had delivered everything at `9b6f197`, the reader queued a request 115 s after the send. In the next 190 s it sent no extra frame, and its
report held only rows. Which limit on extra frames held the request back was not traced.

Tests: `test_long_canyon_converges_within_two_minutes_of_quiet`, `test_district_converges_within_two_minutes_of_quiet`, `test_readers_of_implosion_catch_up_within_two_minutes` and
the `churn` case of `test_overloaded_mesh_delivers_every_message_in_five_minutes_of_quiet`.

[Repair in dense meshes](repair-in-dense-meshes.md) has the later work on large meshes, and what still stands in the way.
