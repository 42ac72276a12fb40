# Getting the new key to every node

## The problem

A node that lacks a revocation at the key change is cut off, and only announcements reach it. Model testers found three cases in which
that lasted for 15 to 100 minutes: a crew that returned behind a radio that does not relay, a chain of four repeaters at a duty cycle of 1%,
and ten revocations in a row in a canyon. A trace of the first showed the cause. The crew cannot adopt the mesh clock without the key, so its
slots have a fixed phase against the announcer's, and in some phases every window meets a turn of the crew's own repeater.

## Answers

Seconds until the whole crew has three revocations, in process, over 6 to 10 seeds. 1,500 is the limit of a run.

| Version | Crew of 3 | Crew of 8, one revocation |
|---|---|---|
| 0.5.0's: fragments in the own windows, with waits that double | 250 to 1,500 (3 of 6 at the limit) | Not run |
| The whole record, from the own slot nearest to the other clock's window | 64 to 224 | 66 to 1,500 (4 of 8): it meets that crew's reports |
| Exactly at the other clock's window; passes of long frames and of fragments alternate | 68 to 370 | 64 to 470 |
| The same with a token bucket in place of the doubling | 48 to 330 | Not recorded |
| A third of the frames in the own windows, and near nodes first | 46 to 450 | 50 to 300 |
| **The same after a wait of two laps, with a larger burst** | 74 to 348, over 24 seeds | Not run |

The own windows came from soak seed 9107422. One radio with the old key stood among busy radios with the new one, so the quiet
time was not that of its clock. There, heard answers had also spent the relays' budget for turns. So a node has two budgets: one for all that it
sends, and one for the answers that it sends or hears. Each node that joins the key refunds both, which a revoked radio cannot feign.
The refund changed one of eight runs, from 458 to 398 s. A node that learns a revocation regains both budgets whole. In seed 1008 of `--fire-day --season`, one had spent them
behind a one-way link, and passed its own revocation on 800 s after it had learnt the other; now it takes 20 s.

Rejected on paper: to keep the old key for a while after learning of a revocation late. The record would then travel by push, but a returning
radio would resend the mesh's new data under the stolen key.

## The time of the change

It was a catch-up time after the signature, about 120 to 175 s in a small mesh. Ten revocations in 30 s were ten growing records, 1.9 kB in all.
Now the delay is always 300 s. A revocation within the first 150 s of the last takes its cell and its time, so it replaces that one in every queue.
On a single path the record has the priority of a call for help, behind the calls.

| Case | 0.5.0 | Now |
|---|---|---|
| Ten revocations in a row in a canyon of 47 nodes | Split for 15 to 35 minutes | No false gone report; a call takes 9 s |
| 14 revocations, one in 20 minutes | 641 false gone pairs | None; 10 s |
| The last of four repeaters and their radios at 1% has the record | 1,480 to 3,588 s | 24 to 374 s, mostly 26, over 20 seeds |
| A crew signs three while cut off; the last node of a valley of 42 radios, after the heal | 64 to 194 s | 48 to 76 s, before the wait of two laps |
| The same in a canyon of 40 radios | 204 to 354 s | 246 to 542 s |

## Cost

- A stolen radio reads and forges for the documented 300 s in every mesh. In a small one that was about half.
- A late revocation crosses a canyon more slowly in these few runs. The slowest spent 224 s on the way from the crew to the first repeater.
- A long answer jams one turn of the other clock. A revoked radio that keeps sending costs its neighbourhood one more turn's airtime in eight laps.

## Open

- Over a link that delivers a quarter of the frames, the budget ends before the record is whole. In soak seed 9100678, the revoked
  radio had been the bridge, and the two groups were still apart after 700 s. A member now gets [a higher rate](bug-revocation-stalls-on-lossy-link.md).
- A late revocation crosses a hop in about 25 s, since a turn holds only part of it.

# Queries

Everything above describes the announcements before [this bug](bug-keys-stay-split.md). The budgets and the time of the change remain.

## The measurement

Two groups are parted, revoke two radios each (or one side does), and heal after the key change: on one clock, on two, or after a night off. The figure is the time until every node has
every revocation, with a limit of 900 s. The *linked* meshes have 9 nodes with equal margins, so nothing is captured: all in range, a crew with a repeater behind one radio, or two groups with one link between radios.
The *generated* ones are valleys of 26 nodes and canyons of 21 with 200 messages an hour. All rows are two-sided, half of them on two clocks. Other changes to the transport landed between the rows.

| Version | Linked, 36 runs: mean, longest, over 480 s | Generated, 16 runs |
|---|---|---|
| 7c7ad289 | 335, over 900, 7 | 263, 610, 2 |
| Any refused frame prompts what its sender lacks; long answers in random slots, with carrier sense and backoff | 184, 800, 1 | 266, 620, 3 |
| The same with delays that grow with the number of neighbours | 164, 445, 0 | 226, 615, 2 |
| The same with whole records in lengthened turns | 195, 735, 2 | 290, 875, 3 |
| Queries that reserve the reply, with carrier sense | 113, 205, 0 | 166, 425, 0 |
| Queries without carrier sense | 116, 260, 0 | 149, 345, 0 |
| **As landed** | 126, 240, 0 | 176, 485, 1 |

## Wrong guesses

- **That the prompts and the budget were all that was missing.** With both, every node announced, the answers collided, none was heard to suppress the others, and nine nodes in range took 625 s instead of 190.
- **That tuning the contention would do.** About 25 variants of waits, backoff, frame lengths and slots stayed within the noise of rows 2 to 4. Counting receptions showed why: the last node to learn is mostly a repeater, which sends
  25 to 30% of the time and hears both groups. It received 1 of 16 long frames of its neighbour, and 32 of its 47 short ones. It also spent its airtime on announcing what the others had long had.
- **An unprompted announcement by each node that learns.** Its neighbours' next frames prompt one anyway.
- **Carrier sense.** With queries it gained under 15%, and a serial modem senses weak frames badly. Not kept.
- **That the same rules fit a dense mesh.** At 235 nodes the median was good, but single radios took 535 and 655 s (7c7ad289: 205 to 430 s in three runs). Some repeater's turn was always heard and postponed all answers,
  a lengthened turn reached 6 to 31 nodes instead of about 130, and a radio's query silenced few of the interferers. There, only answers now postpone answers, near nodes go first, and no query is sent: 200, 200 and 275 s,
  with under half of the announcements.

## Rejected on paper

- To hand a neighbour the 16-byte key under the pairwise key. It fits a window, but the receiver cannot tell a member from the radio whose revocation it lacks, and needs the record anyway.
- To accept scheduling items under a retired key. The revoked radio could then assign the turns.

## Cost and limit

- A revoked radio with changed software can use other addresses. It then takes the airtime of a turn in each lap from its neighbours (it was half of that), and silences them for as long. Calls and shutdown notices ignore a reservation.
- A hop still takes 20 to 60 s, since a node may act only half a round after a frame, and the handshake has three. While a revocation is late, the two sides hear nothing of each other, so a shutdown in that time is reported late.
- No bound holds for certain on a lossy channel. Each attempt succeeds with a probability that no phase of the clocks makes 0, and attempts do not end while frames are refused.
