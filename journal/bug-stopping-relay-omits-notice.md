# A relay stopped without ever sending its notice

- **Found by:** the fault search (seed 2151 with `--fire-day --season`).
- **Symptom:** Nine of twelve nodes shut down together. One of them stayed `alive` at the remaining reader.
- **Cause:** It was a relay, and had two turns in its last 29 s. Its notice was one queued record among many, so the turns went to old answers and to three other radios' notices. It won no window.
- **Fix:** A relay's own unacknowledged notice follows the urgent records in each turn.
- **Cost:** about 12 bytes in the last turns of a relay.
- **Test:** `test_first_turn_after_a_shutdown_has_the_notice_beside_a_backlog`.
