# Catching up: shutdown notices, vectors and the exchange

This continues repair-implosion.md. Each figure is one in-process run, and other parts of the rounds
changed between the runs, so compare figures within one table only. Two seeds of `churn` differ by
about 0.02 points of delivery and 500 s of catch-up.

## The problem

At cd0c2a8, `churn` had 1 to 30 late gone reports and delivered 99.63 to 99.70%. The undelivered
readers had been wiped, and needed about 400 entries each. Beside the polls, 30 to 45% of the requests
arrived and half of the replies, and an exchange took two rounds: about 2 bytes a second.

## The result

Whole runs at e7373ad, seeds 1, 2 and 3:

| Scenario | Late gone | Delivered (%) | Catch-up p99 (s) | Before, worst of three seeds |
|---|---|---|---|---|
| `churn` | 0, 0, 0 | 100, 99.969, 99.993 | 1,179, 1,862, 1,747 | 30; 99.635%; never |
| `implosion` | 0, 0, 0 | 100, 99.994, 99.947 | 1,078, 1,494, 1,326 | 0; 99.983%; 1,292 s |

`implosion` is no better than before, and its worst seed is worse. The whole `district`, seed 1, still
does not converge.

## Shutdown notices

A shutdown reached the root after 50 to 90 s, because its one frame a round collided in the message
slots. It then had three copies a round, which is too few at 25% loss.

| Step | Late gone on `churn` | Cause of the rest |
|---|---|---|
| Before | 1, 5, 30 | |
| A notice of 42 bits in three random slots, and in every frame of the root and the repeaters | 0, 7 | A restarted reader ignored the notice of a session that it did not hold, and then fetched the row from a neighbour. |
| Notices are kept without a row, and an ended session is not supplied | 0, 0, 0, 0, 525 | An owner in rounds of 35 s had no slot before it stopped, but sent a request. |
| A last frame without a slot | 0, 0, 91 | One radio heard the owner, and repeated it with probability 0.35 a round. |
| Witnesses try more often in each round, and any core repeater forwards | 0, 0, 0, 0, 32 | Two witnesses, at about 0.4 a round each. |
| Witnesses use three slots, at 2.5 times the probability (chosen) | 0 in the 7 later runs | |

The ended row itself would have taken 14 to 30 bytes in each of 16 frames a round.

## What to ask for

Hashes of 48 buckets made a server send four senders' rings for each one that differed. A sparse
version vector takes about one byte for each sender, and names the missing entries. **Alone it gained
nothing** (99.58 and 99.72%): the channel was the limit, and not the size of the replies.

Three faults of logic showed only in the traces of single readers:

- A reader asked for 1,000 s for entries that it held, but had set aside until entry 1 came. It had
  stopped asking for entry 1, because four requests had failed.
- A reader did not ask while "a search was running", and its own unsent notices counted as one.
- A round of twice the mean length counted as a missed broadcast at every reader at once.

## The exchange

`churn`, seed 3, first 3,300 s, with vectors:

| Exchange | Sessions broadcast again after restarts | Delivered | False gone |
|---|---|---|---|
| No | No | 99.55% | 33,745 |
| No | Yes | 99.58% | 122,194 |
| Yes (chosen) | No | 99.84% | 40,770 |
| Yes | Yes | 99.87% | 91,912 |

Broadcasting complete records for the restarted readers ended most requests for rows. It was not kept:
the root then carried fewer rows, and position p95 did not fall (2,268 s against 2,119 s).

| Design of the exchange | Result |
|---|---|
| One request slot of 78 bytes, for any need | Collapse. 150 to 240 requests a round, of which 10% arrived; 98.2 and 99.4% delivered. 85% of the replies arrived. |
| Only for messages and absences | 99.95 and 99.99% in whole runs. Catch-up p99 1,626 and 2,859 s. |
| Two short request slots, and long requests in the reply slot (chosen) | 99.96% twice. Catch-up p99 1,569 and 1,852 s. |
| Requests for rows at a quarter of their rate in such rounds (chosen), against the full rate | False gone 107,319 against 169,058; delivered 99.94% against 99.97%. Not separable from noise. |

An exchange costs 2.9 s, so the root needs to know the demand. Repeaters' reports would take several
rounds. The call slot costs 0.35 s of every round, and carrier sense gives its result however many
collide. A reader that the root cannot hear is also the one that may use full power beside the polls.
On `millbrook`, at most about one round in ten has an exchange.

## A heal

The estimate was 250 entries of 22 bytes, at 22 a round: about 300 s. The mark of 120 s is below the
airtime of those entries with their passes.

| How a repeater's vector reaches the root | Result on `implosion` |
|---|---|
| In the message slots, from the repeater's own address on | All sent the same first page. Catch-up p99 1,709 s. |
| In the request slot | Lost among the readers' requests. The sides had not merged after 1,050 s. |
| In a forward | Four in 900 s: the other side's repeaters were not in the core. |
| In the reply slot | Catch-up p99 863 and 967 s. In a third run no vector was sent, because few repeaters heard the root. |
| The same, with a probability that doubles | Up to 19 collided in each round. |
| A short one in the message slots earns a long poll, which holds the whole (chosen) | After a shorter partition with 140 entries: 451 to 590 s. |
| The root then sends all pages of its own vector (chosen) | 347 and 358 s there; in a third run some readers never caught up. |

**On `implosion` itself the catch-up p99 has not improved:** 906 to 1,577 s in the runs of this design, against 1,062 and
1,292 s before.
The root often sits at one end after a heal, hands over in the middle of the merge, and runs rounds of
35 s for the owners that it had lost. The repeaters merge in 450 to 700 s, and weak readers need
several hundred more. In the worst run, one parent with a weak child sent at 28 dB above the root's
sensitivity, and three of four polls failed for 600 s. A parent now spares a repeated poll.

## Convergence on `district`

In the final quiet the root has its last changed row after 120 to 260 s, nearly always that of a weak
crew. Until this work the readers then stayed behind:

| Step, runs of 1,500 s | Readers behind when the root is complete | Converged |
|---|---|---|
| Before: repeats of 160 rows wait in turn, most of them unchanged | 20, and 5 after 100 s more | 0 of 1 |
| An unchanged row is not repeated, and repeats fill a calm frame | 3 to 11 | 1 of 4 |
| The changed rows once more when they are stable | not counted | 5 of 6, in 181 to 282 s |

A truck near the root never had a window for a request, and kept one owner's position for 1,479 s.
Such a radio now asks the root. The worst staleness of that run fell to 526 s, and of another from
1,183 to 522 s.

## Many readers that miss the same

`python benchmarks/repair_implosion.py`, seeds 1 to 3: the channel time for 200 paused radios over that
for 10.

| Step | Ratio | Of 200, within 120 s |
|---|---|---|
| Before | 1.3 to 2.5 | 82 to 100% |
| With the exchange | 2.4, 1.9, 1.2 | 60, 70, 100% |
| Calls carry the missed time, and repeaters report an outage in a random slot (380e082) | 2.0, 1.1, 1.3 | 99, 100, 100% |

With calls alone, four or five repeaters reported the outage in the same message slot, for five rounds.
Transmit time is still 3.8 to 5.6 times that for 10: each reader asks about twice before the root answers.

## What to try next

1. Rounds without invitations while the root merges, and no handover until it has finished.
2. The total entry count beside the digest, so that a reader knows whether it is ahead or behind. Much
   of `message_needs.py` guesses that.
3. More room for wiped trucks, which have no near neighbour and still need over 1,000 s.

## A shutdown that still came late

On the last commit, `churn` seed 3 had 434 late gone reports, after seven runs without any. They
are of a clean shutdown that readers did not learn of within 120 s. It has not been traced.
