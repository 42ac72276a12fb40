# Relays held messages that their readers never got

**Found by** traces of undelivered messages and of marginal fault tests (a model).

| Cause | Fix |
|---|---|
| Unsent rows reserved most of a turn, so an old, long message seldom fitted | A requested or unsent message goes before them |
| A recruited radio counted repeaters' turns as exposure, although its child hears no repeater | They count as almost none |
| A child that lacked any session could not use its parent's own row | The header of the turn binds that row |
| A direct message that its recipient missed waited for a digest, a request and an answer | A relay that hears the recipient and has no receipt sends it again, with a backoff |

**Cost.** With the other changes to turns since `5bce3e4`, the position p95 of `make gate` rose from 184 s to 204 s. It is
238 s with the [fix for stale copies](bug-stale-copies.md).

**What remains.** A child ranks its parents by the RSSI of the frames that arrive, which overrates a marginal link. With
other random draws, `test_radio_that_no_repeater_hears_works_through_other_radios[(80, 7)]` failed on 1 of 6 for that
reason, and on 1 of 18 at a later commit; before, it failed on 6 of 12.

**Tests.** tests/protocol/test_turn_contents.py.
