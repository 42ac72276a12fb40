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
  stamps such cells again. That does not help a cell which it [adopts after the jump](#open).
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

## The second round of tracing

We traced about 30 failing seeds. The guess from the first round, that a wiped owner vouches for a cell which it has adopted, was wrong in all five seeds that we had put down to it.

| Symptom | Cause | Fix |
|---|---|---|
| A wiped reader showed an older version (5 seeds) | A wiped owner's full row truly had no such cell. That set the reader's mark, which passed to whatever old version a carrier brought | A proof of absence passes only to a version that is stamped after it |
| A later write lost to an older one (606818) | The owner had a wall clock, but took the undated clock of a wiped neighbour | A wall clock outranks an undated mesh clock at a boot |
| A gap notice for a message that its sender had (616830) | `LOSS` was stamped with the time of its write, so it covered the present disk's messages too | Its stamp stays below them |
| With that fix, a reader waited for ever | Recovered messages had evicted a predecessor, and ranked between it and its successor, so no reader had proof | The sender raises `LOSS` to cover such an eviction |
| A gap notice although a radio held the message (609414) | A request that names a session got no answer from the sessions that it continues | The holder follows the chain id |
| A gap notice although all relays had the message by then (614161) | A relay's request counted as proof of its lack for a whole timeout | Only one since the last review counts |
| A message of a lost disk was overtaken without a notice (720225) | The wiped sender continued from the last message that it had recovered, which was not the last one. No node could see a fork | Its second link, which may repeat the first, gives a reset notice. Keeping the new disk's chain id did too, but marked provably ordered messages as unknown |
| A false gone report, withdrawn after 2 s (618846) | A text in the first frame of a new boot completed the last boot's shutdown notice | A frame is evidence of its sender before its items are merged |
| A reader never showed a wiped owner's status (710316), or kept telemetry that the owner lacked (700276) | Only relays returned lost row cells, and no full row matched the radio's | A radio offers a cell that a later row lacks |
| A cell from a third clock was held back for the catch-up time | The reader expected the owner to stamp the held one again | A row from after the jump that names the cell ends the wait |

Five seeds were errors of the checker: it did not see a message without a body in the ring or on a wiped disk, and took an adopted version for a write of the new boot.

## Open

[The third round](wrong-answers.md) traced the rest, and says which cases no node can decide. These remain:

- **A write that no contact followed is dated by a guess** if its wall clock was unset or has stepped, and an earlier write can then win. [Why it stays](wrong-answers.md#not-fixed).
- **A gap notice came at once for a message that its sender held** (780950). The reader's ring was full of a lost disk's messages. Our guess, not confirmed, is that it
  held the successor with the low stamp of an undated clock, which the sender had since raised. The seed no longer fails.
- **The header of a message that waits for a key is not pushed.** The sender's next channel message then waits for a request: 37 s instead of 2 s in one run. If the sender
  loses its disk, that message waits for a gap timeout. One run ended during that wait, and counts as `loss_without_gap_notice` (770543).
- **After three lost disks** of one sender, a reader got one reset notice for two forks, and the checker counts the overtaken message as reordered (720063). It was marked.
  The seed no longer fails.
