# A message crossed a partition after the drill had returned

**Found by:** an independent tester (a model), backups.

**Symptom:** With the channel process paused for 0.1 s at speed 50, 15 to 19 of 20 messages crossed.

**Cause:** The channel dated the partition when it read it, but placed each frame at its own earlier
timestamp.

**Fix:** A change of the conditions carries its timestamp too. It precedes later frames on the same
link, so the drill need not wait for the channel.

**Test:** `tests/live/test_timing.py`,
`test_partition_that_is_read_late_applies_to_the_frames_after_it`.
