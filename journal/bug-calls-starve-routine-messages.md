# Among endless calls, a routine message waits for minutes

**Fixed.** Found when a [change to the window](window-backlogs.md) redrew the collisions of `test_calls_without_end_leave_most_windows_to_routine_messages`.
The slowest routine message took 96 s, where the test allows 60 s. At `74443c7` the same workload took 48, 36, 120, 24, 120 and 72 s on six seeds.

**Cause.** Calls reserve a third of the windows, and their frames take more. In the rest, the senders that had waited collided with the recipient's
receipts and with offers. A weak sender lost each such window, and its backoff grew.

**Fix.** For 8 rounds after a reservation, a node with only receipts or routine offers contends with a fifth of its probability, unless it has a grant.
Twelve seeds then took 12 to 60 s, with a mean of 33 s. **Cost:** those receipts and offers are later.

**Wrong guesses.** Slowing receipts and offers only after their own failure left a seed at 144 s. Ending the reservation early made a later call take 51 s.

**Tests.** That one, and `test_offers_leave_the_windows_after_a_call_to_messages`.

## A polygon in a storm

The same redraw failed `test_longest_polygon_overtakes_a_storm`, whose workload missed its 120 s on 10 of 16 seeds.
A radio sent a bulletin's fragments in turn slots, where the relay's frame drowned them at nearly every repeater. Each repeater then held other parts.

Bulletins now take a round's report slots where those are as long as a turn, which they are not with 640 nodes. **6 of 16 seeds still miss,** with up to 300 s.
**Cost:** about five such frames in the first minute destroy the reports near their sender.
`test_bulletin_takes_the_report_slots_where_those_are_as_long_as_a_turn` fails without it.

A later redraw failed the test again. No repeater captured the first fragment in six attempts, and by then the sender's pacing allowed one in 30 s. One relay needs all parts, so a rotation of n fragments
now counts as 1/n of a frame. On 24 random streams of that workload, nine in ten radios had the polygon after a mean of 62 s instead of 69, and after at most 130 instead of 150. **One stream of 24 still misses 120 s,** as before.
On 12 valleys it takes 25 to 65 s, and 195 s in one: `test_longest_polygon_crosses_any_valley_within_two_minutes_of_a_storm` is expected to fail.
