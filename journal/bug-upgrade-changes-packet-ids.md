# The upgrade from `dd29bf4` changed the packet IDs of handled texts

**Found by:** an independent tester (a model), clients.

**Symptom:** A Meshtastic client that drops repeats by their ID took all 52 old texts for new ones.

**Cause:** `dd29bf4` derived the ID from `inbox_id` and the cursor. Later releases derive it from the
message's id, and the gateway now forwards the whole inbox.

**Fix:** `dd29bf4` wrote no state file, and its entries have no send time. In a mesh that it may have
created, a gateway that finds no state file keeps the old IDs for the leading entries without a send
time, and stores them as `legacy_packet_keys`.

**Options:** The old ID for every such entry would repeat the texts at clients that have since used
the gateway of a later release. Those had their one repetition then.

**Cost:** If such a mesh loses its state file, the IDs of those leading entries can change once.

**Test:** `test_upgrade_keeps_the_packet_ids` in tests/gateways/test_meshtastic_backlog.py.
