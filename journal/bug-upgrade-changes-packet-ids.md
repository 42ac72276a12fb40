# The upgrade from `dd29bf4` changed the packet IDs of handled texts

**Found by:** an independent tester (a model), clients.

**Symptom:** A Meshtastic client that drops repeats by their ID took all 52 old texts for new ones.

**Cause:** `dd29bf4` derived the ID from `inbox_id` and the cursor. Later releases derive it from the
message's id, and the gateway now forwards the whole inbox.

**Fix:** At its upgrade from `dd29bf4`, a node of the `cells` protocol stores its `inbox_id` and last cursor, as
`migrated_inbox`. The gateway gives the entries up to that cursor their old IDs.

**Wrong guess:** That the gateway can recognize those entries by their unknown send time. Another
tester showed that a new text then got the ID of one that a restore had lost, and that a restore changed
the old IDs. No release has those bugs.

**Cost:** A mesh that a release in between has upgraded had its one repetition then. A text that a wiped
node receives again has the new ID.

**Test:** tests/gateways/test_meshtastic_upgrade.py.
