# Feet, sea floors and missing tiles were read as ground in metres

**Found by:** testers (models).

**Symptom:** "US survey feet" made a ridge 3.28 times too high. A sea floor at -200 m added 41 dB to a
link over water. `rio merge` turned a missing tile into ground at 0 m. A file whose columns run from the
east was refused as too large, and the advised `rio edit-info` failed on a Cloud Optimized GeoTIFF.

**Cause:** Every unknown unit was metres, and every value down to -500 m was ground.

**Fix:** A unit is recognised by its words, or refused. `elevation_unit` states it without an edit of the
file. A depth axis is negated, and a sidecar file with a unit, scale or voids is refused. Cells below -2
m between the nodes need `below_sea_level`. The merge command has `--nodata`, and zeros that end at a
straight, uneven cliff of 64 cells are voids. Reversed bounds are sorted.

**Rejected:** Raising every negative cell to 0 m flattens Death Valley. Taking the water level from the
lowest node makes the ground depend on which nodes exist.

**Cost:** Scenarios below sea level need one more key. `rio merge` drops the unit, scale and offset of
its tiles, which no reader can notice afterwards; the manual says so.

**Tests:** tests/scenario/test_elevation_declarations.py.

**The first fix broke stored data.** A model tester found that a mesh, backup or run of 0.5.0 no longer opened if its file had an unknown unit, or a sea at 0 m
and a border of zeros. A stored scenario that fails the new checks is now read as its release read it: `test_stored_scenario_with_an_unknown_unit_opens_as_its_release_read_it`.

**A missing tile beside ground under 50 m** was still read as a sea, in a file without a nodata value. Lowering the cliff's height would refuse shores: one that is within a degree of a row follows it for 64 cells.
A merge leaves a rectangle, so a straight edge of lower ground now counts if it spans the file or ends in a right angle, with 64 cells of zeros behind it. A low edge that only runs from the file's border into a real sea
looks like a shore, and is read as one. Test: `test_missing_tile_beside_low_ground_is_a_void_but_a_straight_shore_is_not`.
