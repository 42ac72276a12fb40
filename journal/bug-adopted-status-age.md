# An old status was shown as seconds old after a restore

**Found by** an independent tester (a model), client record.

**Cause.** A restored owner that adopts a later status from its lost disk publishes it as the next version of its
session, and dated it to that moment. Readers take the date of every version but a session's first as the value's age.

**Fix.** Such a version carries the time of the client's write if that was in this boot, and no time otherwise. The age
is then `null`.

**Cost.** Relays treat an entry without a time as backlog, so it spreads later in a busy mesh.

**Test.** `test_adopted_status_is_not_dated_to_its_adoption`.
