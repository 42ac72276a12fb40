# Without its repeater, a limited group's urgent message took up to 8 minutes

**Found by** a tester (a model).

**Symptom.** After the only repeater died, the slowest urgent message of a run took 411 s on average.

**Cause.** Any other send of a call, even its author's retry or the echo of a radio without children, ended a radio's offer. A radio that relayed held a call for 5 minutes unless a child had named it, and children seldom did.

**Fix.** Only a repeater's echo or three other carriers end the offer. Children name their parent in each window. The average is now 182 s.

**Test.** `test_urgent_message_crosses_a_line_of_radios_whose_repeater_has_died`.

**Cost.** Not measured by itself. [Repair under a limit](limited-repair.md) has that of all its rules together.
