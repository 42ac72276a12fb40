# Rosters had not converged at the end of a quarter of the fault search's seeds (partly open)

- **Found by:** the fault search: 359 of 1,500 small and medium seeds.
- **Sample:** the 60 small seeds from 9100000, with `--fire-day --roster`. In 0.5.0, 11 end with different rosters.
- **Causes, from traces of six seeds:**
  1. A revocation was overtaken by its key change, and the groups stayed apart. See [key-announcements.md](key-announcements.md).
  2. On a single path an entry, at over 100 bytes, got only the room that messages left.
  3. A relay that missed the push learns of the entry only from summaries, which wait while a backlog of messages drains. Each seed that
     remains also fails to converge in other records.
- **Fix:** For the second, a relay on a single path now puts unsent and requested signed cells first, in the 30% of its turns that bulletins have among many relays.

| Version | Seeds with different rosters | Undelivered messages, in all seeds |
|---|---|---|
| 0.5.0 | 11 | Not comparable: its checker differs |
| With the new announcements, and the other changes of that day | 7 | 1,788 |
| **With that share on single paths** | 4 | 1,772 |

- **Tried for the third:** a summary of one signed cell's key, in 40% of the turns. Of nine chosen seeds, two then failed instead of three. That does not justify
  airtime in every mesh that has had a change.
- **Fix for the third:** On a single path, a relay that hears a node after three cycles without evidence sends it the signed cells from that time, without any summary. That costs nothing unless the roster has changed.
  The test's ten seeds took up to 462 s, and now take up to 88 s. Of ten further seeds, two take 130 and 152 s, on a later hop. A change whose age a restart has erased still waits for a summary.
- **Tests:** `test_late_entry_precedes_a_backlog_of_messages_on_a_single_path` in `tests/field_faults/test_key_changes.py`. The slow
  `test_entry_that_a_chain_missed_is_repaired_during_a_backlog` has the third.
- **Open, the backlog itself:** In `cellmesh soak --seed 9100096 --fire-day --roster`, a ring of messages does not drain along a chain of 18 handhelds. About 1,000 deliveries
  and a call for help are missing at the end, and two messages after over 20 connected minutes. `test_backlog_drains_along_a_chain_of_handhelds` is expected to fail.
