# The error for a refused cursor gave no way forward

**Found by:** an independent tester (a model), as a lead.

**Symptom:** It advised "read again from 0", but the cursor from that read could be refused too.

**Cause:** Every cursor up to `max_reused_cursor` needs `--after-received-at`, whichever disk it is
from.

**Fix:** The error names that limit, and says that `--json` prints `received_at`.

**Cost:** None.

**Test:** `test_cursor_alone_skips_nothing_in_a_replaced_inbox` in
tests/live/test_write_outcomes.py.
