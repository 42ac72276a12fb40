# A gap notice from number 0 let another disk's message be skipped

- **Found by:** the random search of one reader's inputs (`tests/protocol/test_inbox_search.py`, seed 405).
- **Symptom:** A sender was restored, and both disks had used the numbers 2 to 4. The reader gave up on "0 to 3" of the new disk. It then got 3 and 4 of the lost one, and neither asked for its number 2 nor gave a notice for it.
- **Cause:** A notice from 0 stands for the earlier sessions of the chain, whose ids the reader does not know. So it took each lower number with a lower stamp as passed, also that of another disk.
- **Fix:** An earlier session of one disk ends below the gap's last number and stamp. A session that does not is of another disk, and the gap passes none of its messages. Those in the gap's range wait for their links too, and are marked "order unknown".
- **Wrong guesses:** Delivering those at once, marked late, as before. The fault search then showed two of a running disk in the wrong order, after a gap for a recovered message (seed 4100400,
  `test_gap_for_a_recovered_message_reorders_none_of_the_restored_disk`). Comparing only the numbers. A lost disk that had sent less, on a clock that was ahead, still skipped one (seed 5332).
- **The same assumption** shortened a notice that was split at a delivered message: its lower part ended at the last number that had passed, which was another disk's. It now goes down to 0 after a fork, or if the session has a lower delivery (seeds 20072 and 32483, with a ring of 6).
- **Cost:** that disk's later messages wait for its missing ones, as any others do. No frame changes without a rollback.
- **Test:** `test_gap_from_number_zero_lets_no_message_of_another_disk_skip_its_predecessor`.

| Option | Why not |
|---|---|
| Make the gap exact once a fork shows | The true earlier sessions would get a second notice, after another timeout |
| Ignore the gap only for links within a session | The linked message would count as passed and as awaited, which needs a second timeout |
