# At a duty cycle of 0.1, a reader waited minutes for one missed message

**Found by** a model tester. In an idle mesh of 12 nodes, a reader that was cut off for 45 s got a message 150 to 350 s after its return, against 120 s promised.

**Cause.** A relay summarizes four times as often while it has spare airtime. Under that limit a repeater never has any, so its summaries of a channel came 157 s apart, in turns that were half empty.

**Fix.** In a small mesh, a repeater whose turn has room uses the shorter intervals anyway, with one summary in a turn. Over 18 such returns, the mean fell from 159 to 43 s, and the worst from 325 to 115 s.

**Cost.** Up to 5 bytes in a turn. Radios that relay keep the longer intervals.

**Test.** `test_reader_gets_a_missed_message_within_two_minutes_under_a_legal_limit_of_ten_percent`.
