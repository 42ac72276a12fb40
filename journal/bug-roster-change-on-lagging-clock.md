# A later roster change lost against an earlier one

- **Found by:** a model tester.
- **Symptom:** A node without a correct wall clock booted out of range, and signed a radio's new name and channels. After the heal every node had the earlier change of another node, and none was pending. The radio missed its new channel's orders.
- **Cause:** The signer stamps a change with its mesh clock, which had paused while it was off. It does not store the key, so it cannot raise the stamp later, as it does for its own cells.
- **Fix:** `administrator.json` keeps the stamp of its last change of each radio, and each request passes it. The node signs a higher one.
  Repair finds no record whose stamp is in the future, so the node also adopts that stamp as the time, as it would from a frame.
- **Option, not built:** Refuse a change until the node has met another. Its neighbours may lag as well, and a lone coordinator could then change nothing.
- **Our own regression:** The file first had one stamp for all radios. A model tester signed one change on a clock that was a day ahead, and the next change of any radio moved the whole mesh's clock.
  Just after a revocation, that changed the key at once, and delayed urgent messages by over 100 s. Only a change of the same radio now moves the clock, and it is refused while its node knows of a pending key change.
  The same tester let a change date the clock of two wiped radios without wall clocks. Their later status then passed for an old one, and was lost. An undated clock now takes no dated stamp, so its group repairs that change only after it meets a dated clock.
- **Cost:** A change of channels alone now writes the file too. A wrong wall clock that has signed a change can move the mesh clock ahead through the file, even if its node never returns.
- **Still open:** Two copies of the file, a scenario's events, a change by release 0.5.0, and a change whose response was lost share no stamp, so the mesh clock still orders those. The launcher could read the stamps of 0.5.0 from the nodes' databases; we had no time for that.
- **Tests:** tests/protocol/test_roster_order.py, with the open case as an expected failure, and tests/live/test_roster_order.py.
