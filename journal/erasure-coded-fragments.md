# Erasure-coded fragments

**Problem.** Most cells that the fault search still lacks after a long quiet are long: places, identities and call logs. In the traces, fragments took 10 to 30% of the turns' bits.
A receiver needed every part, and no node says which it lacks. So one lost part cost a whole pass, and four relays each sent the same 26 bytes of a record of 205.
At a loss of 70%, eight parts need about 65 frames in rotation, and 27 if any eight will do.

**Options.**

| Option | Why not |
|---|---|
| Acknowledge each part | A relay's turn is the scarce resource, and most receivers are silent readers |
| Random sums over GF(2), after a plain first pass | Needs two more bytes on average, so mostly one more fragment. No gain for two parts |
| Reed-Solomon over GF(256) | 256 points, and a record has up to 400 bytes or more |
| **Reed-Solomon over GF(2¹⁶), from the first fragment** | Chosen. Any fragments with as many bytes as the record give it back, whoever sent them |

A fragment's series follows from its frame's time and sender, so a sender needs no state. Only the last option was built.

**Measurements.** Pairs of a reader and a record that are missing in the final quiet, as the geometric mean of 18 hard seeds of the fault search:

| | At its start | After 300 s | 450 s | 900 s |
|---|---|---|---|---|
| Messages: plain, coded | 27, 25 | 7.6, 5.2 | 4.6, 3.6 | 1.4, 1.0 |
| Text cells: plain, coded | 83, 92 | 25, 24 | 18, 10 | 4.7, 2.8 |

Single seeds vary by more than that. A message of 187 bytes [past one-way repeaters](bug-radio-keeps-one-way-repeater.md) took 91 to 146 s on 12 seeds, with the other changes of that day, against about 5 minutes.

**Cost.** Five bits and on average one byte for each fragment. Coding takes 0.1 ms for 50 bytes, 0.4 ms for 220 and 6 ms for 800.
The tables take 17 ms. They were first built at the first fragment, which a model tester noticed would miss its slot on a serial node.

**Tests.** The last two of `tests/protocol/test_fragments.py`.
