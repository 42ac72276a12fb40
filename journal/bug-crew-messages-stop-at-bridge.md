# A crew's backlog does not pass a radio that hears many repeaters (open)

**Found by** an independent tester (a model) of the fixes. `9b6f197` has it too.

**Symptom.** Without a fault, three radios hear only one other, which hears eight repeaters. Of 20 messages from the crew, 71 to 93% of the deliveries were made
after 22 minutes, on 4 of 4 seeds. With four repeaters, all took under 2 minutes. In the test, 1 to 8 of 20 arrive in 10 minutes.

**Cause.** The repeaters fill every colour at that radio: it received 1 of the crew's 210 turns. The backlog makes the crew's radios relay, so they acknowledge
one another's messages in turns. Those then leave the windows, which are the only slots that get through.

**No fix was tried.** A radio could keep a message in the windows until its parent is heard with it, while its turns are lost.

**Test.** `test_messages_of_a_crew_pass_a_radio_among_many_repeaters_in_ten_minutes`, an expected failure.
