# What fills a turn, and what a report carries

Unless a row says otherwise: `millbrook`, single runs of about 650 s from a table that was seeded at 135 s, so
that the cold start does not mask the result. Differences under 10% are within the noise.

## Choosing rows

The model sends the least exposed row first, and a new report resets the exposure. Under overload that starves
owners: in two canyons, position p95 was 557 and 602 s. A lag that accumulates gave 251 and 348 s.

| One change | Bits for each row | Position p95 (s) |
|---|---|---|
| Base, with colours by RSSI | 34.3 | 348 |
| No gain for neighbouring rows | 38.0 | 398 |
| Telemetry at weight 0.3 instead of 0.8 | 29.0 | 292 |
| Heartbeats at weight 2 instead of 0.7 | 29.3 | 371 |
| Base, with colours by site and telemetry at 0.3 | 29.0 | 261 |
| The lag does not accumulate | 29.6 | 288 |
| Overheard sends count more (scale 2, not 1.2) | 29.7 | 242 |
| Five report slots with fewer owners each | 28.5 | 261 |

## Predecessors in reports

**Wrong guess: the turns lose the rows.** Timing each report showed that 98% of the readers had a captured
one within 90 s. But 12% of the reports reached no repeater, and retries saved a quarter of those. Each loss
costs a cycle, and that set the 95th percentile.

A crew has successive addresses, and a fix leaves 5 bytes of its slot free. Repeating the three preceding rows
cut the loss to 4%, and p95 from about 240 s to 187 s. A roster in random order gains nothing from it. The tag
covers the predecessors' sessions, since a check of its own would not fit.

## Liveness

| Variant | Result |
|---|---|
| One set of the owners heard since a common time | Evidence does not cross more hops than fit into one step: 160 to 640 false gone reports in canyons. |
| **The exceptions carry their own ages, and heartbeats spread like rows** | None in the same canyons. |

## Messages

A relay that has heard no recipient stops at a lower exposure. At 1.3 instead of 2.8 it saved 13% of the sends.
At 1.0, with a limit of 2.2, p99 was 189 s. The limit in transit is now 2.

## Telemetry pays

A full row has 55 bits, where the model assumed 43. With weights of 0.3 and 0.7 for changed telemetry and for
still owners, full rows took half of the rows' air during the cold start, and position p95 was 448 s or more at
2,100 s. With 0.1 and 0.15 it was 221 s at 1,440 s. I chose positions, which rank second in the brief. The price is
that telemetry on `millbrook` is staler than under the rooted protocol.
