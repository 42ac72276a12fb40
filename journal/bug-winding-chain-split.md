# A winding chain of repeaters stayed split

**Found by** an independent tester (a model), the core.

**Symptom.** 16 repeaters along three switchbacks, with no fault: 228 to 266 false gone reports in 55 minutes, and 10 of
24 messages delivered on three seeds.

**Cause.** Site colours follow one axis, so a repeater's two neighbours could get the same one. A repeater with a site
colour ignored lost turns.

**Fix.** A repeater that hears few others announces its claim in a window when a peer misses its turns. On learning that
a repeater within two hops has the same site colour, it chooses by cost, as radios do. The three seeds now give no false
report and all 24 deliveries.

**Test.** `test_messages_cross_a_winding_chain_of_repeaters`.
