# Longley-Rice for 640 moving nodes

## Problem

On the Jacksboro hills the flat model found 159 of 160 links between repeaters and radios, and called
every radio covered. Longley-Rice leaves 16 of the 40 without a repeater. The mark for speed was 1.5
times a flat run, and itmlogic computes about 1,700 paths a second.

## The model

Written from the published algorithm, with the NTIA's C++ read for its constants and conventions. Only
the median for one climate is kept, since shadowing supplies the variability.

- All five NTIA cases agreed to 0.01 dB at the first attempt.
- Against itmlogic, 3,000 random paths agreed within 0.03 dB at p95, but one differed by 25 dB. Within
  line of sight, itmlogic 1.2 reads the last but one elevation for the far terminal; the NTIA's code
  reads the last. The tests therefore end their profiles with two equal elevations. One other path differed
  by 1 dB: its fit ended exactly on a sample, where rounding decides whether the next one is included.
- An earlier estimate with itmlogic had 41 links; we find 40, and so does itmlogic on our profiles. The
  spacing alone moves the count: 39, 39, 40, 38, 39, 40 and 41 at 20, 30, 45, 60, 75, 93 and 120 m.
- Vogler's fit `1.607 - K` turns negative for a horizon a few metres away, and a logarithm would then
  give NaN. K is capped at 1.

## Speed

| Option | Result |
|---|---|
| itmlogic | An hour needs 24 million paths even with the cache: four hours. |
| NumPy over batches | Not built. Estimated at 20 to 30 µs a path, from ragged profiles and many passes. |
| A C extension | Not built: users would need a compiler. |
| Numba | 4.3 µs for a 9 km path at 90 m, and 9.5 µs at 30 m. It adds 210 MB to an installation. Chosen. |
| Numba, with unsigned indexes and one clamp for each path | Sampling 100 points fell from 0.9 to 0.5 µs, and a 30 m path to 7 µs. The gain at 90 m was lost in the noise. |

The cache keeps one value for each pair of nodes, so its size is fixed. Grid squares were the first idea,
but a square's centre moves a truck from the canyon floor up the wall, and a parked radio off its summit.
Anchors lie on the node's own track instead. The price is that a crew shares none.

| Anchor spacing | Anchors in `millbrook` | Pairs whose link differs from the exact position's (17.6% have one) |
|---|---|---|
| 50 m | 93,972 | 0.8% |
| 100 m, chosen | 48,303 | 1.3% |
| 250 m | 20,901 | 2.7% |

Only the loss beyond free space is cached, so two radios 20 m apart keep their true distance.

In the hour, the channel computes 8.2 million paths for 21 million queries. The checker computes twice as
many: 5.0 million to choose its candidate links, 3.3 million for the components, and 7.9 million for the
critical repeater. Those are the next place to save. Coverage loops over seeds inside times, so that five
seeds cost the paths of one. One in-process hour took 690 s against 653 s, with threads for the paths; on 32
cores the ratio is 1.40, because the channel is the serial part.

## The file

A scenario holds the file's bytes in its settings. Every copy, pickle and comparison then includes the
terrain, with no path that could go stale. The alternative, a grid cropped to the nodes, is smaller, but
`--without` would have changed the other nodes' profiles.

rasterio runs in a subprocess, and Numba loads at the first path, because node processes fork from the
process that loads the scenario. Numba's disk cache checks only the file of the cached function, so compiled
functions never call across files: after an upgrade, they would silently keep the old physics.

Voids are refused only inside a 32-sided polygon around the nodes. A bounding box would refuse clipped and
reprojected files for corners that no path crosses.

The first version of the manual said `rio merge A B dem.tif`, which crashes on `.hgt` tiles without `-f GTiff`.
