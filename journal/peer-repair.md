# Repair among peers

**Problem.** One run of `millbrook` in four (2,700 s) ended with a message undelivered, and the slowest delivery took up to 1,500 s. In 35 runs, nearly
all deliveries over 450 s were to the two crews with the weakest links. Their requests reached a repeater, but they hear 35 to 40% of the turns, so they missed the one or two
answers as they had missed the push, and had a token for the next request only a minute later. Nine crew mates received each request at 40 to 80 dB above the sensitivity, and held the message.

**Design.** `sync/peers.py`. A radio with such neighbours asks them first, at 0 dBm. The frame may fill a round's two report slots and its window, about
135 bytes, because it is 22 dB weaker than the frames that those are for. The requests stay due for the relays, so the argument that repair cannot stall is unchanged.

For 2,700 s, by seed:

| | Without | With |
|---|---|---|
| `millbrook`, slowest delivery (s) | 280, 368, 283, 243; in the sweep before, 542 and twice never | 189, 157, 153, 507, 185, 107 |
| `millbrook`, position p95 | 196, 202, 189, 199 | 192, 197, 187, 190 |
| `morning`, position p95 | 399, 398 | 327, 344, 366 |
| `churn`, position p95 | 536, 618, 640, 637 | 555, 618, 525, 583 |
| `surge`, seed 1, delivered | 99.975% | 99.997% |

A power of −6 or 6 dBm, or a wait of 6.5 rounds, changes nothing beyond the noise.

**Wrong guess:** that peers would take the catch-up of wiped and new radios off the turns. Repair's share of them falls only from 24% to 22% on `churn`, and from 30% to 27% on `morning`.
Vehicles have no peers, and a crew is switched on together, so some radio asks the relays for the same old messages anyway.

Most of these frames collided with each other. [A request now names the peer that answers](repair-in-dense-meshes.md).
