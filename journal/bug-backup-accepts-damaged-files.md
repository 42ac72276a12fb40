# A backup accepted damaged files, and a restore put them over intact ones

- **Found by:** a model tester, who damaged each file of a data directory in turn. `backup` and `restore` exited with 0.
- **Tests:** `tests/live/test_damaged_files.py`.

| File | After the restore | Cause | Fix |
|---|---|---|---|
| The incident log | No export, and no gateway | SQLite's backup copies pages unread. | `backup` checks its copy. `restore` names a damaged one of an earlier release's backup, and replaces nothing with it. |
| The network key, by one bit | Each roster change was refused. | Only the private keys were verified. | The stored public key of the administrator is derived from it, and so verifies it. `up`, `provision`, `backup` and `restore` refuse a mismatch. |
| `wall-clock-lead` | `up` exited with 2. | It was copied unread, and taken if either file was damaged. | `backup` reads it, and `restore` takes the later intact one. |
| `identity.json` | The node did not boot. | It was copied unread. | `backup` verifies it, as a boot does. |

`pending-items.json`, `early-starts.json`, the gateways' JSON files and a serial radio's private key had the same
mistake, and are verified too.

- **Cost:** one damaged gateway file stops each whole backup until it is moved away, and a backup reads each log twice.
- **Limit:** nothing verifies the network key of `radio.json`, or of a mesh that 0.3.0 or earlier created.

**Pages that are never used count as damage.** A script that faked a large log with such pages now gets a refusal, and we first meant to accept them. But a lost write of a table's root page gives the same message,
and left 1 row of 501 in a trial. A real log of 2.2 GB backs up.
