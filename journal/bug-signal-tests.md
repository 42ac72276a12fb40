# Two tests that failed once after a signal

## `cellmesh watch` ignored SIGINT

Python's C handler only sets a flag. If the signal arrives after the interpreter's last check and before `recv`, no call is interrupted,
and the handler runs when the next change arrives. The test sends its signal just as the client returns to `recv`.

| Experiment | Lost signals |
|---|---|
| Another process signals at a random time | 0 of 17,255: too coarse, and it misled us |
| A timer fires 1 to 21 µs after the call to `read_line` | 12 of 392 |
| The same, with waits of at most 0.5 s | 0 of 1,044 |

`signal.set_wakeup_fd` would avoid the delay, but a library must not take it from its caller. An inherited `SIG_IGN` was a wrong guess: `tests/conftest.py` resets it.

## A stopped host was never "unreachable"

The test passed 40 of 40 runs with ten copies on one core, so load is not enough. When a process group is orphaned while a member is stopped,
the kernel sends SIGHUP and SIGCONT to all members. That happens when the shell that started `nohup pytest &` exits. The host then runs again.
Forcing this gave the reported failure, and the test passes under it now that the host has its own group. The first failure's log is lost, so
the cause is shown to be sufficient, not to be the one that occurred. The product is not at fault.

Tests that stop a node or a gateway were still exposed. A group of its own for each child would have changed what a killed launcher does to its nodes.
`tests/conftest.py` instead keeps one process in the group whose parent is outside it, so the group is never orphaned.
Test: `test_stopped_child_stays_stopped_only_in_an_anchored_group`.

## `NodeUnavailableError` in soak seed 310007

It did not recur on eight commits. Of the seed's faults, only `inject_corrupt_frames` can raise it: reading the receiver's view waits for a running
sync, at which `crash_at_disk_operation` stops the node. A directed test raised the same error. The script now skips that frame.
