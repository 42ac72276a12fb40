# A direction for messages with few readers

This design compared positions and sites in different units, so its figures do not show what direction gains. [The value of a send](overload.md) has replaced it.

**Problem.** On `mayday`, 150 replies go to one coordinator. Each relay sent them in any direction, so a reply waited up to 10 minutes
at the front of its spread while relays behind it sent other replies away from their reader.

**Design.** A repeater places up to 16 readers in their [zones](zone-coverage.md), by their last positions. Its send is useful while
no relay as near to them has sent the message, or while it would be the first to reach one with a chance over 5%. Other messages are *astray*.
They go last and get half the exposure, but still spread, because a reader may have moved and every relay repairs from its store.

Message p99 in seconds, for 2,700 s:

| | `mayday`, seeds 1 to 3 | `millbrook` | `surge`, seed 1 |
|---|---|---|---|
| No direction | 747, 754 | 26, 34, 25 | |
| Astray messages go last | 541, 471, 495 | 22, 24, 26 | 192 |
| A later build, so | 498, 424 | 26, 25, 29 | 192 |
| That build, with half the exposure too | 501, 516 | 22, 30, 26 | 165 |

The halved exposure gains nothing for messages. It frees 1 to 2% of the turns, and position p95 goes from 199, 200 and 193 s to 193, 202 and 188 s.

**What is left** on `mayday` is the uplink: acknowledgements take 200 to 270 s at p99, because there is one window in 4.7 s and a relay captures
at most one frame in it. Not tried: relays that store only the headers of astray messages. That would change what "held by another node" is worth.

## A relay's own backlog

A radio that relays for its own 128 messages sent the newest first, because those still counted as fresh. Every reader then requested the
100 numbers between. They now go in order. In the replay of an audit of `crew` with a fault every 10 s, copies agree after 475, 776 and 494 s of quiet,
where before it took 874 s once and did not happen twice. The backlog itself still takes over 20 minutes there: after each crash of a repeater, several radios
relay for minutes, each requests every message, and the repeaters keep one turn in eight. These did not help, on three seeds (p99 1,208 to 1,671 s before):

| Change | Message p99 (s) |
|---|---|
| Radios ignore the requests of a radio that is not their parent | 1,096 to 1,238, but some positions stay stale for 40 minutes |
| No lease for offers while another radio has a claim | 1,253 to 1,368 |
| Both, and offers wait twice as long | 952 to 1,405 |
| A radio that hears a repeater and has no child wants only its own mail | 966 to 1,637 |
| That, and it repeats nothing from a repeater's turn | 655 to 1,028; convergence 258 s, never and 501 s |

The last is the lead to follow. It is not in the product, because it changes every small mesh, and was not tested on canyons and chains. It later became the rule for [leaves](leaf-relays.md).
