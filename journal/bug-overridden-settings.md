# A preset had no effect, and a longer duration added idle time

**Found by:** a tester (a model).

**Symptom:** `preset = "ShortTurbo"` in an imported scenario left margins 13 dB too high. `--duration
6000` on a scenario of 600 s lowered position staleness p95 to 0 s. Neither printed anything.

**Cause:** cellmesh writes every modem key, and keys override a preset. Only input after the duration had
a warning.

**Fix:** A preset whose every key is overridden is refused, and any other override is named. An extension
that is mostly idle gets a warning, and the plans' table states when movement and messages end.

**Rejected:** Writing the default modem keys as comments: an edit of such a line would then have no
effect.

**Cost:** A file with a preset and all of its keys at other values no longer loads.

**Tests:** tests/scenario/test_ambiguous_input.py. It also refutes the lead that an `snr_db` link keeps
its margin under `--preset`: it loses 3 dB at twice the bandwidth. It does keep it if `bandwidth_khz` is
edited, because `links.csv` does not state the bandwidth of its measurements.
