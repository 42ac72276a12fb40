# Reading a coordinator's files, and generating scenarios

## Ambiguous numbers

`1,200` is 1.2 or 1200, and a wrong guess moves an event by 20 minutes without any error.

- *Decide by the delimiter* (semicolon means decimal comma). Rejected: many exports pair semicolons
  with decimal points, and a comma-delimited file can quote decimal commas.
- *Refuse every such value.* Rejected: a sheet formatted to three decimal places is common, and its
  other rows settle the question.
- *Chosen:* drop readings outside the column's range; if two remain, use the mark that the file's
  unambiguous numbers show; otherwise refuse. The first version read a quoted `"1,200"` in a
  comma-delimited file of integers as 1200. That was a guess too, and is now refused.

Trying 317 resaved variants of the five file types and two GPX recordings found no misread number
or name. It did show that `8 m`, `156.7 s` and full-width digits were refused without need, and
that a zero-byte `events.csv`, as a failed export leaves, ran as a scenario without faults. The
first are now accepted and the last is refused. No-break spaces in a message stay as they are.

## Unknown columns and files

Ignoring `antena_height_m` silently gives every repeater the default height. Refusing every unknown
column rejects a sheet with a `notes` column. So a name that resembles an absent known column, key
or file is refused, and any other column is ignored with a warning.

## Rows after the duration

Refusing them would make it impossible to shorten an example by editing `duration_s`. Writes are
dropped with a warning. Other events stay, because a `start` after the end keeps its node off.

## GPX time

Recordings of one incident must stay aligned, but recordings from different days must not start
days apart. Those that overlap in time share an origin; each other one starts at 0.

## Cost at the limits

900 radios for 310,000 s (34 MB of tracks, 197,979 messages) load in 24 s and 0.9 GB; Millbrook
loads in 0.18 s. Both on one core of a loaded machine. Refusing a file of more than 1,000,000 rows
took 6.4 s while the rows were kept, so a first pass now counts without keeping them.

## The generator against Millbrook

Links are counted at 2,000 s, with the 3 dB margin, for 600 radios and seed 1.

| | Links per radio | Links per repeater | Mean text size |
|---|---|---|---|
| Millbrook | 57 | 195 | 36 B |
| Crews placed uniformly | 45 | 169 | 32 B |
| 55% of crews in one sector, more long texts (chosen) | 54 | 179 | 35 B |

Uniform placement was easier than the reference, where crews concentrate at the fire.

A canyon at a fixed spacing has no fixed hop count: 6 dB of shadowing changes range by a factor of
1.4, so some neighbours do not link and some repeaters reach two sites. The generator therefore
moves repeaters within their sites until the links form exactly a chain under the scenario's seed.
A 40-hop canyon with 900 radios takes 0.5 s.
