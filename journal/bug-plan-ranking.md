# The best plan was the one that cut a radio off

**Found by:** a tester (a model).

**Symptom:** `compare` and `sites` preferred a plan without a tower, whose engine's messages took over 10
minutes. An alternative on flat ground won over the same nodes behind a ridge, under the first plan's
title. `--without` was not named. The "best" flooding variant delivered 67% where another delivered 100%.
`capacity` passed a size by the mean of its seeds.

**Cause:** Each ranking used the figures of recipients in contact, which improve when the worst radio is
disconnected or removed. Nothing compared the plans' conditions. A second removal overwrote the record of
the first.

**Fix:** Plans are ranked by delivery, by the radios' connected time, and then by the delay to all
recipients. A plan with a missing radio, or other ground, duration, channel, tracks, messages or events
is shown but not ranked. A variant is ranked by its delivery to all recipients. `capacity` takes each
figure from the worst seed.

**Rejected:** Only exchanging the delay figure. A radio without messages is still cut off unseen, and
with one radio out of every plan's range all p99 values are infinite, so the first plan would win.

**Cost:** The table's delays include the time for which a recipient was out of range. `capacity` can name
a smaller size than before.

**Tests:** tests/planning/test_verdicts.py.
