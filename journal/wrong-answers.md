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

## The second search

10,000 more `tiny` seeds gave 18 wrong answers, and the audits three. For a gap notice, we listed each frame of the holder with its receivers.

| Seeds | Cause | Fix |
|---|---|---|
| 6400970, 7000290 with `--fire-day --roster` | **The checker's error.** It replayed the nodes by address, and so expanded a gap from number 0 before it knew what a sender of a higher address had recovered. The reader had its notice | It reads the senders first |
| Two audits; probably 5000564, which no longer fails | A reader that knew no earlier message got the overtaking one first, and `FORK` only by a separate repair | `FORK` or `LOSS` travels with each message that has no link within its session. `LOSS` gives the notice too |
| 8101373 | A message linked to a recovered one whose session had an earlier loss's notice, and so got none | That notice covers it only if its disk had sent since the loss |
| 6102401 | The reader gave up while it was receiving the fragments of that message | A fragment of an old record extends the wait |
| 6001459 | The holder had been away for 100 s, too short to count as a return | A node that is first heard during the wait gets half a timeout |
| 6001704 | The returned holder's turns collided for 150 s | A node that returns gets a catch-up time |
| An audit | A reader gave up on a walk-in's message for lack of an identity that all repeaters held | A relay must be seen to lack the identity |
| 6200571, 6201947, 6300990, 6302048, 6302400, 6200325 | A backup from between a write and its boot's first contact was restored. The write was dated at the new boot, above its successors | [Receipts for overwritten writes](#provisional-writes) |
| 6301924, and 3 of 800 dense seeds | An earlier disk's version with an equal value passed for the held write with a raised stamp | Its stamp must also be within 35 s of that write. A shown text keeps its own proof, which the telemetry's fork had erased |
| 6401585 | At 50% loss, a reader heard one turn of the stopping owner, and that one lacked the notice | Each of its turns has it. No rule can meet the 120 s for certain under random loss |

2061 no longer reports late. The dense seeds have 3 to 5 nodes and 6 to 14 faults of disks, clocks and partitions.

**What failed.** A gap timeout of at least the catch-up time, and a whole timeout for each node's first evidence, both kept a later message back for over 120 s.
We also rejected waiting for every silent node until it is gone: a call for help would wait 15 minutes for any radio that is off, and a gap notice discards nothing.

### The third search

With most of these fixes, 10,000 seeds from 7200000 to 7249999 gave 11 wrong answers.

| Seeds | Cause |
|---|---|
| 7201874 | Open: see [below](#provisional-writes) |
| 7202233, 7220533, 7221630, 7222067, 7230102 | A wiped sender's new message overtook one that no node on its path knew of, and the reset notice followed. The overtaken one had not arrived when the run ended. In two, only a radio held it for over 1,000 s. In three, the reader held it behind a lost predecessor, and other senders' repair kept extending the wait. With a final quiet of 3,000 s none fails, and six seeds that ended with an undelivered message converge within 1,000 s |
| 7220207 | A gap notice after the timeout, while a connected radio held 40 of a wiped sender's backlog. Why it did not supply them is not traced |
| 7210838 | A gap notice with a connected holder. Not traced |
| 7241725 | A walk-in died before its identity left it, so nobody can read its message. The checker counts the reader's undecryptable body as held |
| 7230606 | A recovered message of a lost disk outranked later, acknowledged ones in a full ring, so two expired a send too early |
| 7231075 | [Undecidable](#undecidable): a wiped reader and a shutdown |

### Provisional writes

A disk with a write that no contact has followed looks the same after a restart and after a restore. Only the disk that went on can tell, so it must publish something.

| Option | Why not |
|---|---|
| A tag in the stamp's milliseconds | It names one boot, 6302048 needs two, and those bits count bursts |
| One cell that lists such boots | The restored disk's own version replaces the one that it needs to hear |
| Wait for that list, then raise the stamp | The holder can be away for any time |
| Ancestors in each version | Rows have no room, and every stored hash changes |
| **A receipt for each overwritten write, sent with the cell** | Chosen. Receipts have keys of their own, an acknowledgement and a code. Whoever has a text's successor has the receipt |

The owner no longer raises an undated write to its boot time in advance. It raises it just above each version that arrives without that write's receipt.
Doing the same for a dated write fixed 7201874, where the wall clock had stepped back, and was reverted: the page of a radio that was cut off then kept its lost disk's "all clear" over a later "need help".
A row has no receipts, so for a row cell the owner waits 60 s for them. We first waited for a holder to return the cell as a record, but a wiped neighbour had it from a row, and no receipt. Only boots without a wall clock make receipts for row cells; otherwise every start would send two.

Three mistakes on the way. We first put the receipts before each fragment, which left no room in a window, and 3 of 800 statuses never left their radio; a record and its attachments are now split as one.
The receipts shared the ring of the delivery receipts and evicted those, which the core search found with a ring of 4; each cell now has a ring of three.
And a receipt from before the first contact has an undated stamp, which the ring would drop first, so it is stamped again at that contact.

## Undecidable

In each row, the node has the same disk, clocks and frames in both runs, and the promises need different answers. Each test asserts what cellmesh does.

| Case | The other run | Why no delay or extra field helps |
|---|---|---|
| A wiped owner shows an earlier value of its own after those 75 s | The later write was never made | Its only holder can be away for any time, and the other run must converge in 120 s |
| A whole directory is replaced by a copy | Every node was switched off at the copy | [No disk has a trace of the later write](bug-restored-owner-shows-old-value.md) |
| A gap notice just after the holder starts, or after a heal | The holder is switched off just before, and never returns | No frame of it has reached the reader through any node, and the other run must not block later messages for ever |
| Two lost disks, of which one wrote on a clock that no wall clock had set | The two writes in the other order | Both orders leave equal records, and neither disk knew of the other. Only ages could tell, and a holder's restart loses them |
| A wiped reader reports a shutdown, although its lost disk had heard the owner's next boot, and no other node has | The owner never started again | No disk that it can reach has a trace of that boot |
| A replay at a node whose clock is behind shows an old value, or too low an age (700325) | The node was wiped at the time of the recording | [Only an answer from each owner to each reader would](bug-replay-shows-old-value.md) |

The checker cannot know what a node could see, so it still counts the last three in a run. For the gap notice it follows the receptions from the holder's return on, and excuses the notice
only if none leads to the reader, for at most 120 s. That holds for 6000006, 6000147, 6101263, 6302142 and 6302351, 0.9 to 40 s after a heal. A second reader (a model) accepted the change.
With it, a reader that gives up at once is found by the third seed. One that ignores every holder in prospect fails 12 of 400 seeds that all have `hide_message`, and none of 150 ordinary ones; the product fails 1 of those 400.
A notice still counts if a frame of the holder has reached a relay, and that relay's next turn has reached the reader without a word of it. A flag in every frame would decide that, and we did not add one.

## Not fixed

[Write times](bug-earlier-write-wins-after-lost-disk.md) have since decided these for text cells. These need a lost disk, and a clock that is far off or has stepped. With today's records each has a mirror with the same inputs, but more data would decide them.

| Seeds | Case | Mirror | What would decide it |
|---|---|---|---|
| 609777, 800312 | The wall clock steps between a provisional write and the next boot, and the write loses | An old backup of a radio whose clock is steadily wrong | Each version has its wall time |
| 712270, 6101330 | A jump of the mesh clock raised a lost write above a later one, and the owner restarted or lost that too | The lost write was the later one, on a third clock | Each version names its disk |
| A dense seed | A wiped owner wrote on a mesh clock that a wrong wall clock had set back, and restarted before it heard its earlier write | A backup from a time at which its own wall clock was ahead | Each version has its wall time |

A list in each version is the ancestor list that the [core](core.md) removed, and rows have no room for it. A record of each boot's clock error would mislead after a wipe, which forgets whether one is in force.
A backup that is more than three overwritten provisional writes of a cell old can still win, because its receipt has left the ring.
`cellmesh restore` into the same directory is not affected, because it keeps the newest own cells.

## Planted bugs

Of the 25, the search found 20 within 100 `tiny` seeds. Our new rule had hidden one, by repeating its bound; without that it is found by seed 61. Two needed a message that turns up after a later
one, which the faults seldom made: with the new fault `hide_message`, they take 63 and 83 seeds. An end that stays in force shows only as a missed convergence, after 50 seeds.
**A mesh clock that is forgotten at a restart was not found** in 159 seeds, 59 of them with unset wall clocks: it needs two more lost disks to show. The default tests catch it.

## The last search

10,000 fresh seeds on 0.5.0 gave 6 wrong answers, none of them traced: `avoidable_gap_notice` in 8001999, 8101534 (also out of order) and 8401655, `loss_without_gap_notice` in 8301997 and 8401596,
and `false_gone` in 8200764.

## Five seeds of the season search, traced

All were the product's.

| Seed | Finding | Cause |
|---|---|---|
| 2151 | `late_gone` | [A stopping relay never sent its notice](bug-stopping-relay-omits-notice.md). Fixed |
| 1189 | `later_write_displaced` | [A clear took the cell of a later call](bug-earlier-write-wins-after-lost-disk.md#a-clear-took-the-cell-of-a-later-call). Fixed; its messages are still slow |
| 3022 | `later_write_displaced` | [A write on a lagging clock, without a wall clock](bug-earlier-write-wins-after-lost-disk.md#still-open). Open |
| 3087 | `avoidable_gap_notice` | The only holder heard the requests for 19 minutes, while calls, a call log in fragments and a ring of 128 filled its turns. The other three radios lacked the message, which let their timeouts run |
| 52111, a later one | `avoidable_gap_notice` | The only holder answered twice in the requester's own turn, stopped relaying, and then offered nothing for 230 s |
| 9105127 (`--roster`) | None any more | Other collisions have removed its [two lost disks](bug-earlier-write-wins-after-lost-disk.md#guesses-at-readers). It still has stalls |

Seed 40156 (`message_reordered`) was the checker's. It judged whether an overtaking message preceded the reset notice by the order of the sends, so it counted a second lost disk's messages, which the reader
got after the notice. It now also compares the times of the deliveries. Test: `test_message_of_a_second_lost_disk_is_announced_if_it_follows_the_notice`.

## Before and after the work on speed

The same fresh seeds with `--fire-day --season --roster`, on 74443c71 and afterwards: 200 `tiny` from 81000 (70c511e2), 14 `small` from 82000 and 5 `medium` from 83000 (20d43051). Each figure counts seeds, before / after.

| | `tiny` | `small` | `medium` |
|---|---|---|---|
| Failed | 30 / 33 | 8 / 10 | 4 / 4 |
| Exceptions | 0 / 0 | 0 / 0 | 0 / 0 |
| Any wrong answer | 12 / 13 | 1 / 3 | 2 / 2 |
| Of those, at a duty limit of 1% | 10 / 7 | 1 / 1 | 0 / 0 |
| `false_gone` | 7 / 4 | 1 / 2 | 0 / 1 |
| `gone_while_connected` | 5 / 4 | | |
| `late_gone` | 1 / 3 | 0 / 1 | 1 / 1 |
| `avoidable_gap_notice` | 2 / 2 | | |
| `message_reordered` | 2 / 1 | | |
| `message_stalled` | 10 / 8 | 1 / 1 | |
| `held_message_withheld` | 3 / 2 | 1 / 1 | |
| `loss_without_gap_notice` | | 1 / 0 | |
| `false_history_reset` | | | 1 / 0 |
| `no_convergence` | 14 / 16 | 3 / 5 | 1 / 1 |
| `slow_convergence` | 5 / 1 | 4 / 1 | 2 / 1 |
| `stuck_copy` | 21 / 17 | 5 / 5 | 4 / 4 |
| `undelivered_message` | 12 / 15 | 2 / 4 | 1 / 1 |
| `roster_not_converged` | 14 / 11 | 3 / 4 | |

Any change redraws the collisions, so a seed that newly fails is not yet a regression: an hour's commits earlier (ac4843f6), 30 `tiny` seeds failed, and partly others.
We therefore replayed the new wrong answers with the same faults and other seeds of the run, on both versions. The last column counts the replays with that answer, before / after.

| Seed | Finding | Cause | Replays |
|---|---|---|---|
| 81197 | `late_gone` | Two partitions had each revoked a radio. After the heal, radios in range refused each other's frames for minutes, and a shutdown fell into that time | 1 of 7 / 2 of 7 |
| 81094 (ac4843f6), 82103 | `false_gone` | After revocations and a night off, neighbours in a chain refuse many of each other's frames for over 8 minutes | 1 of 7 / 1 of 7, and 1 of 4 / 2 of 4 |
| 81241 | `gone_while_connected` | After revocations, a repeater and its only neighbour accept 2 of about 25 frames each way in 8 minutes | 1 of 6 / 1 of 4 |
| 81099 | `gone_while_connected` | Not traced. It also has revocations and a night off | 2 of 5 / 3 of 6 |
| 82094 | `late_gone` | 15 of 25 radios stop at once, without a repeater. One's notice was heard almost only by radios that were stopping too | 10 of 17 / 7 of 16 with a notice missing after 120 s |
| 83089 | `false_gone` | In 56 radios without a repeater, one radio heard 5 of the owner's 70 frames, and that evidence did not spread | 1 of 4 / 1 of 1 |
| 52188 (883c7e25, no `--roster`) | `late_gone` | The other repeater missed all four last frames of a stopping one. Five radios had the notice, and it got none for 190 s, under a backlog of messages | 0 of 3 / 0 of 3 |
| 52233 (the same) | `false_gone` | Revocations in two partitions, one by a wiped radio without a clock. A repeater accepted none of the 39 frames that it heard from it in 10 minutes | 0 of 3 / 0 of 3 |

82094 passes since [notices use idle turns](shutdown-notice-spread.md). 52188 no longer replayed before that.

No replay shows a regression, but so few would miss a doubled rate. Outside the 1% limit, `tiny` seeds with a wrong answer went from 2 to 6.
Not traced, and not replayed on the old version: the gap notices of 81030 and 81211, and the `late_gone` of 81117 and 81186 at the 1% limit.
Most of the traced ones follow a revocation, so [the time to agree on a key](key-announcements.md) is the place to start.

One failure is a new rule's own: on ac4843f6, a wiped reader in 81172 withheld a restored place that the other readers showed, as for [a place that is older than an adopted one](bug-earlier-write-wins-after-lost-disk.md#still-open).

## A search of 4,588 seeds

We replayed each `tiny` and `small` seed outside duty limits that gave a wrong answer about messages, cells or places, and printed what its owner sent and what each node merged.
F stands for `--fire-day`, R for `--roster` and S for `--season`.

| Seeds | Cause | Fix |
|---|---|---|
| 330183 F; 1001762, 1004904 FR; 1001827 FRS | The sender had learned of its lost disk after a send, and its next message did not say so | [Two equal links](bug-loss-learned-after-a-send.md) |
| 1001532, 1004875 | A message on an undated clock seemed to precede an earlier loss, and got no reset notice. The same test of `FORK` already had that exception | One function has both tests: `test_fork_on_an_undated_clock_is_not_covered_by_an_earlier_loss` |
| 9810041, 1002028 FR; 1000458 FRS | A revoked sender's gap notices moved the tip back | [No fork from those](bug-revoked-sender-gives-false-reset.md) |
| 1003691, 1000241, 1003444 FRS | Late messages of a joined channel | [Split notices](bug-joined-channel-misleads-inbox.md) |
| 1001392, 1002889, 1001753 FS; 1000867, 1004963 FRS | A backup's messages with new stamps counted as later ones | [Only proofs count](bug-recovered-message-evicts-ring.md#a-rank-is-no-proof) |
| 1002121 FS, 1001981 FRS | A reader went back to a leading clock's write | [It compares write times](bug-earlier-write-wins-after-lost-disk.md#a-reader-went-back-to-a-leading-clocks-write) |
| 81211 FRS | The gap timeout had run in the reader's isolation | [It restarts](bug-gap-notice-ends-isolation.md) |
| 1003035, 1000581 FS; 1004101, 1004867, 1000708 FRS | The holder was 99 to 235 s behind its last answer, under a backlog | [A longer wait](bug-gap-notice-for-slow-holder.md) |

**The checker blamed the product wrongly** in four seeds. Each correction has a test with both outcomes.

| Seeds | Error | Correction |
|---|---|---|
| 1000656, 1004506 FRS | The reader had left the channel before it skipped the message. The checker asked that only of the first later message, which was of another disk | It asks it of each later message |
| 1004871 FRS | A message that followed a reset notice in the same sync counted as before it | It takes the order of the inbox |
| 1002803 FRS | The last send before a restore had no body, and no successor that proved its sync, so the ring seemed one short | It counts if the node ran for longer than five queued syncs. We first took the expiry for that proof, which a second reader (a model) showed to be circular |

The first test showed a hole as well: after a reset notice, the checker let a lost disk's message skip one of its own session in silence. That is now `loss_without_gap_notice`.

### With those fixes

Of 4,457 other seeds outside duty limits, on a commit that had most of them and the others' changes to repair:

| Finding | Seeds before, of 4,441 | After | Of the latter |
|---|---|---|---|
| `false_history_reset`, `false_gap_notice`, `old_session_preferred`, `unacknowledged_message_evicted` | 2, 2, 2, 1 | 0 | |
| `loss_without_gap_notice` | 14 | 3 | Two are stalls. 2002724 has several lost disks of one sender, and is not traced |
| `avoidable_gap_notice` | 10 | 5 | Slow holders, and a walk-in's key that took 21 minutes |
| `message_reordered` | 6 | 3 | 2005266: [a joined channel](bug-joined-channel-misleads-inbox.md). 2002449: a reader gave up on an unreadable message before its predecessor, whose stamp a restore had raised. Holes now follow the links (`test_gap_notices_follow_the_links_although_a_restore_has_raised_a_stamp`) |
| `acknowledged_write_lost`, `later_write_displaced` | 6, 3 | 4, 6 | No message any more. One call, [now fixed](bug-earlier-write-wins-after-lost-disk.md#a-clear-took-the-cell-of-a-later-call). The others are cells of a lost disk without a wall clock, on a mesh clock that led, or within 15 s |
| `late_mark_missing` | 0 | 0 | A seeded test showed one: a lost disk's message came unmarked after a notice from number 0, at a reader without a delivery (`test_lost_disks_message_is_marked_after_a_notice_that_includes_earlier_sessions`) |
| `unwritten_value` | 2 | 4 | [A moved place](bug-wiped-owner-replaces-place.md) |
| `held_message_withheld` | 5 | 15 | In five, a running sender's messages were requested for over 20 minutes. In two, [the reader relied on a sender that lacked them](bug-reader-trusts-sender-for-ever.md). The others are not traced |
