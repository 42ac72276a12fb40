# A write error in an in-process run left no history

**Found by:** independent tester (a model), files and planning

**Symptom:** Under a file size limit, `run` exited 3 with "File too large", no file name, and only
the private parts.

**Cause:** `OSError` bypassed the conversion. A failed append could also leave half a chunk, and one
node's failed flush skipped the flush of the others.

**Fix:** A failed append is truncated away and names its file. Every node is flushed, and the
history so far is converted. If that fails too, the message says so.

**Test:** `test_write_error_names_the_file_and_keeps_the_history` in
tests/simulation/test_run_failures.py.
