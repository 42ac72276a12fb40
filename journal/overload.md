# The transport under overload

**Problem.** In 0.4.0, `surge` had a message p99 of 717 to 1,266 s, and the replay of the 640-node [audit](release-check.md) had thousands of false gone reports.
Earlier ablations removed one feature at a time and found no cause. This time every frame of whole hours was decrypted and counted, by item and by slot.

**Questions for many machines.** An hour of 640 nodes takes 50 core-minutes, and shortened runs had hidden the regression. Which variants below are better on whole hours?
Do 10,000 fresh seeds of the fault search show a wrong answer? What are the final figures on three seeds, the slow tests and the random streams?
Are `implosion`'s false gone reports more frequent than in 0.4.0, on four more seeds?

## What the frames showed

| Finding | Evidence, seed 1 |
|---|---|
| Radios took the window to prove that they were alive, although a repeater had heard them | `surge`: 8,249 frames in 823 windows, half of them rows. For 60% of those, a repeater had a frame from within the last cycle |
| Radios offered records that one repeater lacked and others held | The audit's replay: 400 to 900 such frames in 300 s, and 7 to 25% of the first sends of new messages were captured |
| A full row was repeated until its echo, which full turns never send | It leaves no room for the predecessors' fixes, which recover lost reports |
| **Sites were in units of 500 m and positions in cells of 20 m** | [Direction](message-direction.md) sent each message toward the valley's edge, and [zones](zone-coverage.md) took the wrong side as upstream. The unit test made the same mistake |
| A reader forgot a missing message | The summary of new records slides. Once it had passed the message and matched, it erased the difference. Single deliveries took 20 minutes |

## The changes

Message p99 / position p95 in seconds, on whole hours. Each row adds to the one above. A p99 under overload varies by a factor of two between runs, so single figures show only large effects.

| Change | `millbrook` 1; 2 | `surge` 1; 2 | `churn` 1 | `thousand` 1 | Audit replay: false gone, delivered |
|---|---|---|---|---|---|
| 0.4.0 | 31/209; 33/229 | 717/3,338; 825/2,921 | 67/1,504 | 114/1,719 | 2,978, 99.92% |
| One unit; a set confirms the owner's next frame; a window's row gets an echo | 27/207; 27/217 | 286/3,141 | 104/1,695 | 96/1,781 | 5, 99.92% |
| Messages are ranked by the value of a send | -; 28/226 | 330/3,354; 577/2,575 | 92/1,725 | | 2,176, 99.98% |
| Only a near relay's omission counts; no request bypasses admission; half the summaries of new records | 30/208; 30/229 | 149/2,508; 140/1,890 | 64/1,378 | 63/2,014 | 4,377, 99.94% |
| Large channels weigh more; requests go first in the own slot; one full row | -; 31/237 | 169/3,538 | 48/1,428 | 83/3,244 | 119, 99.995% |
| Fewer repeats under load; offers wait 8 times as long; 3 report slots for 1,000 nodes | 28/204; 28/225 | 92/1,837 | 46/1,519 | 70/1,746 | 0, 99.998% |

The [benchmarks](../docs/benchmarks.md) have the final figures. One change at a time:

| Change | With | Without |
|---|---|---|
| The value of a send, against exposure limits | `surge` 92/1,837; `thousand` 70/1,746; `millbrook` 28/204 | 157/2,484; 76/1,646; 27/216 |
| Only a near relay's omission counts | `surge` 161/3,193 (with the two failed variants of ranking below) | 330/3,354 |
| The same on `millbrook`, whose turns have room. So it applies only below 12 rows in a turn | 28/204, 28/225; evidence over 400 s old at the best repeater: 468 in a million | 26/203, 26/224; 156 |
| No request bypasses admission | `churn` 56/1,444; `surge` 467/3,214 | 104/1,695; 286/3,141 |
| One full row | `surge` 92 to 152 s in five runs | 229 and 246 s |
| One answer to a request | `churn` 72/1,175 and 48/1,500; `morning` 52/521 | 40/1,232 and 69/1,539; 49/586 |
| 3 report slots for 1,000 nodes | 114/1,651, liveness 7% of the air | 96/1,781, 10% |
| Keeping a difference | `wide`: 3 deliveries over 300 s | 32 |

## The frontier between catch-up and positions

`ANSWER_RATE_SHARE` limits the answers to returning readers. The mean share of repair hardly changes, but the minutes without any row end.

| Share | `churn`: position p95; catch-up p99 | `morning` |
|---|---|---|
| 0.3 | 1,232 to 1,539; 570 to 727 | 586; 419 |
| **0.22** | 1,061 to 1,161; 580 to 670 | 468 to 518; 480 |
| 0.15 | 703, 760; 1,106, 1,343, and deliveries missing at the end | 371; 698 |

## The frontier between messages and positions

`millbrook`, seeds 1 to 3. The last row is `--option prefer=messages`. It is off because message delay may not be bought with staleness. A variant like it took `wide` from 58 and 67 s to 38 and 44 s.

| Variant | Message p99 | Position p95 |
|---|---|---|
| **0.5.0** | 28, 27, 32 | 216, 224, 198 |
| Turns of 121 B instead of 132 B, on an earlier build | 32, 34, 26 | 230, 239, 216 |
| Turns of 110 B, the same | 26, 27, 34 | 275, 272, 253 |
| Readers weigh twice as much | 26, 27, 28 | 218, 243, 207 |

## False gone reports

They come in clusters, of one reader each, so the counts are noisy. But **0.5.0 has more than 0.4.0** on these two scenarios, and the cause is not isolated.

| | `implosion`, seeds 1 to 7 | `churn`, seeds 1 to 3 |
|---|---|---|
| 0.4.0 | 0, 9, 1, 0, 0, 2, 0 | 0, 0, 0; its sweeps had 0 to 4 |
| 0.5.0 | 16, 2, 16, 0, 0, 7, 1 | 1, 3, 0 |

| Setting, on builds in between | `churn` | `implosion` |
|---|---|---|
| Risks rise a minute earlier | 1, 0, 0, with positions of 1,569 to 1,705 | |
| That, and a weak reader misses 50% of the turns | 0, 3, 0 | |
| A weak reader misses 72% | 5, 0 | 0 |
| Heartbeats from a risk of 0.8 | 0, 1, 0 | 6, 29 |
| That, with the sets as before | 0, 1 | 6, 4 |

## Three models, and what they ruled out

Two replay a run's receptions with another choice of rows or messages; for the product's own choice they give 217 s where it has 209 s. The third draws receptions from the channel's gains.

- **The choice of rows is not the limit.** A relay that knows every reader's copy gains about a tenth. No variant of weights, zones or clustering gained more than that. Room is the limit:
  20% more takes `millbrook` from 208 to 188 s, and twice as much to 178 s, which is the cycle. Twice as much takes `thousand` from 1,571 to 966 s, and `churn` from 1,769 to 995 s.
- **The choice of messages is not the limit of their delay.** If every relay sends every message in every turn, p99 is 26 s instead of 27 s. The order of the turns is. Turns of 1.0 s instead of 1.17 s give 22 s.
- **Forwarding in the window,** by repeaters at the front, gives 29 to 42 s. A slot of its own gives 24 s, for a tenth of the air.
- **Shorter codes for rows** could save 6% of their bits, about 7 s. Not built.
- **Keeping a crew's messages in its zone** would save 3 or 4 of their 9 sends, but repair relies on every repeater holding every message. Not built.

## Tried without gain

| Change | Result |
|---|---|
| 3 report slots at 640 nodes | `millbrook` 28/237 and 31/249 |
| Older messages first, and dropping a message at its receipt | `mayday` 358 s against 381 s, `surge` staler |
| A retry skips a window while turns are full | A fifth fewer frames in windows, but `surge` 123 and 128 s against 152 and 112 s |
| A still position's weight grows with its age | `morning`'s map fills 15% sooner, but `millbrook` has 235 and 250 s |
| A stalled message is also sent in turn slots, as places are (`ad24439`) | `surge` 128 and 163 s against 162 s. The audit's replay had 609 false gone reports instead of 0 |

**Wrong guesses.** That peer repair or direction had caused the regression; both only added to a loop that was already there. That the unit would matter much: sends for each message did not change with it.

## What is left

- **Weak senders.** `surge`'s slowest messages lose 20 windows in a row to stronger frames. A grant does not clear its window, and their reservations are lost in the same way.
- **`mayday`'s replies.** Repeaters capture about 2.5 messages in a window, so 180 need 340 s. The mark of 180 s seemed to need a second window; [that was a wrong guess](window-backlogs.md).
- **Room.** Messages and their repair take 60% of `surge`'s turns, and sets 17% of `thousand`'s. By the first model, the marks for positions need over three times today's rows.
- **[False gone reports](bug-false-gone.md)** in `churn`'s minutes of 25% loss.
