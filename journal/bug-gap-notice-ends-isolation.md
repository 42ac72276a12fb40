# A reader gave a gap notice as soon as its isolation ended

- **Found by:** the fault search (seed 81211 with `--fire-day --roster --season`).
- **Symptom:** A repeater had heard nobody for 6 minutes. It gave up on a message 20 s after the heal, at which the holder had returned too.
- **Cause:** The gap timeout had run out in the isolation, in which no node heard its requests. The first node that it heard was the restored sender, whose return extends no wait. The holder still had an old key.
- **Fix:** The end of a reader's own isolation counts as the return of a holder.
- **Cost:** a message that no node holds delays the later ones by a catch-up time after the isolation.
- **Test:** `test_reader_waits_again_after_its_own_isolation`.
