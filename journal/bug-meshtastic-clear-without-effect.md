# `/sos clear` was acknowledged although it cleared nothing

- **Found by:** a model tester of the fixes. It was a regression from `bug-gateways-merge-calls.md`.
- **Symptom:** On a node that had lost its disk and had yet to recover its call, the clear got an ACK. The call stayed active at every radio.
- **Cause:** A node without a call counted as already cleared. An old disk with an earlier, cleared call had the same effect.
- **Fix:** A clear is refused, with the reason, unless the node knows of an active call.
- **Rejected:** Writing the clear anyway. Only a version that names a call ends it, and the node lacks that ID.
- **Cost:** The repeat of a successful clear is refused too, since the node cannot tell it from the case of an old disk.
- **Test:** `test_meshtastic_clear_without_an_active_call_is_refused`.
