# A streamed acknowledgement did not survive a kill

- **Found by:** independent tester (a model), clients.
- **Symptom:** A write that the `writes` topic had reported as `acknowledged` was `pending` after a
  kill, and `superseded` after the next write.
- **Cause:** Only `get_cell_state` synced the record of the acknowledgement before it answered.
- **Fix:** The stream also syncs before it reports a write.
- **Cost:** Up to one more sync for each write and acknowledgement, while a client follows `writes`.
- **Test:** `test_streamed_acknowledgement_survives_a_kill` in `tests/live/test_write_outcomes.py`.
