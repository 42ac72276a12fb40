# A restarted holder does not supply a dead radio's last position (open)

**Found by** an independent tester (a model), review of the cell fixes. 7be78c5 has it too.

**Symptom.** While a reader is away, a radio moves 900 m, sets "MAYDAY" and dies after the acknowledgements. Every holder restarts.
The returning reader shows "MAYDAY" with the old position.

**Cause.** A holder has the position on its disk, in `ShownRowLog`. But rows are built from `OwnerRecord.cells`, which has no row
cells after a boot. The log's cells are sent only for an owner whose full row lacks them.

**Proposed fix**, not tried, since it changes what nodes send. At boot, load the logged cells of each held session into its record,
with their own ticks as their only evidence, and offer them in repair. The holder must still not show them without proof.

**Test.** `test_last_position_is_shown_after_its_holders_restart` in tests/protocol/test_last_status.py, an expected failure.
