# One stranger's radio made `import` refuse a Meshtastic export

**Found by:** two independent testers (models), operator's tools and clients

**Symptom:** An unedited `--nodes` or `--info` export was refused if one radio had a latitude beyond
85, a latitude of 0, a role that the client printed as a number, or the table's separator in its
name.

**Cause:** Positions were validated as a user's own file is, the role was typed as text, and rows
were split at every separator.

**Fix:** Such positions are skipped with a warning, also in a packet log, and a numeric role is an
unknown one. Surplus cells are joined into the long name up to the ID, and the rest into the short
name.

**Options and cost:** Splitting at the header's offsets would depend on the exporter's idea of each
character's width.

**Test:** `test_one_radio_does_not_spoil_the_export` and `test_radio_with_one_angle_is_skipped` in
tests/scenario/test_meshtastic_exports.py.
