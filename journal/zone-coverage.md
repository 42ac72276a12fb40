# Zone coverage and the lifetime of a position

**Problem.** Most stale copies on `millbrook` were of rows that never crossed the middle of the valley. A relay kept one
lag for each row, and lowered it for each overheard turn by the sender's nearness. So three turns from the west made a row look served
to a relay whose readers in the east had none of them.

**Design.** Every repeater knows all sites, and who shares each turn. `access/coverage.py` turns that, and the margins that it measures,
into the share of each zone that receives each repeater. `sync/row_spread.py` keeps, for each row, which zones still lack it.
A relay hears only half of the turns, so zones between the owner and the first sender that it hears start at 40%.

Position p95 of `millbrook`, in seconds, for 2,700 s and seeds 1 to 3. The first group still had [crew reports](crew-reports.md).

| Variant | Position p95 | Worst owner's p95 |
|---|---|---|
| One lag for each row | 275, 282, 244 | 2,501, 2,447, 2,514 |
| **By zone** | 223, 238, 209 | 901, 1,577, 2,289 |
| No discount upstream | 238, 248, 217 | |
| Upstream at 15% | 238, 243, 219 (worst reader 730 to 939, from about 520) | |
| A sharper edge, 3.5 dB | 232, 241, 214 | |
| Without crew reports | 199, 210, 190 | 1,505, 1,475, 1,011 |
| **With the lifetime weight** | 199, 200, 193 | 637, 462, 806 |
| That weight to the power 1.5 | 204, 216, 194 | 731, 659, 1,130 |
| A softer edge, 7 dB; 12 dB more range | 197, 209, 190; 196, 214, 193 | |

On `wide`, seed 1, zones give 357 to 338 s.

**The lifetime weight.** The worst owners were repeaters and parked radios. Their one position had died in its region during
the cold start, and no new fix replaced it for 40 minutes. A position that has lasted for n cycles lasts for about n more, so its remaining
lag now grows in proportion to its age. The extra sends grow only with the logarithm of that age. It also takes `morning` from 408 to 370 s.

While a reader has just booted, each unchanged fix adds 0.35 to its lag. At 0.2 `morning` has 416 and 426 s, at 0.35 it has 370 and 372 s, and at 0.6 it has 387 and 381 s.

## Rounding

`millbrook`, seed 3, has another `history_sha256` on a processor with AVX-512 than on one with AVX2. With `NPY_DISABLE_CPU_FEATURES="X86_V4 AVX512_ICL AVX512_SPR"` and
`OPENBLAS_CORETYPE=Haswell`, 640 processes on the first give the hash of an in-process run on the second. The likely source is this design's logarithms and matrix products, whose
last bits decide ties between rows. In 0.5.0 every vectorized power and logarithm is rounded, and no sum uses BLAS.
