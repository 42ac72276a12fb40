# An acknowledged direct message stayed on two radios (open)

**Found by** the [audit](../docs/audit.md#result) of `crew`, seed 1, in one of three runs.

**Symptom.** A direct message was acknowledged at 856 s. Its sender was restored at 942 s and wiped at 1,162 s, and its
recipient was wiped at 949 s. At 2,539 s it had reached no inbox.

**What is known.** The sender had recovered the message, and one other radio held it. No repeater did, and no node had
a receipt. So it was not lost, but neither holder had passed it to a repeater. The cause was not traced.

**Test.** None: a live run is not repeatable, and no deterministic case has been built.
