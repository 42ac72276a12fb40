# Places

**Problem.** A coordinator could not put a drop point, a hazard or a fire perimeter on the other radios' maps.

## How many cells

| Option | Result |
|---|---|
| One cell with all of an owner's places | Not built. Each change sends them all: 16 points are over 200 bytes, or six windows. One write of a wiped owner would erase them all. |
| A cell for each name | Not built. Deleted names would need tombstones without a bound, or a rule for forgetting them. |
| 16 cells for each owner | Chosen. A deletion is a value, so rules 3 to 10, repair and the checker apply unchanged. |

The cost is one case. An owner that has lost its disk cannot know which cells are in use, and a new place replaces one of its k unseen
ones with a probability of k/16. The search for a free cell starts at a hash of the name, because starting at 0 would make that certain.

A place has a 32-bit id on the air. With the name as the key, each gateway would need a stored map from waypoint ids to names, and a rename would be two writes.

## Vouching

Places are part of the text hash of a full row. A restored reader therefore never shows a deleted hazard as current, and no row grows.
In exchange, a restarted reader that lacks one place shows that owner's status as last known until repair brings it. Absent cells do not enter
the hash, so `crew` has the same history hash with and without this feature.

Dense columns for 16 more kinds would take 390 kB for each node, so they are sparse. The checker has rows only for the kinds that a run uses.

## Size and spread

A value takes 13 bytes for "DP 7", 35 for a polygon of 8 vertices, and 88 for one of 24 with a note. The times below are until 95% of every third node
of `millbrook` hold it, in virtual time, for each writer of one run, sampled every 10 s. Under load, three repeaters are off and two orders to
`#all` are being confirmed.

| Exposure limit | Point | 8 vertices | 24 vertices | 8, under load | 24, under load |
|---|---|---|---|---|---|
| 2.0, that of other cells | 20, 30, 20 s | 20, 20, 20 s | 40, 30, 40 s | 70, 20 s | 280, 160, 210, 40 s |
| 3.5, chosen | 20, 30, 20 s | 30, 40, 20 s | 40, 30, 40 s | 90, 30 s | 90, 100, 120, 40 s |

The runs without load suggested that the limit does not matter. The drill below, which ran with 2.0, showed otherwise. The orders had 577 and 277
confirmations after 300 s with 2.0, and 575 and 291 with 3.5.

## Whole records under load

With two orders, 100 replies and three repeaters off, places and roster changes stalled. Each is one write in a warm mesh of 640 nodes, on three seeds of Millbrook
and a new valley. "Never" is after 250 s or more.

| Seconds until 95% of the radios hold it | Writes | As any cell | As a bulletin |
|---|---|---|---|
| A point | 8 | 34 to 133, 3 never | 11 to 43 |
| 8 vertices | 8 | 76 to 202, 4 never | 15 to 107 |
| 24 vertices and a note | 8 | All never | 16 to 126 |
| A new name | 4 | 307, 3 never | 21 to 50 |
| A revocation | 4 | All never | 17 to 81 |

The uplink of the long polygon took 18 to 194 s, in three fragments of which each repeater captured others. Then it mostly did not reach half of the repeaters: behind the messages
a turn has room only for a fragment, every relay starts with the first one, and a cell left the queue unsent after a minute or two, where a message at the front of its spread stays.
So a bulletin stays too, goes first and whole in 30% of a relay's bits, and its radio also sends it in turn slots. These were measured together.
Places have no rate bound, so they do not get the urgent records' priority, and the radio's frames slow down to about one a minute.
The slow cases that remain are the uplink of a weak radio.

**Repair.** In the live drill, a crew that had been cut off had one of four places 11 minutes after the heal, because answers went as fragments behind all else.
Requested bulletins now use the same budget. In one run at 640 nodes, forked at the heal, 30 radios lacked six places and two roster changes.
They had 30 of the 240 copies after 5 minutes and 105 after 8, and with the change 169 and 237.

**Longer than a turn.** Such a bulletin goes in fragments: a relay starts with a random one, and its radio rotates them. Of six places of about 170 bytes, written in a storm on
`district`, a repeater had three after 53 to 245 s and never the others. Now it has five after 3 to 43 s, and 95% of the radios have four after 61 to 268 s. That is still slow.

## A drill on a live mesh

Two pages in Chromium, two Meshtastic library clients, the CLI and the Python client, at speed 1. Three repeaters were killed and a crew was cut off;
later one page's node was wiped and the other's restarted. The machine was overloaded during the larger run: up to 34% of the frames were sent late.

| Seconds until | `district`, 160 nodes | `millbrook`, 640 nodes |
|---|---|---|
| An emergency, an urgent message and an alert reach a page | 7, 13, 9 | 7, 8, 29 |
| A waypoint, and its deletion, reach all sampled nodes | 10, 13 | 11, 25 |
| A polygon of 24 vertices does | 76 | 16 of 40 after 400 |
| An order is confirmed by all that can be reached | 210 | 416 of 588 after 300 |
| The wiped node has every place again | 94 | Over 900 |
| The restarted node vouches for another's place | 184 | Over 900 |

No confirmation of 554 lacked its inbox entry. The drill showed that neither the page nor a Meshtastic client could raise an emergency, and that
the latter could not give an order. Hence the SOS button and the text commands.
On 640 nodes, a dismissed emergency did not alarm again within 400 s of its radio's return. The alarm waited for the node to vouch for the cell;
it now needs only evidence of the radio.

### Every feature through every interface

`python -m benchmarks.fire_day SCENARIO OUTPUT_DIRECTORY` gives the CLI, the Python client, a page in Chromium and the Meshtastic library one radio each. Each writes, and the other three wait.
These runs are of `millbrook` at speed 1 on three cores, with three repeaters killed, a crew cut off and about 95 replies. In each, the mesh warned for minutes that up to a third of its frames were late.
Neither run of 0.5.0 had requested bulletins yet, and the first reserved the window for 6 to 12 rounds.

| Seconds until another interface shows | 0.4.0 | 0.5.0, first run | Second run |
|---|---|---|---|
| An urgent message, 24 pairs | 6 to 193, 2 never | 4 to 21 | 3 to 23 |
| An emergency, 12 pairs | 2 to 21 | 1 to 9 | 2 to 18 |
| An order, 12 pairs | 9 to 81 | 6 to 26 | 6 to 79 |
| 95% of its confirmations, two orders at once | Never | 247 to 306 | 311 to 326 |
| A place, 12 pairs | 2 to 847, 4 never | 4 to 37 | 2 to 33 |
| An added, renamed or revoked radio, 9 pairs | 77 to 538, 6 never | 13 to 86 | 8 to 107 |

The drill showed that Meshtastic clients had no sign of a revocation, and that a radio which was cut off or wiped gets missed places and emergencies only after minutes.

## Gateways

A gateway logs each cell's highest version, and deletes a place only on a later write. Comparing lists would have deleted every hazard from the phones
when the gateway's node was wiped. A waypoint's `expire` is 2^31 - 1, because older Android releases hide one with 0.
