# The price of each relay's own liveness sets

**Question.** [Each relay's own sets](bug-false-gone-on-hills.md) ended the false gone reports on hills, and made `churn`'s positions a third staler. Does a quarter of their gain keep
the first and undo the second? False reports are too rare for single runs, and 45 whole ones take a core for 11 hours, so they ran on a cluster.

| At `74443c7`, by seed | The whole gain | A quarter |
|---|---|---|
| `churn` 1 to 6: position p95 (s) | 1,509 to 1,700 | 1,178 to 1,335 |
| False gone; gone while connected | 11; 1 | 11; 7, five of them at one reader |
| `morning` 1 to 3: position p95 (s) | 603, 671, 735 | 576, 594, 581 |
| `millbrook` 1 to 3: the same | 213, 223, 202 | 206, 216, 201 |
| False gone on hills and on new valleys | 0 in 10 runs | 0 in 9 runs |

**Tried** (`c9333fc`)**.** A relay took the whole gain while a weak reader's marker was in force, and a quarter otherwise. That renews its own evidence at 9 minutes instead of 7,
so a reader whose marker never arrives still has several sets before its timeout. Six of the seven extra reports were by readers that had just returned,
which [now ask their peers](bug-returned-reader-reports-gone.md) if they have any. With that and the other changes to the transport, `churn` had 7 wrong reports on five seeds and a position p95 of 1,057 to 1,237 s, against 13 and 1,413 to 1,751 s with the whole gain.

**Taken back.** `churn` was the wrong judge, since it has false reports either way. With the quarter, a truck reported 14 running radios gone on `settle` seed 1, and `implosion` seed 3 had one report.
With the whole gain, twelve runs of those two scenarios had none. The reports were not traced, but a wrong answer outranks staleness, so `churn` and `morning` keep their staler positions.
Markers exist only on terrain. Sending them on flat ground too might allow the quarter, and was not tried.

**Wrong guess.** A relay takes any owner whose rows are 15 minutes apart for a returning reader, and then repeats unchanged positions. That is nearly always so on `millbrook`, and looked like waste.
Counting only true returns gave 201, 215 and 196 s there, and 771 and 863 s on `hills` instead of 736 and 740: the repeats are the only repair that rows have. It was not kept.

## The stalest position

The mark is 900 s on `millbrook`, and it is missed by an hour. Of 409,000 pairs, 15 to 55 are over 850 s stale at a time from 1,500 s on, and the last missing position arrives after 3,300 s.
Nearly all are a still owner's at the weakest crews, which miss its few sends. Such a reader cannot notice: it has evidence that the owner runs, and an unchanged position gets no new proof.
A hash of 6 bits for each of the 260 still owners, sent by each repeater two or three times in 500 s, would take a quarter of the turns. That is calculated, not built.
