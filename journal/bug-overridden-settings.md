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
its margin under `--preset`: it loses 3 dB at twice the bandwidth.

## An edit of the bandwidth kept a measured margin

**Found by** a model, while it tried that lead. A link with `snr_db` kept its margin when `bandwidth_khz` or `preset` was edited, where 500 kHz loses 3 dB.

**Cause:** The SNR was added to the scenario's noise floor, and `links.csv` did not state the bandwidth of its measurements.

**Fix:** A column `bandwidth_khz` states it. Without one, a row that rests on its SNR is refused unless the scenario has the default of 250 kHz. So an edit away from the default
is refused, and a scenario that returns to it has the column already.

**Rejected:** Assuming 250 kHz would misread a MeshCore survey by 6 dB. Requiring the column always refuses the many files that are right.

**Cost:** A scenario with another bandwidth and such rows needs the column. Stored scenarios have only path losses, and open as before.
A reception still counts as measured with the power and gains in `nodes.csv`. Those have no usual value, so that rule would refuse most files; the manual says how to try other equipment.

**Tests:** `test_measured_snr_loses_its_margin_after_an_edit_of_the_bandwidth`, `test_path_loss_does_not_follow_the_bandwidth_of_the_scenario`.
