# A later roster change lost against an earlier one

- **Found by:** a model tester.
- **Symptom:** A node without a correct wall clock booted out of range, and signed a radio's new name and channels. After the heal every node had the earlier change of another node, and none was pending. The radio missed its new channel's orders.
- **Cause:** The signer stamps a change with its mesh clock, which had paused while it was off. It does not store the key, so it cannot raise the stamp later, as it does for its own cells.
- **Fix:** `administrator.json` keeps the stamp of its last change, and each request passes it. The node signs a higher one.
  Repair finds no record whose stamp is in the future, so the node also adopts that stamp as the time, as it would from a frame.
- **Option, not built:** Refuse a change until the node has met another. Its neighbours may lag as well, and a lone coordinator could then change nothing.
- **Cost:** A change of channels alone now writes the file too. A wrong wall clock that has signed a change can move the mesh clock ahead through the file, even if its node never returns.
- **Still open:** Two copies of the file, a scenario's events, and a change whose response was lost share no stamp, so the mesh clock still orders those. No node has anything else that could.
- **Tests:** tests/protocol/test_roster_order.py, with the open case as an expected failure, and tests/live/test_roster_order.py.
