# The channel's structure

## Problem

Three runners and the checker must agree on every link and reception, whatever order they make
their calls in. The load is about 10 frames per simulated second at up to 1,000 receivers, often in
bursts of 8 to 20. The aim was 150 µs a frame: 5% of the budget at 30 times real time.

## Decisions

- **Hashed draws instead of a generator.** A generator's stream depends on call order, and the
  checker would have to replay it. SplitMix64 over an array, then a table of 65,536 Gaussian
  quantiles, gives fading and loss from one hash.
- **Keys from node names, not indexes.** With indexes, `--without rpt-01` would renumber the nodes
  and redraw every link, and the what-if would measure that noise.
- **Linear power.** Both path loss laws are powers of the squared distance, so a frame needs no
  logarithm or exponential, whose vectorised forms differ between processors. Only RSSI takes one.
- **Summed power only when it can peak:** before an end that follows a start. A burst of 20 then
  needs one sum, not 20.
- **All receivers, no spatial index.** Interference counts below sensitivity, so a cut-off would
  soften the physics.
- **The strict reading of the lock.** A frame that starts during the last 5 symbols of a locked one
  is locked on next, but not received. Receiving it is the other reading; the strict one cannot
  flatter a protocol.

## Cost

`benchmarks/channel.py` gave 129 to 150 µs a frame at 640 nodes and 144 to 169 µs at 1,000, on a
shared machine. So the aim is met for `millbrook`, and missed by 10% for large bursts in `thousand`.
A frame is about 80 array operations of 1 to 2 µs each, and two thirds of them compute the power.

| Tried, on `thousand`, bursts of 1, 8 and 20 | Best of five, µs | Kept |
|---|---|---|
| As it is | 144, 144, 161 | yes |
| Reuse the hashes of the grid squares until a node changes square | 162, 148, 161 | no |
| That, and 32-bit quantile tables against cache misses | 158, 154, 169 | no |

A line profile had promised 20 µs from each. Neither gain showed above the noise of other load on
the machine, and both add code.

The checker needs connectivity each simulated second. A full matrix takes 6.5 ms for `millbrook` with
only one triangle computed. `compute_pair_links` evaluates chosen links at many times instead.

## A failure

The slotted ALOHA test first read 38.4% against 36.8%. The cause was the sample of 4,000 frames. The
test now uses 10,000, and also requires that exactly the frames that overlap no other are received.
