# TAK maps and the mesh disagreed about places

- **Found by:** model testers.
- **Symptom:** A place from TAK stayed on the maps after its deletion, was missing after taky's restart, and never reached the radios if the node lost
  its disk. A dismissed place returned after the gateway's restart. A user could move a radio's safety zone on all maps. Circles were refused, and a
  marker's outline became a point.
- **Cause:** An imported place was never sent, and its UID was not kept. A place's request was finished at `pending`. Dismissals were only in memory.
  Every event with a gateway's UID counted as an echo.
- **Fix:** The gateway tracks what the server has, and sends an imported place under its own UID whenever that differs. It follows a place's write
  as it does a message. Its own events carry their time in a second element, so a user's edit is told from an echo, and is undone with a notice.
- **Clients' clocks:** An edit by a user with an earlier clock was dropped, and `--position-from` needed clocks within 60 s. Events are now known by
  their identity, and a user's second report on a connection is live.
- **From ATAK's source:** `major` is a circle's radius, but an ellipse's whole axis (`DrawingCircleImporter`, `DrawingEllipseImporter`).
- **Cost:** Format 2 of the gateway's store. Format 1 opens whole: `tests/gateways/test_bridge_upgrade.py`.
- **Test:** `tests/gateways/test_tak_delivery.py`, `test_pending_place_is_written_again_after_a_lost_disk`.
