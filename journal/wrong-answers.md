# The last wrong answers of the fault search

**Problem.** 8 of 10,080 fresh seeds gave a wrong answer, and earlier rounds had left others. We replayed 26 seeds, and 13 still failed. For each we printed
the owner's stores beside the reader's copies, or the reader's ring at each gap notice. A seed fails only on the commit that found it, so each cause has a test of its own.

## Fixed

| Seeds | Cause | Fix |
|---|---|---|
| 706074, 740087 | A reader's proof of a cell passed to any version with a higher stamp. After a lost disk and a lagging clock, that was an earlier write | The reader knows when the owner last named the held version. A version that is stamped before that, and before the held one arrived, may be an earlier write of another disk. It is `last_known` until a later row names it |
| 304091 | A restored write was dated on today's clock, which was 2 s ahead of the one that had stamped its successor | It is dated 5 s earlier, but not before its boot |
| 770636, in part | A write without a wall clock stayed undated until the second frame after the boot | The first frame's clock dates it |
| 710294 | A wiped walk-in wrote its identity again, and a reader restarted its gone timeout when that arrived | Only the first identity starts the timeout |
| 701139 | Radios took a relaying radio's turn as proof that the relays had a shutdown notice. No repeater had heard it, and that radio crashed | Where repeaters are heard, a radio offers a notice until one of them has it |
| 712821 | Under a backlog, repair was filling the ring's other holes. Those answers were too young to count as a sign of a holder | Any message that fills a hole extends the wait |
| 704771 | The wait for a returning holder is limited to 15 minutes, and the wait for the sender itself had used them up | The limit counts from when the sender last held the message |
| 901122 | A reader that heard nobody became a relay, and took its own request for proof that the relays lacked the message | Only a reader in contact gives up before 15 minutes |
| 5000700 | A wiped sender continued from a recovered message. A lost one with a higher number then seemed to follow, and came unmarked after a gap | After a reset, a message that is stamped below the last one reveals a fork |
| 5000537 | A fork on an undated clock had a lower stamp than the last notice, and so seemed to be covered by it | Such stamps have no order, so it gets a notice |
| Five audits | A wiped owner showed the first version of its own that a neighbour returned, and the later one came 3 to 62 s after it | It lists an adopted version as `last_known` for 75 s, or until a client writes (at 90 s, the core search did not converge in its 120 s). A restart ends that early |
| An audit | A wiped owner got its status back, but not its emergency: a backlog starved the repair of cells. Its rows then named other texts, so restarted readers showed neither | A relay that hears such a row of a newly booted owner returns its texts |

On the commit that found them, with the fixes of the core alone, 706074, 740087, 304091, 710294 and 704771 give no wrong answer. 770636 fails with other collisions, as in the last table. 712821 fails 390 s later, at a heal.

**Two wrong guesses.** Our first rule withheld every version from before the held one's proof. That also withheld "need help" after a restore had brought back "all fine", which the reader
could prove to be earlier. And we first called a wiped owner's earlier value undecidable. Only the limit is: an independent reader (a model) showed that the later write was mostly in range.

**A gap from number 0** (900407) was the checker's error. Such a notice includes the sender's earlier sessions. The checker took those that the session's first message knew of, and so missed
what the sender had recovered from a lost disk within the range. It now takes those of the range's last message, which also makes more notices avoidable.

**A gone report 0.3 ms after a frame** was the checker's error. The timer had run 9.7 ms before the frame, and the report waited for its sync. A node takes no input
during a sync, so it accepted the frame afterwards, and withdrew the report. The checker took a frame's arrival for its acceptance.

| Option | Why not |
|---|---|
| Report without a sync | Any other record in the same effects delays the report alike |
| Sync first, and report at a second timer | The same, though less often |
| Ignore the frames of the last 50 ms | It would miss a report that a frame itself causes, which was a real bug (618846) |
| **Order the frame after the report only if it arrived within that sync, and a withdrawal follows it** | Chosen. An earlier frame, or the connection, still makes the report false |

**A mistyped recipient** stayed `pending` in silence. The sender now sets `is_recipient_unknown` once a new send to that name would be refused, and `send --wait` ends.
We did not expire the message: a real walk-in that appears later still gets it, and `is_expired` promises that the ring has moved on.

**Two stalls of repair** showed in `test_retention.py`. A relay's sweep rounded its random bound so coarsely that none of 400 covered the oldest of 128 records, so a radio's old message
was found after 15 minutes; the bound now has little slack. And a reader asked for one hole of a chain at a time, at 15 s each; it now names them all.

## Undecidable

In each row, the node has the same disk, clocks and frames in both runs, and the promises need different answers. Each test asserts what cellmesh does.

| Case | The other run | Why no delay or extra field helps |
|---|---|---|
| A wiped owner shows an earlier value of its own after those 75 s | The later write was never made | Its only holder can be away for any time, and the other run must converge in 120 s |
| A whole directory is replaced by a copy | Every node was switched off at the copy | [No disk has a trace of the later write](bug-restored-owner-shows-old-value.md) |
| A gap notice just after the holder starts, or after a heal | The holder never returns | It has sent nothing yet, and the other run must not block later messages for ever |
| Two lost disks, of which one wrote on a clock that no wall clock had set | The two writes in the other order | Both orders leave equal records, and neither disk knew of the other. Only ages could tell, and a holder's restart loses them |
| A replay at a node whose clock is behind shows an old value, or too low an age (700325) | The node was wiped at the time of the recording | [Only an answer from each owner to each reader would](bug-replay-shows-old-value.md) |

The checker cannot know what a node could see, so it still counts the last three in a run. We added no exemption, so the search still fails on them. `hide_message` makes a gap notice at a heal
far more frequent: 3 of about 1,800 seeds, 0.1 to 2.6 s after the heal (930060 with `--fire-day`, 5000919, 5001211).

## Not fixed

These need a lost disk, and a wall clock that is unset or has stepped. With today's records each has a mirror with the same inputs, but more data would decide them.

| Seeds | Case | Mirror | What would decide it |
|---|---|---|---|
| 715443, 770636, 1136 with `--fire-day` | A backup from between a clockless write and the first frame is restored, and that write wins | A wipe, a write and a restart before the first frame | Each version names the undated writes that precede it |
| 609777, 800312 | The wall clock steps between such a write and the next boot, and the write loses | An old backup of a radio whose clock is steadily wrong | Each version has its wall time |
| 712270 | A jump of the mesh clock raised a lost write above a later one, and the owner restarted | The lost write was the later one | Each version names its disk |

In 5000564, a reader's reset notice named the lost session and not the later one, which the checker does not accept. The overtaken message was marked.

We designed, and did not build, one cell that lists the boots whose writes have been dated. The owner would have to withhold its write until it knows that it has the newest such list,
which it never does, and every boot without a wall clock would send one. A list in each version is the ancestor list that the [core](core.md) removed, and rows have no room for it.
`cellmesh restore` into the same directory is not affected, because it keeps the newest own cells.

## Planted bugs

Of the 25, the search found 20 within 100 `tiny` seeds. Our new rule had hidden one, by repeating its bound; without that it is found by seed 61. Two needed a message that turns up after a later
one, which the faults seldom made: with the new fault `hide_message`, they take 63 and 83 seeds. An end that stays in force shows only as a missed convergence, after 50 seeds.
**A mesh clock that is forgotten at a restart was not found** in 159 seeds, 59 of them with unset wall clocks: it needs two more lost disks to show. The default tests catch it.
