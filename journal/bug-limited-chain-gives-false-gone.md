# A chain of repeaters reports running radios gone at a duty cycle limit of 0.01

**Open; no fix tried yet.** Found by an independent tester (a model) of the fixes.

Seven repeaters in a chain, with two radios each, ran live with no fault and no message. From 1,800 to 4,000 s, 32 pairs went from `alive`
to `gone`; `beee6b0` had 112. A limit of 0.1 gave none.

The cause is not traced. Probably each hop adds a turn interval of about 115 s, or more for a lost turn, so evidence from the far end is over
900 s old. The [earlier fix](bug-limited-repeater-gives-false-gone.md) was tested with one repeater.

Test: `test_canyon_at_a_duty_cycle_of_one_percent_gives_no_false_gone_report`.
