# Short-text compression

## Problem

A byte costs 7.5 ms of air on every hop, and a message of 50 characters is repeated by several
repeaters. General compressors gain nothing at that length: raw deflate turns the scenarios' 50.9
bytes into 49.3. The code must also decode alone, give equal bytes on every platform, and cost
little memory in 1,000 processes.

## Method

The scenarios' messages were neither read nor measured until the model was frozen. Settings were
chosen on 96 of the 498 model-written field messages, held out of training, and on samples of
Debian's fortunes. The held-out messages share an author with the training ones, so that column is
optimistic, and the later figures for fortunes in Spanish, Russian and Chinese come from the
collections used here. Figures are bits per character, with each text rounded up to bytes. Corpus
weights are per occurrence, with WordNet at 1 and English dialogue at 2.

| Context | Field weight | Foreign weight | Discount | Size | Field | English | Spanish | Russian | Chinese |
|---|---|---|---|---|---|---|---|---|---|
| 6 | 12 | 0.2 | 0.85 | 590 kB | 2.48 | 2.42 | 4.00 | 4.99 | 14.6 |
| 4 | 12 | 0.2 | 0.85 | 590 kB | 2.54 | 2.44 | 4.08 | 4.71 | 14.3 |
| 6 | 40 | 0.2 | 0.85 | 590 kB | 2.42 | 2.46 | 4.02 | 5.24 | 15.2 |
| 3 | 40 | 0.5 | 0.85 | 590 kB | 2.65 | 2.67 | 3.97 | 4.41 | 14.3 |
| 5 | 0 | 0.5 | 0.85 | 590 kB | 2.77 | 2.48 | 3.83 | 4.55 | 13.7 |
| 5 | 40 | 0.5 | 0.85 | 590 kB | 2.44 | 2.46 | 3.82 | 4.80 | 14.3 |
| 5 | 120 | 0.5 | 0.85 | 590 kB | 2.41 | 2.50 | 3.88 | 4.97 | 14.8 |
| 5 | 40 | 0.5 | 0.85 | 150 kB | 2.56 | 2.69 | 4.09 | 5.48 | 15.2 |
| **5** | **40** | **0.5** | **0.75** | **590 kB** | **2.41** | **2.46** | **3.83** | **4.79** | **14.3** |

After freezing, the scenarios' 1,154 distinct texts took 2.54 bits per character: 50.9 bytes became
16.2, which saves 260 ms on each transmission. Nothing was changed afterwards.

## What each choice gains alone

- **22 kB of field messages:** 0.34 bits on field text, the largest single gain. They cost Russian
  0.24 bits, because their entries displace foreign ones.
- **Context 5 against 3:** 0.21 bits on English. A wrong guess: longer contexts were expected to
  help every language, but Russian is best at 3. Probably the size limit then keeps more entries,
  and pruned Kneser-Ney falls back on low orders that were not estimated for that use.
- **590 kB against 150 kB:** 0.13 bits on field text, under one byte a message. Firmware with little
  flash could take the small model as another version.

## Decided without measurement

- **Case and digits are coded apart from the symbol,** so that "ETA 12" and "eta 45" share their
  statistics, and no digit string of the training text is preferred.
- **One large integer instead of a library range coder.** Word-sized output would waste about 2 bytes
  of 16, and 208-byte arithmetic needs no carry handling.
- **Escapes with exclusion instead of mixing all orders at run time.** Most symbols then touch one
  short list, and a symbol costs 12 µs.
- **Flat byte strings instead of a dictionary of contexts.** Reference counts would copy a
  dictionary's pages into every forked process.
- **The version takes 1/16 of the code space,** 0.09 bits, instead of a header byte.

## Not tried

A neural model, whose decoding in each of 640 processes would dominate the simulation; and using
the known length in place of the end symbol, worth perhaps 3 bits. Frames grow in steps of 5.5
bytes, so either would seldom shorten one.
