# A wiped reader reported the shutdown of a radio that had booted again

**Found by** the fault search: 1001151 and 1003877, with `--fire-day --season`. We had listed it as undecidable.

**Cause.** Only the reader had heard the owner's next boot. It then lost its disk, got the old notice by repair, and applied that after a catch-up time.

**Fix.** The truth is unknowable, so the answer is `catching_up`. A reader that has learnt of a lost disk of its own applies a notice from before its boot no sooner than 15 minutes after that loss, when the timeout reports the owner anyway.

**Cost.** Such a reader shows a radio that did shut down as `catching_up` for up to 15 minutes instead of about 5. A new radio, and one that was only off, report it as before.

**What it leaves.** A reader that never learns of its lost disk cannot tell itself from a new one.

**Test.** `test_wiped_reader_reports_no_shutdown_that_its_lost_disk_had_seen_end`.
