# Repair in dense meshes

**Problem.** `millbrook` seed 3 ended with two deliveries missing, and its slowest deliveries took 220 to 380 s. Catch-up after an absence had a p99 of 700 to 970 s.

**Method.** Every frame's items and every change of a radio's known differences were logged, and the slowest deliveries were read one by one.

## What the traces showed

| Finding | Evidence |
|---|---|
| Peers destroyed each other's frames | 27% of `millbrook`'s 3,874 peer frames reached no node. Of a crew's, two in three overlapped one of the same crew. A frame alone reaches 80% of the peers |
| A false match erased a known difference | `crew27-4` found its missing messages twice, and twice a 5-bit hash matched by chance before a request got through |
| A partial answer erased it too | A returned radio then waited 100 to 200 s for the next summary of an old range, several times over |
| Hundreds of radios sent filters to a relay that lacked records | After a repeater's wipe or a heal. A hash does not say which side lacks |
| A chain of missing headers took one round trip for each hole | Requests for headers are three quarters of all requests for mail |
| A message that only radios overheard waited for a random sweep | `settle`: sent 3 s before the partition, found 950 s later. Its 397 deliveries were that run's p99 |

## The design

| Rule | Where |
|---|---|
| A dense mesh's summaries have counts. A lack is then never hidden, and a node that holds more sends a filter only one time in 32; a relay splits that range instead | `repair.py`, wire code 18 |
| A radio keeps a difference until it reaches the count, two summaries match, or eight requests bring nothing | `differences.py` |
| After an absence, the first missing message makes a radio request that time in all its topics | `absences.py` |
| A request names every hole of a chain, and a peer's answer has the linked headers | `repair.py`, `peers.py` |
| A request names the peer that is to answer, and takes one of five peer slots | `peers.py` |
| A radio offers a message that only radios are known to hold | `overheard.py` |
| A request for mail that gets no report slot takes an idle window, while turns have room | `uplink.py` |
| In quiet, full rows weigh 30 times as much, half the turns summarize rows, and peers answer for them | `row_selection.py`, `relay.py` |

## Measurements

Variants were forked from one warmed-up simulation. The slowest delivery of a run varies by a factor of two, so the counts say more.
`millbrook` seed 3, from 950 to 2,400 s, where the radios skip the cells of distant rows to save time. Each variant ran once.

| Variant | Deliveries over 60 s; over 120 s | Slowest (s) | Peer frames |
|---|---|---|---|
| 0.6.0 | 33; 11 | 253 | 922 |
| Lasting differences, with no peer answering (a fault of the harness) | 48; 11 | 407 | |
| That, with a named peer | 28; 5 | 204 | 625 |
| That, with every first request in a window | 27; 3 | 153 | 691, and a message p99 of 31 s against 27 |
| To 2,700 s: 0.6.0 | 58; 13 | 253 | 1,144 |
| To 2,700 s: a named peer, others as a fallback, whole chains | 28; 0 | 104 | 684 |
| That, with counts | 34; 0 and 26; 1 | 117 and 128 | 818 and 790 |

Counts gain nothing there. They are for recovery: without them, lasting differences took `churn`'s filters for mail from 1,800 to 8,300 in 30 minutes, and with them to 4,100.

Whole runs, on the scenario's own seed unless seeds are named. The later rows include other changes of the same day.

| | 0.6.0 | Counts, differences, absences, named peer (`f07239ed`) | With the rules for quiet and windows |
|---|---|---|---|
| `millbrook` 1, 2, 3: slowest delivery (s) | 246, 219, never | 155, 190, 138 | Not run whole |
| `churn`: catch-up p99 (s) | 723 | 368 | 414 |
| `settle`: catch-up p99 (s) | 971 | 224; seeds 1 and 2: 274, 383 | 311 |
| `blackout`: catch-up p99 (s) | 323 | Seeds 1 to 3: 275, 305, 267 | 196 |
| `blackout`: copies that differ after 1,800 s of quiet | 930 or more | | 2 |

Rows in `blackout`'s quiet, as pairs of a reader and an owner whose stored telemetry differs:

| Variant | After 600 s | 900 s | 1,200 s |
|---|---|---|---|
| 0.6.0 | 41,217 | 11,113 | 4,187 |
| Full rows weigh more (10 times the root of their lag) | 4,779 | 761 | 430 |
| That, with summaries of rows in 30% of the turns | 4,779 | 132 | 19 |
| 30 times their lag, the same summaries | 4,104 | 197 | 31 |
| That, with peers | 4,648 | 41 | 1 |
| That, with half the turns, and requests as for mail | | 26 | 0 at 1,100 s |

With full rings (8 repeaters, 10 radios, 1,377 records), a wiped repeater had all records after 1,290 and 1,440 s, against 1,470 and 2,010 s: about one record a second,
so a week of `millbrook` would take hours. Radios that had missed 250 to 270 messages had all after 300 s, against 330 s.

## What failed

- **Requesting an absence after any difference.** At a cold start every radio lacks some cell. 6,500 filters followed, and the map filled 150 s later.
- **Keeping short peer frames out of the window.** Two uplinks in five overlap a peer frame, against one in 26 in 0.6.0, so requests were moved to the second report slot, and answers to the first.
  `millbrook`'s message p99 stayed at 31 to 32 s, and deliveries over 60 s rose from 64 to 87 to between 112 and 138, with a slowest of 183 to 208 s. Over eight seeds, the p99 is 31.0 s with the window and 30.8 s in 0.6.0.
- **An idle window for every overdue request.** It converged 100 s sooner, but each radio hears few of the others' windows: `mayday` had 490 requests in 63 windows, and a p99 of 688 s.
- **Summaries of large channels in every turn,** paid for by rarer old ones. Late first summaries fell from 14% to 7%, but one delivery that missed them all took 537 s.
- **A relay with more records summarized the whole topic.** A wiped repeater then found its last record after an hour.
- **Rare filters from a radio that holds more** stranded a returned crew's messages for up to 16 minutes. A model tester found it. With the offers, the slowest of five seeds take 388 to 603 s, against 387 to 571 s in 0.6.0.
  Two first versions still failed: a crew mate's matching summary ended the offer, and the offer and the request for the absence expired while the radio was still relaying.
  Such a crew relays for up to 5 minutes after its return, in turns that almost no repeater receives. That is the rest of this tail.
- **Cells from peers hid missing proofs.** A restarted reader held the telemetry, matched the summaries and could not show it. Its hashes now omit such rows.
- **Relays that compare each channel, answers ranked by their readers, and a shorter random delay of requests** changed nothing beyond the noise after a heal.

## What stands in the way

- **The slowest message (120 s).** The first summary follows a message by 40 s, and one weak reader in ten waits over 70 s for it. A peer then needs 15 to 40 s, and a relay up to a lap after a request of which half are lost.
- **Catch-up (240 and 300 s).** After a heal the turns are full: 135 messages, 54 statuses and their receipts need about 35 kB, and get 6 kB a minute. The rest of `churn`'s tail is radios without peers, of whose requests the repeaters capture under half.
- **Convergence (600 s).** The last reports reach a repeater after 400 to 600 s. A send reaches 36% of the nodes, so 640 full rows need about 15 sends each, 600 s of all turns, before requests are cheaper. Stores agree after about 1,100 s.
  Two readers then still cannot show one telemetry each; that is not traced.
  After a blackout of `millbrook` and 30 minutes of quiet, 38 copies lagged, all at 9 radios of two neighbouring crews. Of their 34 pairs of a reader and an owner, 23 held the last cells and lacked only a row's proof.
  Those crews were still gaining copies in the last minutes, so they are slow rather than stuck. With [the bound on peer frames](bug-peer-frames-destroy-reports.md), 1,256 pairs lag. `test_millbrook_converges_in_half_an_hour_of_quiet_after_a_blackout` is expected to fail.
- **`morning`** had a position p95 of 944 and 999 s at `9c31e528`, against 603 and 671 s. New radios now request sooner, and requests displace their reports; that this is the cause is a guess.
