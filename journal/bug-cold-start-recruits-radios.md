# A cold start recruits radios that relay for nobody

**Fixed.** Found by a model, tracing 5,454 false gone reports on seed 2 of `thousand`.

## Cause

While the spanning tree formed, a radio that had heard of a better root offered its route. Its neighbours
named it as their parent, a few seconds before their own repeaters learned of that root. The radio then relayed
for a whole lease of 14 minutes, with no child. At 900 s, 28 such radios took 183 turns in 300 s beside the
repeaters' 386, and sent their claims in the message windows. The evidence of nine owners had not crossed the valley.

## Fix

A node that hears a repeater takes no radio as its parent for a root that is new to it, and that no repeater in
range has yet. After six laps it does, so a radio that is the only bridge between two groups is still recruited.

| At 300 s, single runs | Relaying radios before | After |
|---|---|---|
| `thousand`, seed 2 | 29 | 7 |
| `millbrook`, seed 1 | 23 | 3 |
| `churn`, seed 1 | 6 | 8 |

On `thousand`, the pairs with evidence older than 10 minutes at 900 s fell from 69,108 to 12,904.

Not tried: a shorter first lease. It would still let every such radio relay for six laps.

## Cost

After a start, two groups of repeaters that only a radio connects can be joined up to six laps later.

## Test

`tests/protocol/test_root_spread.py`.
