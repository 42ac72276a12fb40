# Radios in range refused each other's frames for many minutes after revocations

- **Found by:** the fault search with `--season`, as `false_gone`, `gone_while_connected` and `late_gone` (seeds 81197, 82103, 1000781, 1002629, 1003372), and seed 9102990 on a canyon's link with collisions.
- **Symptom:** Two groups that had each revoked a radio kept different keys after the heal. In a directed run, 7 of 36 took over 8 minutes, and some never joined in 15.
- **Causes:**
  1. Only a frame under a retired key, or with the clock, prompted an announcement, and only the former raised the rate. Neither group's key is a retired key of the other, so after a burst each sent one announcement in 105 s.
  2. Each node announced all its revocations, also to nodes that had them, and was deaf meanwhile.
  3. The groups cannot read each other's claims of turns, and an announcement is longer than a turn. At a repeater between both, over 90% of them collided.
- **Fix:** A node announces what the sender of any refused frame is not known to hold, until that sender is heard with it. A report-sized query first tells both what the other has, and keeps their neighbours silent for the reply.
  [key-announcements.md](key-announcements.md#queries) has the options, the figures and the cost. No frame under another key is accepted, as before.
- **Afterwards:** None of the first five seeds had a wrong gone report. Neither had 9102990 in two versions, but a later one has 14 `gone_while_connected` again: its overloaded canyon
  spreads the revocations in 470 and 550 s, and each overruns its key change by about 4 minutes. At a duty cycle of 0.01, 36 directed runs took 408 s on average instead of 659 s, and at a loss of 60%, 40 took 200 s instead of 416 s before the queries.
  Five radios that had each signed one revocation never joined in 30 minutes, and now take 50 to 105 s. With 24 revocations in one record, a link takes 85 to 90 s instead of 155 to 445 s.
- **Tests:** `tests/field_faults/test_key_splits.py`.
- **Open:** A late revocation still cuts the mesh for 20 to 60 s a hop, and for up to 8 minutes in all in a canyon on two clocks. `test_shutdown_is_reported_within_two_minutes_across_a_late_revocation` is expected to fail.
- **Open, where airtime is scarce.** Not attempted:
  - A model tester found that at a duty cycle of 0.01, messages beyond the relays' capacity can delay a revocation past its key change (15 of 80 seeds, as before; 2 with false gone reports, 16 before).
    `test_revocation_precedes_its_key_change_in_an_overloaded_limited_line` is expected to fail.
  - The same tester found that with the preset LongSlow, six revocations need up to 1,046 s along four handhelds (4 of 12 seeds; 5 before).
  - In seed 311558 of `--fire-day --season --roster`, the revoked radio had been the bridge, and one overloaded radio was the only good link. It sent 12 queries and announcements in 990 s, of which 2 arrived, although 137 of its 187
    other frames did. Its backoff never ends while the split lasts, and probably its backlog spent the airtime. An announcement that shows a lack proves a working link, and could end the backoff.

## The fault search

Fresh seeds with `--fire-day --season --roster`, without a duty cycle limit, on 7c7ad289 and afterwards. The later version also has other changes to the transport. A split is a run of refused frames between two members with different keys, which includes one-way links.

| | 143 `tiny` from 310000 | 32 `small` from 311000 |
|---|---|---|
| Seeds with a split of over 120 s | 18, then 12 | 18, then 11 |
| Seeds with a false or late gone report | 2, then 0 | 2, then 3 |
| `roster_not_converged` | 1, then 0 | 2, then 1 |

The three `small` ones are 311558, 311025 (a shutdown while a late revocation spread) and 311082 (not traced; its splits were under 150 s).
