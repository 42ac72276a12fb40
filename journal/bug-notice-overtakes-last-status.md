# A shutdown notice overtook the last status

**Found by** the audit, as `last_write_not_shown`, in two runs of `crew`.

**Symptom.** A radio set its status, sent a message and stopped, during another radio's backlog. Readers reported it gone 80 s later
without that status. In one run no other node showed it; in the other, one radio did.

**Cause.** The notice fits a report, but a status needs a window, and the radio stops after 29 s. In busy windows it needs a reservation. But the
notice replaced every report, and so that reservation, until a relay had echoed it.

**Fix.** A report with the notice also reserves a window if a cell is pending.

The table counts simulated stops after which any reader reported the radio gone without its status. The meshes have 32 nodes, a backlog of 128
messages, a repeater that has just restarted, and four other radios that write at the same instant. Without the last two, none of 80 stops failed.

| Option | Of 64 stops | Of 128 others |
|---|---|---|
| None | 11 | 17 |
| Cells before messages in the last windows | 11 | |
| That, and a window probability of at least 0.7 (rejected: radios that stop together would collide) | 3 | |
| That first option, and the reservation | 4 | |
| **The reservation alone** | | 8 |

**Cost.** One reservation in such a report, if it fits, and its grant.

**Open.** All windows of the 29 s can be lost, or reach only radios, which do not pass a status on before repair. The status is then late, or stays
`pending` on the stopped radio's disk. A notice that waited for it would leave the radio `alive` for 15 minutes instead.

**Tests.** In tests/protocol/test_uplink.py: `test_notice_reserves_a_window_for_the_last_status`, and the expected failure
`test_last_status_precedes_the_gone_report_although_its_windows_are_lost`.

**Closed by the new core.** The notice has a hash of the last status. A reader waits up to 80 s for it, and otherwise reports `is_last_write_missing`. The status can still be late.
The test is `test_gone_report_follows_the_last_status_or_says_that_it_is_missing` in tests/protocol/test_uplink.py.
