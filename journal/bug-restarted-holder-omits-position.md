# A restarted holder did not supply a dead radio's last position

**Found by** an independent tester (a model), review of the cell fixes. 7be78c5 has it too.

**Symptom.** While a reader is away, a radio moves 900 m, sets "MAYDAY" and dies after the acknowledgements. Every holder restarts.
The returning reader shows "MAYDAY" with the old position.

**Cause.** Only rows carried a position. They are built from memory, of the held session alone, and end with the gone timeout.
The holder's copy on disk was sent only to an owner whose full row lacked it.

**Fix.** A holder publishes a silent owner's position as an entry once no row carries it (`cells/last_cells.py`). That is the
entry which already returns a lost write, so it is stored and repaired, and no format changes. It has no time, and a row made
from it has no later tick than the owner's evidence, so it revives no owner.

| Rejected | Why |
|---|---|
| Loading the stored positions into rows at boot | A fix is evidence, and its tick omits an outage. Rows still end with the timeout. |
| An entry for every silent owner at once | A radio that is cut off from 640 others would bring 640 entries back |

**Cost.** One entry for each owner that times out, also behind a partition. A group publishes one in half of the catch-up time
at most, so the positions of n radios that die together take n times as long: 1.7 minutes each in `crew`, 5.6 in `millbrook`.
Without a repeater that doubles, or [worse](bug-dead-crew-positions-are-slow.md).

**Tests.** `test_last_position_is_shown_after_its_holders_restart` in tests/protocol/test_last_status.py, and
tests/protocol/test_late_position.py.
