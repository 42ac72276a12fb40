# A reader of a large mesh never learns that it lacks the last message

**Fixed.** Found by `test_overloaded_mesh_delivers_every_message_in_five_minutes_of_quiet` (`thousand`, seed 3), which delivered 0.99992.

## Cause

`crew50-9` heard 13 relays, but missed every send of a message to `#div-a`. No later message linked to it, so only a digest could reveal it.
In the next 350 s the reader heard none: 60 relays sent 11. A turn had at most one digest, for any of about 200 buckets, and it came after the
session parity, which filled three turns of four.

## Fix

A relay with parallel paths adds one digest ahead of parity and rows: of mail that changed in the last 5 minutes, and of which it hears a reader.

The table has the share of a channel message's readers that heard no digest of the channel from 30 to 240 s after it. Each figure is from one
run of 400 s: `thousand` seed 3 from 1,000 s, and `settle` seed 1 from 1,500 s.

| Variant | Scenario | `#all` | Divisions | Crews | Rows in the turns |
|---|---|---|---|---|---|
| Before | `thousand` | 9.6% | 18.6% | 100% | 3,556 |
| **One more digest, ahead of parity** | `thousand` | 0 | 0.9% | 0 | 3,456 |
| Before | `settle` | | 1.9% | 60% | 7,694 |
| No more digests, but 8 times the weight for heard readers | `settle` | | 0.4% | 60% | 7,894 |
| That, and a second digest of any kind | `settle` | | 0 | 6.7% | 7,462 |

The weights alone do nothing in a cold start, whose turns have no digest at all. The crews' figures rest on 30 readers.

The first case now delivers every message. So do `thousand` cut to 1,000 s and three seeds of `surge`, which did not before.
`churn` and `wide` [still lack one delivery](bug-slow-convergence.md) on one seed each.

**Cost.** I expected about 3%, the share of the rows that it displaces, and that was a wrong guess. With and without only this digest, `make gate` has a position staleness p95
of 332 and 289 s, and a message p99 of 50 and 47 s. Whole runs were measured only with all later fixes, as the worst of three seeds. Against `d303026`, `millbrook`'s position p95 rose from
377 to 622 s, `district` converges in 291 s instead of 205 s, and `settle` no longer converges within its run (1,676 s). The message p99 fell from 178 to 143 s on `surge`.
The fix stays, because messages go before positions.

Test: `test_changed_mail_is_advertised_although_parity_fills_the_turns`. Without the fix, none of its five turns has the digest.
