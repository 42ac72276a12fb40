# A failure exited as a broken promise if its message could not be written

**Found by:** a developer, who saw a launcher on a failed disk exit 1 instead of 2.

**Symptom:** With standard error on a full disk or a closed pipe, bad input and failed runs exited
1, or 120 with buffered output.

**Cause:** Printing the error raised another one, and Python's last flush failed again.

**Fix:** `print_error` ignores the failure and discards what cannot be flushed. An independent
tester (a model) found that click printed usage errors itself; they now use it too.

**Test:** `tests/simulation/test_unwritable_output.py`.
