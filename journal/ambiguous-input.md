# Reading more input without guessing

**Problem:** Trials with users' files found values that were taken at face value (an SNR of -32 that
means unknown, a GPS point 100 km off, positions on a 5.8 km grid, a name continued on a second line),
and ordinary files that were refused with the message of another format. Each new notation that is read
adds readings, so each needed a rule for when to refuse.

| Question | Options | Choice |
|---|---|---|
| UTM and MGRS library | PyGeodesy reads both, but took 2.7 ms a point, refused `10S 663600 4362900`, and put `10T FJ 63600 62900` at 57° N, outside band T, without an error. `utm` takes 0.07 ms, and `mgrs` refuses that square. | `utm` and `mgrs`, loaded on first use. |
| `10S`: band S or south? | Always refusing rejects the usual form in most of the USA. Always the band misplaces `56S` (Sydney). | The band if the northing lies in it, else south. Zones 19 to 21 are refused, because the southern reading is inhabited there. Southern Chile in zone 18 is still read as Virginia's band unless written `18F` or `18 south`. |
| Dates | `dateutil` alone reads `03.08.2026` as 8 March, `2026/08/03` as 8 March under `dayfirst`, and `UTC+2` as -02:00, and drops `PDT`. | It reads only dates with month names or without separators. The order of a numeric date comes from all dates of the file, or from the header; otherwise the file is refused. |
| GPS spikes | A speed limit by kind would remove a handheld's ride in a truck. | One limit of 100 m/s, and removal only where the track returns or ends. A 3 km error between fixes a minute apart is not found. A track with `time_s` may jump on purpose, so it only gets a warning. |
| Blurred positions | `--nodes` and the logs omit `precisionBits`. | Test whether both angles are at a square's centre. With the four decimal places of `--nodes`, only grids from 1.5 km are tested, for a chance match of under 1 in 10,000. |
| Duty limit | First attempt: the lowest limit of all sub-bands that the bandwidth touches. That gave 869.5 MHz at 250 kHz 0.1%, a hundredth of what its user means. | The sub-band of the centre frequency, and a warning if the signal extends beyond it. ETSI EN 300 220-2 was not at hand; the table is that of the Dutch regulation of 2015. |
| Edits of a stopped mesh | Hashing the stored scenario would also refuse edits that work, such as an antenna height, and earlier meshes have no hash. | Compare with what `keys.json` provisioned, and name each value to restore. |
| Coverage map under listed links | Shading cannot be derived from a few measured pairs. | Omit it when a listed link contradicts the model, and count listed and modelled links separately. |

**Cost:** Loading a recording of 100,000 ISO timestamps went from 4.5 to 6.4 CPU seconds, and a track with
`time_s` from 3.4 to 3.6 (one run each, on a busy machine). The same track in UTM takes 10.
