# How unusual input is read

The manual gives the common cases. These are the other rules of the readers in 0.4.0. [The reasons](ambiguous-input.md) are mostly files that were once misread.

## Node lists

`--kind` applies to the nodes for which a file states none. Without it, those of a spreadsheet are
errors, and others are handhelds, with a warning. A name that is in several files is taken from the
first. Text files must be UTF-8.

| File | What is read |
|---|---|
| `.xlsx` | The columns of `nodes.csv`, from the visible sheet whose header matches best. A formula gives its stored result, a merged cell applies to each of its rows, and text in a number format (`0 "ft"`, `"W "0.00`) counts. An error value, a formula without a stored result, and a date where text is expected are refused. |
| `.geojson`, `.json` | Each `Point` feature, or each object of an array. Its properties are columns. |
| `.kml`, `.kmz` | Each placemark with one point. Its name and `ExtendedData` are columns. A `<Folder>` named after a kind, such as "Repeaters", gives the default kind. Nested folders that disagree get a warning: the innermost applies, but a kind's own name precedes a synonym. A KMZ is read from `doc.kml`, or from the member that links to the others. A `<NetworkLink>` is followed within a KMZ, and otherwise gets a warning. |
| Android app: range test or data log (`.csv`) | Each sender, and the recording radio as `receiver`, at its last position in the file. There are no roles. |
| MeshCore: the app's export, or the contacts of its client or map (`.json`) | Each contact's name, type and position. A companion is a handheld; a room server or a sensor is a base. |

Lines and areas of a map are skipped with a warning. In a scenario directory, the node list is named
`nodes` with one of these suffixes, or `nodes.txt`.

An app's export needs no editing. Radios without a valid position, and those more than 300 km from the
others, are skipped with a warning. A name loses control characters and a leading `#`, and radios with
equal names get their node ID appended. A warning names the Meshtastic radios that share only an
approximate position; correct those in `nodes.csv`. The table of `--nodes` reveals only grids of 1.5 km
or more, so prefer `--info`.

A UTM zone needs its band letter, `north` or `south`. `S` is the band from 32° to 40° north if the
northing lies in it, and otherwise means south. In zones 19 to 21 and the east of zone 18, where both
readings are plausible, such a position is refused.

### Other column names

They apply where the column's own name is absent.

| Column | Also |
|---|---|
| `name` | Long name, Node name, Radio name, Call sign, Node, User, Title, Site name, Site |
| `kind` | Type, Role |
| `antenna_height_m` | Mast height, Height; with `m` or `ft` in the header or in each cell |
| `tx_power_dbm` | Power (dBm) |

### Kinds

| Kind | Other words | Meshtastic roles |
|---|---|---|
| `handheld` | portable, radio | `CLIENT`, `CLIENT_MUTE`, `CLIENT_HIDDEN`, `TRACKER`, `LOST_AND_FOUND`, `TAK`, `TAK_TRACKER` |
| `vehicle` | truck, car, engine, mobile | |
| `base` | base station, station, fixed | `CLIENT_BASE`, `SENSOR` |
| `repeater` | relay | `ROUTER`, `ROUTER_CLIENT`, `ROUTER_LATE`, `REPEATER` |

## Spreadsheets

Every table may be "CSV UTF-8" or `.xlsx` (`messages.xlsx`). These forms give the same scenario as a clean file:

- a byte order mark, any line ending, and commas, semicolons, tabs or `|` as delimiters;
- up to 50 title rows, blank rows and padding;
- several tables below one another, each with its own header. Rows with one cell between a blank
  row and a later header are its title, and are skipped with a warning;
- any column order, headers such as `Antenna height (m)`, `Lat` and `Lon`, and rows in any order
  (the order of `nodes.csv` sets the addresses);
- any letter case in file names, headers, keywords and references to nodes and channels;
- decimal commas, digit grouping, and the column's own unit (`8 m`, `39.4°`);
- heights in feet, by the header (`Antenna height (ft)`) or by the cell (`30 ft`, `30'`).

`1,200` and `1.200` are read with the decimal mark that the file's other numbers show. If they show
none, the value is refused as ambiguous, except that a point is a decimal point in a comma-delimited
file. Angles and decibels have no digit grouping. An unknown column, or one without a header, is
ignored with a warning, but a column, key or file name that resembles a known one is refused as a
misspelling. A row of data above the first header is refused, and so is a spreadsheet error such as
`#N/A` in `channels`. In CSV, a channel that could be an error in another language, such as `#NV` or
`#SOS!`, gets a warning unless it is in lower case.

Two double quotes that merge several CSV rows into one value, as ditto marks do, are refused. So is a
title that resembles a data row with another delimiter, or with spaces and a kind, an action or
the names of nodes in their columns. In a node list, a title's position must be in parentheses.

## Links

| A row has one of | Meaning |
|---|---|
| `rssi_dbm`, `snr_db` or both | What `to` received directly from `from`, which sent with its `tx_power_dbm` and the scenario's modem setting. Of both, the SNR applies if it is under 5 dB, and otherwise the RSSI. |
| `path_loss_db` | The loss itself, without the antennas' gains. |
| `blocked` = `yes` | No power passes. |

Several measurements of one pair are averaged in dB. A link or a site height applies for the whole
run, so a node that also has a track gets a warning. So does a repeater without rows, if at least half
have some. An `snr_db` of -32, Meshtastic's "unknown", is skipped with a warning.

## Tracks

The `tracks/` subdirectory may hold more such files. One that is named after a node
(`tracks/truck-001.csv`) needs no `name` column. A file of an unknown format is refused there, and is
ignored with a warning in the scenario directory.

A position of 0,0 is what a GPS receiver reports without a fix. Such a node or waypoint, and a
waypoint with an empty position, is skipped with a warning.

A table with a `timestamp` column, or `date` and `time`, instead of `time_s` is a recording, and is timed
like GPX. It takes ISO 8601, Unix time, and forms such as `2026/08/03 14:05`, `03.08.2026 14:05` and
`3 Aug 2026 2:05 PM`. A time is UTC unless it has an offset. `03/08/2026` is refused as ambiguous unless
another date of the file shows the order, or the header does: `Date (D/M/Y)`.

A track can also be a GPX 1.0 or 1.1 recording in the scenario directory or its `tracks/`
subdirectory. Name the file after the node (`tracks/truck-001.gpx`), or name each `<trk>` in it
after one. A node's segments and files are joined, and points without `<time>` are ignored with a
warning. Each node's recording starts at time 0, except that recordings which overlap in time keep
their offsets from the earliest of them. Of points with equal times the last applies, with a warning;
if they are more than 100 m apart, the file is refused.

Up to five points that a recording could reach and leave only at over 360 km/h are GPS errors, and are
skipped with a warning; a track with `time_s` keeps them, with a warning. Points of 1 January 1970, from
a clock that was not set, are skipped with a warning, unless a whole GPX file is timed from that day.
A first point that is older than the next by more than a day and `duration_s` is refused. A
recording with most of its points after `duration_s` gets a warning.

## The generator

| Option | Default | Meaning |
|---|---|---|
| `--radios` | 150 | Handhelds and vehicles: 64% in crews of up to ten, 11% at a base camp, and 25% vehicles, of which a tenth are walk-ins. |
| `--moving-share` | 0.6 | The share of time that crews and vehicles move, in legs of 2 to 8 minutes. |
| `--messages-per-hour` | 0.69 a radio, at least 50 | For the whole network. A few radios send most; 6% are a two-minute burst of direct messages. The texts are model-written. |
| `--nodes PATH` | | Takes your node list or scenario, and generates only the tracks, messages and status writes that it lacks. Handhelds within 400 m that share their smallest channel move as a crew. Bases, and radios with a site height or a row in `links.csv`, stay in place. Your files are not changed. |

| Shape | Layout |
|---|---|
| `valley` | Millbrook's density, 0.68 km² a radio, with 6 to 24 m repeaters on a jittered grid. |
| `canyon` | A strip 800 m wide with a 5 to 7 m repeater every 6 km. Under the scenario's own seed, each repeater links only to its two neighbours. |
| `no-repeaters` | Radios alone, 0.3 km² each. |
| `handheld-chain` | A valley with low repeaters, and 40% of the radios in 10 km lines of crews that lead out of their range. |

## Scaling

| Option | Above 1 | Below 1 |
|---|---|---|
| `--radio-factor` | Radios are copied. `anna+2` stays within 100 m of `anna`, has her channels, events and known links, and sends her messages within 60 s of her. | Random radios are removed with their messages. Direct messages to them go to another radio. |
| `--message-factor` | Messages are repeated within 60 s, so a burst stays a burst. | Random messages are dropped. |
