# After a copy, `--after` alone is refused for every later cursor (open)

**Found by:** an independent tester (a model), of the fixes.

**Symptom:** After a copy of the data directory, or a recursive `chmod` or `chown`, `inbox --after N`
exits with 2 for every entry that arrives later, even after a read from 0 (3 of 3). 7be78c5 accepts
those cursors. The error names the workaround, `--after-received-at`.

**Cause:** A copy cannot be told from a restored backup, whose lost successor may have shown any number
of further entries. So `restored_cursor` is never cleared.

**Options:** Clearing it after a read from 0 would let a second script skip entries without an error.
So would removing the check. Both are worse than the refusal.

**Test:** `test_cursor_alone_is_accepted_for_an_entry_from_after_a_copy` in
tests/live/test_write_outcomes.py is an expected failure.
