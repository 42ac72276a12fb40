# A replay shows an old value at a node whose clock is behind (undecidable)

**Found by** the fault search.

**Symptom.** A wiped node that hears only a recording shows its values, and its owners as alive, until it hears a current
frame. See [Replays](../docs/guarantees.md#replays).

**Cause.** The only test of a frame's freshness is the mesh clock, which such a node takes from the recording.

**Tried.** A session id is fresh at each boot, so its acknowledgement answers a challenge. A prototype showed nothing
before that, and aged all earlier evidence by any jump of the clock. A single wiped reader then showed no replayed value.
It was not kept:

- Two wiped readers that hear the same recording adopt its clock, acknowledge each other, and show the old value as before.
  Only an answer from each owner to each reader would prove a value current, which is 400,000 answers on `millbrook`.
- A radio that hears a repeater, but is not heard by it, would show nothing at all. Others wait after each boot:

| Cold start, one run each | Median wait | Longest |
|---|---|---|
| `crew` | 30 s | 115 s |
| `district` | 61 s | 249 s |
| `millbrook` | 149 s | 11 of 640 nodes still showed nothing after 600 s |

That cost cannot be avoided. A wiped node that only receives has the same inputs from a recording as it would have had from the
mesh at the time of that recording, except for a wall clock that it may lack. So it shows either the replay or nothing.

**Test.** `test_wiped_readers_show_no_replayed_status` in tests/protocol/test_cell_trust.py asserts the documented behaviour.

**Still open in the new core.** The test seemed to pass there, because it compared the shown version with the one that the write had
returned, and the owner had stamped that write again. The reader still showed "old". The test now compares the value. A correct wall clock
helps only a node that hears no recording while it listens for a clock after its boot.
