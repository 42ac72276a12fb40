# A slotted protocol on a serial modem

## Problem

A frame may be requested up to 11 ms after its slot starts. MeshCore's KISS modem has no timed transmission and no
timestamps, and a UART needs 12 ms for a turn of 132 bytes. Nothing here ran on hardware.

## Sending

| Option | Result |
|---|---|
| A guard of 40 ms between slots | Calculated: 4% of each round, for every node and on every scenario. Not built. |
| Write the packet when the slot starts | Calculated: each full turn misses the limit. Not built. |
| Run the node's clock 50 ms ahead, write the packet early, and write its closing byte on time (kept) | The slot grid is unchanged. The node cannot answer a frame in the very next slot, and a write's age can be understated by 50 ms. |

The firmware's parser has no timeout, so any later `C0` sends a waiting packet, even that of the next process. A packet that
is too late, or that a killed driver left, is therefore padded beyond 255 bytes, which the firmware drops.

The driver has a process of its own, and its child is the node process of `cellmesh up`. In one event loop, the sync of a
frame from the previous slot would coincide with the closing byte.

## The clock must not gain

A node adopts any later clock. If a frame seems early, the receiver's next frame is early too, and the mesh clock gains at each hop.

- Subtracting the serial time from a packet's arrival would be 12 ms too early on a board with native USB. The timestamp is the arrival of the
  packet's first byte instead, which is never early.
- The protocol assumes 5 ms from a request to the first symbol, and a chip may be faster. So the closing byte starts 5 ms late, and
  moves forward, by at most those 5 ms, by the least of the last 16 latencies that TX done has shown.

The emulator's latency was 7 to 8 ms, and no faster modem has run. Lateness is measured at the channel, against the
earliest sender within 20 s, on a machine with a load of 20 to 64 on 32 cores:

| Mesh | Serial frames | Lateness p50, p90, maximum | Dropped as late | Gain of the mesh clock |
|---|---|---|---|---|
| `crew`, one serial node | 29 | 5.1, 5.6, 6.1 ms | 0 | 20 ppm, the limit of the simulated drift |
| A chain of 4 repeaters and 2 radios, all serial | 142 | 4.7, 7.5, 14.4 ms | 2 of 196 | 0.1 ms in 174 s |
| `thousand` in its cold start, one serial node | 25 | 6.9, 15.3, 18.0 ms | 7 of 32 | 19 ppm |

The guard is 16 ms. So a host needs an idle core, and a USB bridge that holds bytes for 16 ms, as FTDI's does by default, is untested.

## Messages

Median delay of nine direct messages each way between the coordinator and the serial node, and a simulated crew mate in the same run. The timeout was 180 s.
Other work shared the machine in every run.

| Mesh | A message every | From, to the serial node | From, to the simulated node |
|---|---|---|---|
| `crew` | 7 s | 2.6, 5.2 s | 3.6, 4.8 s |
| `crew` | 7 s | 27, 67 s | 17, 95 s |
| `crew` | 20 s | 4.0, 4.8 s | 3.9, 4.0 s |
| `thousand`, 4 minutes after boot | 7 s | 69, 90 s | 74, 146 s |
| `thousand`, 15 minutes after boot, a later protocol, 18% of all frames shifted | 10 s | timeouts | timeouts |

The second row looked like a regression. But in virtual time, without a modem, that load gives medians of 5 to 31 s over four seeds, equal in both
versions, so the benchmark now sends every 20 s. A third run on `thousand` ended in a client's timeout at a load of 600. None ran on an idle machine.
The last row's cause is not established. In virtual time, 900 s of `thousand` with this preamble deliver a median direct message in 26 s with the
earlier protocol and 37 s with the later, which sends 13,400 frames instead of 7,146.

## RSSI

A packet's RSSI includes the noise, and the protocol takes RSSI less the sensitivity for a link's margin. Below an SNR of 5 dB the driver
uses the nominal noise floor plus the SNR. In virtual time, on a scenario with weak measured links, 2,400 s, seeds 1, 2 and 3:

| The nodes are told | Position p95 | Message p99 |
|---|---|---|
| The signal's power | 36, 38, 38 s | 15, 22, 19 s |
| The emulator's RSSI | 40, 81, 52 s | 19, 59, 62 s |
| The driver's estimate from the emulator's report (kept) | 36, 38, 36 s | 15, 20, 17 s |

## What the emulator omits

The firmware's output queue of two frames, its gain reset, a failed transmission, and the timeout of its wait for a clear channel.
The driver tolerates a lost response or signal report, but no test produces one. The port is a link to `/proc/PID/fd/N`: after
a kill, a link to `/dev/pts/N` would lead a reconnecting driver into whichever terminal got that number next.
