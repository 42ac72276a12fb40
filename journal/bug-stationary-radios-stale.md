# The telemetry of stationary radios became up to 25 minutes stale

**Found by** an independent tester (a model), cells: 20 radios, no fault, telemetry p95 288 s and maximum 1,489 s, with 39
stuck copies.

**Cause.** An equal value kept its version for good, and a version's age takes two more bits of a row whenever it
doubles. The full row outgrew the report slot, and every radio then competed for the message window.

**Fix.** A write of an equal position or telemetry makes a new version once the held one is 16 minutes old. The same case
then has p95 4 s, maximum 71 s and no stuck copy (one run).

**What remains.** A value that a client has set is not written again, so its age still grows. Republishing it would
understate that age.

**Test.** `tests/protocol/test_row_age.py`.
