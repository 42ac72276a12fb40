# `capacity` understated how many radios a protocol delivers to

**Found by:** independent tester (a model), files and planning

**Symptom:** Flooding failed the delivery limit at 20 radios, although one of its variants delivered
100%. A size also failed whenever one seed had no message.

**Cause:** Each size kept only the variant with the best delay and staleness. A seed without
messages has a ratio of NaN, which made the mean NaN.

**Fix:** Where that variant delivers too little and another delivers enough, the other counts and
gets its own row. Means leave out the seeds without messages.

In docs/comparison.md, `flood` now passes at 20 and 40 radios, and the limit of `flood-repeaters`
rose from 20 to 50.

**Test:** tests/planning/test_delivery_capacity.py.
