# A burst of statuses outranked a later one

**Found by** an independent tester (a model), client record.

**Symptom.** A client set 200 statuses at once. The radio was then wiped, set "MAYDAY" out of range and restarted. With a right wall
clock, every node ended up with the last status of the burst.

**Cause.** A text stamp was the wall clock in seconds, and at least one above the previous stamp. So n writes led the clock by n seconds.

**Fix.** A stamp has a 16-bit counter below the seconds. Stored stamps of earlier releases stay as they are, below all new ones.

**Cost.** Two bits in each status or name.

**Test.** `test_burst_of_statuses_does_not_outrank_a_later_status_on_a_wiped_disk` in tests/protocol/test_write_order.py.
