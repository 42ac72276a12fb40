# Gone reports over weak links, at full size

**Question.** Do the rules for weak links remove the wrong gone reports at 640 nodes, and what do they cost? A wrong report shows in one run of three, and a run takes 20 minutes,
so the answer needs about 60 whole runs. They ran on borrowed machines, which were returned afterwards.

The measure beside the reports is the number of pairs whose evidence is over 420 s old, among nodes that have been connected for 10 minutes, as the mean of samples 30 s apart. Each cell lists seeds from 1 on.

## The first rules

Weak radios sent all control frames in their own window, a whole crew vouched for an omitted mate, and a request for evidence got one answer.

| | Before (7c7ad289) | All rules | Without the weak radios' window | Vouching from 180 s |
|---|---|---|---|---|
| `churn`: false gone | 3, 5, 0, 1, 1, 0 | 0, 1, 0, 1, 2, 2 | 0, 0, 0, 0, 1, 2 | 0, 2, 1, 0, 0, 0 |
| `churn`: gone while connected | 535, 0, 0, 0, 0, 0 | 0, 0, 0, 2, 0, 1 | None | None |
| `churn`: old pairs, mean | 2,574 | 1,816 | 1,741 | 1,758 |
| `north`: wrong gone reports | 11, 0, 0 | 0, 9, 3 | | |
| `north`, `south`: missing deliveries | 2, 10, 11; 1, 5 | **27, 24, 4; 18, 1** | | |
| `morning`, `settle`: wrong gone reports | 0, 0, 0; 1, 0, 0 | 13, 0, 0; 4, 0, 0 | | |
| `millbrook`: position p95 (s) | 211, 223, 199, 221 | 226, 268, 217, 234 | | |

So the window was too narrow for the weak readers' requests on terrain, and vouching cost the positions a tenth. In `morning`, a vouched heartbeat of a gone owner took minutes for each hop, because it weighed less than any fix.

## The second rules

Only an expiring weak radio waits for its window. Two sets for a neighbour suffice for two minutes, and the heartbeat of a gone owner outweighs a fix. These runs (4344a389) also have that hour's other fixes of repair.

| | With the weak radios' window | Without |
|---|---|---|
| `churn`: wrong gone reports | 0, 1, 0, 0, 1 | 4, 0, 1, 3, 0 |
| `churn`: old pairs, mean | 1,985 | 1,856 |
| `north`: wrong gone reports; missing deliveries | None; 5, 8, 1 | None; 13, 12, 6 |
| `south`: missing deliveries | 0, 0, 0 | 0, not run, 2 |
| `morning`, two seeds: wrong gone reports | None | None |
| `millbrook`: position p95 (s) | 224, 247, 207, 233 | 221, 255, 216, 233 |
| `millbrook`: message p99 (s), before 31, 28, 31, 34 | 28, 27, 31, 30 | 29, 27, 30, 27 |

We kept the window. These runs are too few to show its gain, which rests on the [recomputed slots](bug-weak-owner-reported-gone.md). A build between the two rounds still had 28 wrong reports at the truck of `north`, seed 3.

**What stands in the way.** The remaining reports of `churn` are at readers that are cut off during its 25% loss, with evidence that is already 510 s old. There, repair for wiped and returned radios takes 22 to 36 bytes of a turn, and rows
fall from 65 bytes to between 13 and 37. A reader has a mean of 3 owners over 420 s, and each of the 54 partitions samples that.

## The price in positions

`millbrook`'s position p95, as the mean of seeds 1 to 4: 213 s before, 228 s with the second rules, and 218 s without the early vouching. A vouched set displaces up to three repeated fixes, and about one report in six has one.
We kept it, because it is what lowers the old evidence. One report in fifteen also vouched for a repeater, needlessly: only sets date those, and a set is 3 to 6 minutes old. That now waits 7 minutes.


## The frozen transport

At f3908274, `churn` has 0, 1, 3, 2 and 0 false gone reports on seeds 1 to 5, and no other wrong report. The other 12 reference scenarios that ran, `north` and `south` have none on three seeds. `thousand` did not finish.
