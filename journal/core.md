# The core: one stamp, one ring, one `last_known`

## The problem

The core of `7461e85` (now `alternatives/sessions`) ordered writes by sessions, epochs and ancestor lists. A row was
useless until its reader had the owner's session, so a cold start of `millbrook` took over 20 minutes to fill the map, and
a restarted reader started again from nothing. A round of patches had doubled that code while the known bugs grew from 39 to
53, of which 19 lost data or gave a wrong answer. Most were an interaction of two of the patches.

## The design

- **A stamp orders an owner's writes.** It is the mesh clock in milliseconds. A value of this boot outranks any own version
  that the owner hears, by a new stamp. A value from the disk yields to a higher stamp.
- **A sender has one ring** of 128 messages across restarts. A message links to its predecessor and, after a lost disk, to
  the highest recovered message. A reader that sees two branches gives one reset notice.
- **A cell is readable only with a proof** from after the reader's boot. Any other stored cell is `last_known`.
- `NodeState` holds every safety decision. `tests/protocol/test_core_search.py` drives it with random histories and no radio.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The nonce of a frame | A random 32-bit boot id in every frame. The report slot grows from 16 to 22 bytes, and the round by 2.6% | A table of sessions, which is what made the cold start slow. The slot number alone, which a wiped node with an unset clock repeats |
| A message's id | Sender, boot id, and a number that counts on the disk | The stamp: a sender must raise stamps after a lost disk, and clients keep ids |
| The clock at a boot | Listen first, and use the wall clock only if nothing is heard | The maximum with the wall clock: one wrong wall clock then moves the mesh for good. The price is that a replayed frame can set a booting node's clock ([open](bug-replay-shows-old-value.md)) |
| A write before any contact | Keep the wall clock's reading, and stamp it again on contact | Refusing the write. Leaving its stamp, which loses it to an older write |
| Readers of a channel, behind direct messages | A message skips the preceding ones that share no reader with it | Linking to the predecessor only: every reader then needs every header |
| An unchanged position | Keeps its version, for 16 minutes | For ever: the age code grew until half of the full rows no longer fitted a report, and telemetry p95 of 20 stationary radios went from 2.6 to 89 s |

## What failed

- **One ring lost messages silently.** A reader was away, the sender sent it one message and then 128 to others, and every holder
  evicted it. The reader's topics matched the relays', so it got neither the message nor a notice. No soak seed and no ported test
  showed this; the audit's script did. Now each holder retains a sender's last message to each recipient. We rejected a notice
  for every unseen number (radios miss many direct messages for others, so it would be mostly false), a marker message
  (it is evicted in turn, and cascades), and a cell that lists evictions (a second mechanism with its own bound).
- **Dating a write of an earlier boot** gave three wrong answers in turn: it forgot that the mesh clock runs 5 s behind the wall clock;
  it assumed that the mesh clock runs while all nodes are off; and it rounded up, above a write 30 ms later on a lost disk. Writes less
  than about a second apart, with a restore between them, can still be misordered (soak seed 304091).
- **A mesh without any wall clock** counts from 2025. When it met a dated clock, its acknowledged writes lost to older ones. An owner now
  stamps such cells again. That does not help a cell which it adopts after the jump (seed 307135).
- **Gap notices are a timeout,** and each rule that shortened it gave avoidable notices. It now runs only while the sender is silent or has
  reported a lost disk, a relay is heard to lack the message too, and no node has just returned. A notice in the seconds after a
  heal remains possible (seed 110133).
- **A walk-in's timeout started when the reader learned its name,** so a paused reader showed a dead one for too long (4 of 1,600 `tiny` seeds).
  A shown owner now times out by its evidence.
- **Two notices for one lost disk,** and a notice after its message: the reader's own crossing and a relay's fork cell named different
  sessions, and the cell followed the message in the frame.
- A request enumerated numbers down from a link, so one authenticated frame with a link to 2^29 hung a node. Fuzzing found it.

## The wrong guess

The plan was a core of 2,000 lines. It has about 2,500, because dating, gap policy and converted stamps are not in the model.

## Open

- After its clock jumps, a reader holds back a cell whose stamp is from another clock and below the held cell's write time, because the owner should
  stamp the held one again. If the newer cell is from a third clock and an earlier boot, nobody does, and it waits for the catch-up time: 3 of 5,800 histories.
- An owner that has lost its disk adopts whichever of its old cells a neighbour returns first, and shows it until a later one arrives (29 s in a live audit).
  A reader that has also lost its disk can show it too (seed 307217). Listing an adopted cell as `last_known` for the catch-up time would hide most cases.
- A mistyped recipient is accepted while a walk-in is unidentified, and stays `pending` until the ring evicts it. Its header is not pushed, so the sender's next
  channel message waits for a request: 37 s instead of 2 s in one run.
