# Which repeaters share a turn

## Problem

Two repeaters send in each turn of `millbrook`. A turn's *reach* is the share of nodes that receive either. In
the frame-level model, on seeds 1 to 3, with exposure by RSSI:

| Pairs | Reach | Message p99 (s) | Position p95 (s) |
|---|---|---|---|
| In roster order | 0.44 | 55 to 69 | 448 to 465 |
| Random | 0.57 to 0.62 | 29 to 32 | 201 to 244 |
| Random, rotating each lap | 0.59 | 30 to 34 | 229 to 230 |
| Best response by RSSI, with perfect knowledge | 0.69 | 27 to 30 | 181 to 189 |
| Along the valley's axis | 0.70 | 29 to 30 | 169 to 179 |

The plan was RSSI, because real terrain does not follow distance.

## On real nodes

Single runs of seed 1.

| Variant | Result |
|---|---|
| Each relay moves to its quietest colour with probability 0.3 in a lap | Up to 12 relays in one turn. A crowded turn cannot be decoded, so it looks empty. |
| Beacons name other relays' colours | The same: a dozen relays move within one lap, before any hears of the others. |
| A colour is open to about one neighbour in a lap | Balanced, but reach 0.60 to 0.63 after 20 minutes, and position p95 348 s. Probes and claims take about 5% of the air. |
| Fixed random pairs | Reach 0.63, p95 306 s |
| **Along the axis, from replicated sites** | Reach 0.69, p95 261 s; telemetry's weight was lowered in the same step, which alone gave 292 s |

So distributed colouring by RSSI was no better than random in the valley. Repeaters that hear many others now
use sites; radios, and repeaters in sparse meshes, use RSSI. In a canyon, sites failed: the two ends held
different sets for over 20 minutes, which put hidden neighbours into one turn (15% received).

A relay that lacks one site shifts every rank after it. With an exposure limit of 2.5 for sites, seed 2 kept a
reach of 0.62; with 4 it had 0.69.

## Left open

Sites ignore terrain, where [measured links](measured-links.md) have since replaced them. `wide` has a reach of only 0.48,
because two senders cannot cover it, and the number of colours follows from the roster alone.
