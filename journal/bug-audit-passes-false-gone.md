# The audit passed with false gone reports

**Found by** a review of the documents (a model): `cellmesh run` called a false gone report a broken promise, and the
audit a timing miss with exit status 0.

**Fix.** A false gone report and a late shutdown notice fail the audit. Three promises that had no check have one: the
write order of positions and telemetry, a cell's continuity across its owner's restart, and an ended session staying gone.

**Rejected.** Excusing a reordering at a wiped reader that knew no earlier session of the sender. The sender can know of
its loss, and say so.

**Test.** `test_exit_status_is_1_for_a_wrong_gone_report`.
