# A roster command exited with status 2, or crashed, after a change

- **Found by:** model testers.
- **Tests:** `test_addition_that_the_node_would_refuse_boots_no_radio` and `test_revocation_that_cannot_be_recorded_exits_with_status_1` in `tests/live/test_roster.py`.

| Symptom | Cause | Fix |
|---|---|---|
| A refused `add` had booted a radio. | The node checked its clock and the key only when it signed. | It checks them first. A later refusal has status 1. |
| `revoke` on a full disk had revoked the radio. | The error of `administrator.json` was an input error. | Status 1, and the message says so. Writing the file first would let a full disk prevent a revocation. |
| `revoke --wait` crashed for a walk-in that was never heard. | The roster listed only known members. | It lists each revoked address. |
