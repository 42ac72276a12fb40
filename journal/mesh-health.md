# Mesh health and the overdue threshold

**Problem.** With a fixed 10 minutes, a killed repeater stayed "in contact" for 9. With 2 minutes, running radios were flagged.

| Source of the cycle | Outcome |
|---|---|
| The protocol's schedule | It omits the relaying delay and the losses, and differs for each protocol. Not built. |
| A quantile of the present ages | It rises in an outage, and so hides the outage. Not built. |
| A quantile of all ended silences | Neighbours, which are heard every few seconds, would outnumber the rest. Not built. |
| Each radio's longest ended silence in 30 minutes, then the 90th percentile | Chosen, for repeaters and for other radios apart. |

Running nodes that were flagged, as the mean of 293 samples over 48 minutes of a live `district` at `e9def37`, seen from the coordinator.
It is one run of one valley.

| Threshold | Radios, of 150 | Mean threshold | Repeaters, of 10 | Mean threshold |
|---|---:|---:|---:|---:|
| 2 min | 8.55 | 120 s | 0.14 | 120 s |
| 1 cycle | 0.24 | 245 s | 0.01 | 179 s |
| 1.25 cycles | 0.01 | 305 s | 0 | 224 s |
| **1.5 cycles** | 0 | 365 s | 0 | 273 s |
| 2 cycles | 0 | 476 s | 0 | 340 s |
| 10 min | 0 | 600 s | 0 | 600 s |

The threshold stays at 10 minutes until the gateway has watched for that long, because only short silences can have ended before.

**Channel use** is the airtime of the frames that the node decoded or sent, which a real modem can count too. It was 53% to 69% at the
coordinator. It omits collisions, so the page says "at least".
