# "Delivered 100%" omitted the warm-up's messages

**Found by:** a tester (a model).

**Symptom:** 8 of 10 messages never arrived, and `run` and `compare` printed 100%.

**Cause:** The filter that starts timing at `warmup_s` also selected the pairs of
`intended_delivery_ratio`.

**Fix:** The ratio counts every pair. `intended_delay_s` omits only the deliveries that were made within
the warm-up.

**Rejected:** Timing every message of the warm-up, which measures the boot. Timing none of them lets the
report say "nearly all within 2 s" beside 20% delivered.

**Cost:** The ratio is not comparable with that of earlier releases. In `millbrook`, 85 of the 501
messages are sent in the warm-up.

**Tests:** `test_comparison_names_every_removal_and_ranks_no_easier_plan`,
`test_intended_deliveries_include_recipients_that_are_cut_off`.
