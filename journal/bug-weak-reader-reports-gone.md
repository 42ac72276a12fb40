# A truck behind a ridge reported running radios gone

**Found by** the checker on the valley `north`, seed 1: 11 false reports, and up to 292 in other builds.

**Cause.** The truck left the range of all repeaters for 500 s, with evidence that was up to 430 s old. It kept links of 0 to 5 dB to a few radios, and received 11 frames in that time. None had a set of many owners.
Peer frames are 22 dB too weak for such a link. It received no turn of the relay that it recruited until after the reports.

**Fix.** A radio that heard many repeaters, has heard none and under 8 frames in three laps, and holds evidence that is 7 minutes old, asks at full power in [the weak radios' window](bug-weak-owner-reported-gone.md).
Any radio that hears the request, and a repeater, answers with the newest set that fits, in half of the next four such windows. With a single answer, the truck of seed 3 received none in six exchanges. An overheard request or answer stands for a radio's own.

**Bound.** 16 requests for each absence. If all repeaters fail, most radios still hear over 8 frames, and ask nothing.

**Wrong guess.** We meant to put a set into a recruited relay's first turns. The history showed that the truck received none of them in time.

**Cost.** None while a repeater is heard. [Whole runs](weak-links-at-full-size.md) have the figures.

**Tests.** `test_reader_that_hears_no_turn_gets_evidence_from_a_radio`, and the two after it.
