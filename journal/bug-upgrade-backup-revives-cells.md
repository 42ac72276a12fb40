# A backup from before the upgrade replaced later writes at every reader

**Found by** an independent tester (a model), backup.

**Symptom.** After a restore of a `dd29bf4` backup, "need help" went back to "all fine" for good.

**Cause.** The migration dropped the sequence, so two writes of one boot got equal stamps, and the restored one won.

**Fix.** The stamp is an order-preserving code of the old epoch, tick and counter, cut to 20 bits for a row cell and 30
for a text cell, so that it stays below every later write. The low stamps that `5bce3e4` gave are raised above these.

**Rejected.** Spreading the old versions over mesh ticks: a restored backup would then outrank writes after the upgrade.

**Cost.** A migrated row cell takes about 5 more bytes on the air until it is written again. The cut can still make two
row writes equal: after 8 hours of running, those of one tick in epoch 1, and of 32 ticks in epoch 100.

**Equal stamps** cannot be avoided: the old versions have more bits than the stamps. So a reader treats another position or
telemetry with the shown one's stamp as a lost write. It keeps the shown one and returns it, and the owner adopts it.

**Tests.** `test_migrated_stamps_keep_the_order_of_the_writes` in tests/protocol/test_migration.py, and
tests/protocol/test_migrated_stamps.py.

**Open.** Two statuses or names of one 30 s tick, with the backup between them, can get one stamp. Every store then keeps the
one of the higher epoch, which is the restored one. `test_restored_status_yields_to_a_later_one_of_the_same_tick` is an
expected failure.

**Closed by the new core.** The [converter](conversion.md) gives two writes of one tick different stamps.
The test is `test_restored_cell_yields_to_a_later_one` in tests/storage/test_converted_cells.py.
