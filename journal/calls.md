# Calls for help that no guess can end

**Problem.** The emergency was one latest-value cell with a text, or empty once cleared. Model testers showed three losses.
A second SOS with the same text wrote nothing. A call that was raised and cleared during a reader's outage left no trace.
And after a lost disk, an earlier clear with a higher stamp ended a later, acknowledged call at every node, even with its owner dead.

**Invariant.** A node that has been given an active call lists it as active until it has proof that a client of its owner has ended it.

| Option | Why not |
|---|---|
| Earlier calls inside the cell | Each new call would carry their texts through the 49-byte window |
| An order in which an active call outranks an unrelated clear | It is no total order: a reader that missed X's clear would never accept Y's |
| A reader raises the displaced call's stamp | It publishes a version that the owner did not write, and sends an old call as urgent |
| A ring of cells, as for places | A wiped owner overwrites an unseen slot, with probability k/16 |
| Calls as messages | A full ring refuses a send, and a reader waits for the sender's earlier messages |
| The owner never adopts a version over its active call | A restored backup would raise its long-ended call again, and a dead owner decides nothing |
| **The cell keeps its total order, and the losing version enters a log that any node joins** | Chosen |

None of the others was built; each failed on paper against a case above.

**Design.** A call's id is its boot's session id and a number, so no disk or clock can repeat it. A clear is the same call with its text, marked as ended.
`CALL_LOG` is one cell for each owner. A node adds the version that loses against another, and joins two logs by call id, in which ended wins.
A join that differs from both inputs gets a higher stamp than both, so the transport spreads it like any cell. The owner writes the log too, and waits for its acknowledgement.
While the log has an active call and the cell has none, the cell is not readable and the call is `last_known`. The owner's next clear ends it.

The log keeps every active call and 16 ended ones, and counts those that it drops. A reader that was away for longer can return a call whose end has left the log.
A later call of the same boot proves that end. Otherwise the owner, which keeps the last ended number of each boot, enters the end again.
If that owner is dead or wiped, the call stays active: a false alarm, which we prefer to a lost call.

**Cost.** A call takes 4 more bits from its owner, and 36 more from a relay. A clear now carries its text. From a radio's second call on, the log is sent once for each call:
at most about 8 bytes and the text for each entry, and not as urgent. A reader that misses the clear of an earlier boot's call lists it as active until the log arrives.
A call that 0.5.0 stored has no id, so a higher stamp still ends it.

**Later fixes.** [A missing place hid the call](bug-place-hides-emergency.md), and [a cleared call stayed active](bug-cleared-call-stays-active.md).

**Tests.** tests/protocol/test_calls.py, whose random histories check the invariant under wipes, restores and wrong clocks, and
`test_calls_of_a_radio_out_of_range_reach_a_reader_that_was_off`.
