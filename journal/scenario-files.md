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

## Derived settings

SF7 had the range of SF11, because the sensitivity was a constant. Deriving it when the key is absent
was half of the fix: `generate` wrote `sensitivity_dbm = -131.5` into every directory, so editing the
spreading factor there still changed nothing. A value that equals its derived default is now written
as a comment, and an old file with that line and another modem gets a warning. The first version
applied the file's keys with `dataclasses.replace`, which kept the derived values of the default
modem; five new tests failed on it.

The duty cycle limit is judged on each node's busiest hour, not on its mean over the run, which the
warm-up and the final quiet dilute. A resumed live mesh rebuilds its radio settings from its stored
scenario, since older key files lack the limit.

## Equal GPX times

*Refusing a file in which most times repeat* would reject a 5 Hz logger with whole-second times. So
distance decides: points with one time that are over 100 m apart are refused, and others get a warning.

## Other formats

Each reader only yields a header and rows, and one parser validates them, so feet, roles and the error
report work in every format. Spreadsheets and maps are the user's own, and their faults are errors.
A Meshtastic export lists other people's radios, so a missing position, a radio from another continent
or a repeated name is skipped or repaired.

- `--nodes` and `--info` are tested on the output of the official package, 2.7.11. The Android formats
  follow that app's source; no file from a phone was available.
- *Altitude as site height.* Not used: it needs the valley floor, and 30 m of GPS error on a 1.5 m
  antenna is 26 dB.
- *A height without a unit* is refused: 30 ft read as metres is 10 dB.
- Names may have 39 bytes only on the roster. A walk-in's name travels in frames, which hold 32.
- A base is a handheld to the protocol. It differs only in its default height and in not moving.

454 resaved variants of ten files gave no misread number or name. They did show that one unknown role
or one overlong name refused a whole Meshtastic export; both are now tolerated. Dates in a position log
that a spreadsheet has reformatted are refused, because day and month are ambiguous.

## Terrain

On Meshtasticator's Batumi preset (92 nodes, 296 observed directed links, seeds 1 to 3), flat ground
puts 52 to 63 observed links above sensitivity. Site heights give 277 to 283, but also 91 to 92% of
all pairs against 22%, so that figure says little: the data has no observed failures to check the rest
against. Measured links give 233, with 25 to 26% of all pairs. The other 63 were heard below the
-17.5 dB that SF11 needs, and stay marginal. Raising them to the threshold would have given 296, by
inventing margin.

A pair has one path loss, the mean of its rows. One loss for each direction was not built: path loss is
reciprocal, and the checker's link matrix relies on that. The history hashes of `crew` and `district`
(1,200 s) are equal before and after the change.

## Growth factors

More radios are copies of the user's own, beside them and next to them in the roster. Generating new
ones would have replaced her traffic and her crews' positions with ours. With fewer radios, dropping
the direct messages to removed ones would cut that traffic by the square of the factor, so they get
another recipient. On two repeaters out of each other's range, the first table said "within: yes"
beside 20% delivered; it now says "connected only".
