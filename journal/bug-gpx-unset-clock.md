# One old point froze a GPX track

**Found by:** independent tester (a model), files and planning

**Symptom:** With a first point in 1970, or a week old, `coverage` showed the vehicle at its start
for the whole run. With the 1970 point, `run` simulated and then exited 2.

**Cause:** A recording starts at its first point, and only CSV logs skipped unset clocks. Nothing
checked a recording's span.

**Fix:** GPX points from an unset clock are skipped with a warning. A first point that is over a day
and `duration_s` older than the next is refused, as is a span beyond the limit of `time_s`. A
recording that lies mostly after `duration_s` gets a warning.

**Options and cost:** A GPX file that lies wholly in 1970 has relative times, and is read as before.

**Test:** The recording tests in tests/scenario/test_misread_input.py.
