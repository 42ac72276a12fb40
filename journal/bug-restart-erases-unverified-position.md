# A reader's restart lost a dead radio's unverified position

**Found by** an independent tester (a model), clients.

**Symptom.** A reader booted after a radio had moved and died, and listed its last position as unverified. After one more restart, without
any disk fault, it listed an older position.

**Cause.** A row cell was synced only when it was shown, or when its turn came to be published as an entry. An unverified one was only in memory.

**Fix.** A reader syncs the newest row cells of an owner when it finds that owner overdue or gone, and any that arrive later
(`LastCells.store_unverified_rows`). It lists none before that. A restarted holder also publishes such a position.

**Rejected.** Storing every held row: a booting reader of a large mesh would write hundreds that it shows a moment later.

**Cost.** At most two records for each owner, which earlier releases ignore. An overdue owner's position can be listed up to 10 s after its status.

**Test.** `test_unverified_position_survives_a_restart_of_its_reader` in tests/protocol/test_late_position.py.
