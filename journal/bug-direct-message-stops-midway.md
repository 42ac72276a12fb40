# An acknowledged direct message stopped a third of the way across the valley

**Fixed for the traced cause.** Found by the checker on `thousand`, seed 1: a message of 2,502 s was undelivered at 4,800 s.

Six western repeaters sent it, and 19 of 60 stored it. The three at the frontier had heard one sender each, so it was still due there. Their next
turns did not carry it, and ageing then removed it from their queues. Nothing repairs this: relays compare no digests of direct messages,
the sender's audit matches its own repeaters, and only a relay that hears the recipient sends a message again.

A direct message that a relay has not sent now ages only once three nodes have been heard with it. The other option, a later repeat
by every holder without a receipt, was not tried: it would add most load when receipts are slow, which is under overload.

The fix is no proof of delivery. Overheard sends can still use up the exposure at every frontier relay, or their own sends can be lost; see
[slow convergence](bug-slow-convergence.md).

Test: `test_direct_message_that_few_relays_have_sent_stays_queued`.
