# Flooding baselines

## Problem

A win over flooding means nothing if the flooding is wrong or badly configured. With stock forwarding rules and the workload's intervals, `flood` delivers 60% of `district`'s messages and `flood-repeaters` 24% (seed 2), but no operator would leave them so. Two things had to be shown: that `flood` behaves like the Meshtastic project's own simulator, and what the best settings are.

## Check against Meshtasticator

`python benchmarks/meshtasticator_check.py`: clients only, a 15 km square, 2 km range, hop limit 3, 56-byte broadcasts, a 16-symbol preamble. Reach is the share of all other nodes that get a broadcast, as the mean of seeds 1 to 3. The ideal channel has no shadowing, fading, loss or missed carrier sense. Meshtasticator is commit 043fa8f. "Own layout" is an earlier one-seed measurement with its own node placement; "same layouts" gives it our three layouts, with movement and asymmetric links off. It did not finish the blank cases in 200 s, or they were not tried.

| Nodes | One broadcast per | Meshtasticator, own layout | Meshtasticator, same layouts | `flood`, ideal channel | The same, without interference from frames below sensitivity | `flood`, our channel |
|---|---|---|---|---|---|---|
| 50 | 900 s | 62% | 60.2% | 59.5% | 61.4% | 78.3% |
| 150 | 900 s | 41% | 40.8% | 36.3% | 40.5% | 51.9% |
| 300 | 900 s | 34% | 33.0% | 25.5% | 30.7% | 32.9% |
| 640 | 900 s | 29% | | 17.4% | 22.6% | 17.1% |
| 50 | 30 s | 27% | 32.0% | 20.5% | 24.4% | 19.3% |
| 150 | 30 s | 16% | | 6.9% | 8.6% | 5.8% |
| 300 | 30 s | 10% | | 3.6% | | 2.7% |
| 640 | 30 s | 5 to 19% | | 1.8% | | 1.2% |

The mean delay at 30 s is 123, 143, 160 and 182 s on the ideal channel, against Meshtasticator's 104, 128, 177 and about 200 s on its own layouts.

- **Wrong guesses.** Meshtasticator's noise floor puts each SNR 5 dB higher, which widens the relay windows, and its carrier sense reaches 3 dB below sensitivity. Its floor in `flood` moved 150 nodes from 36.3% to 37.2%. Our floor and our carrier sense threshold in Meshtasticator moved it from 40.8% to 41.0%.
- **Under light load the cause is interference.** Meshtasticator ignores a frame that a receiver cannot sense, and compares the others in pairs. Our channel sums all. Zeroing the frames below sensitivity, as a temporary patch, closes the whole gap at 50 and 150 nodes and two thirds of it at 300. The remainder grows with density, as pairwise capture would make it; we did not isolate that.
- **Under overload the denominators differ.** A Meshtasticator node makes no new message until its last is acknowledged or given up. At 50 nodes it made 312 of the 500 offered. Per offered message its reach is 19.9%, against our 20.5%. The larger overloaded cases were not checked in this way.
- **Our channel helps light flooding.** Shadowing and fading make some links much longer than 2 km, so three hops go further.

## Tuning

`benchmarks/tune_baselines.py` runs a coordinate descent for one objective, on seeds from 101 that the published figures do not use. The tables give the first round of four descents: each option changed alone. A cell is the share of messages within 60 s and the position staleness p95 in seconds. Bold is the starting point of that column. `router_share` is the share of repeaters that route, best coverage first. The columns are:

| Column | Arguments after the protocol |
|---|---|
| 40 radios | `capacity 40 --seed 101 --seed 102 --seed 103` |
| `district` | `positions district` |
| `millbrook`, texts | `messages millbrook --start direct_timeout_s=8` |
| `millbrook`, positions | `positions millbrook` |

Each also has `--start` for its bold values. Changes that should be neutral move the message share by about 1 point at 40 radios and by up to 5 on an overloaded `district`, so smaller differences are noise.

### `flood`

| Option | Value | 40 radios | `district` | `millbrook`, texts | `millbrook`, positions |
|---|---|---|---|---|---|
| `router_share` | 0.1 |  |  | **88.5%, 4271** |  |
|  | 0.125 | 97.4%, 211 | 75.6%, 1961 | 87.7%, 4271 | **49.1%, 4072** |
|  | 0.25 | 97.4%, 211 | 68.0%, 2105 | 86.3%, 4271 | 45.3%, 4070 |
|  | 0.35 | 95.9%, 189 | 66.8%, 1612 | 81.4%, 4271 | 44.5%, 4067 |
|  | 0.5 | 95.9%, 189 | **62.1%, 1715** | 74.6%, 4271 | 45.9%, 4092 |
|  | 0.7 | 98.9%, 228 | 65.6%, 1925 | 68.7%, 4271 | 43.7%, 4097 |
|  | 1 | **98.9%, 228** | 61.5%, 2262 | 61.5%, 4271 | 42.9%, 4121 |
| `position_interval_s` | 30 | 78.5%, 203 | 55.8%, 3003 | 88.5%, 4271 | 15.4%, 4204 |
|  | 60 | 94.7%, 180 | 65.2%, 2121 | 88.5%, 4271 | 22.9%, 4132 |
|  | 120 | 95.6%, 163 | 67.1%, 1774 | 88.5%, 4271 | 26.5%, 4021 |
|  | 300 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | 36.6%, 3856 |
|  | 900 | 97.6%, 395 | 67.6%, 1788 | 88.5%, 4271 | **49.1%, 4072** |
|  | 3600 | 96.9%, 443 | 74.9%, 2051 | 88.5%, 4271 | 48.6%, 4022 |
| `smart_interval_s` | 30 | 92.0%, 273 | 59.0%, 2006 | 88.5%, 4271 | 24.6%, 4091 |
|  | 60 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | 28.8%, 3982 |
|  | 120 | 99.4%, 243 | 74.4%, 1655 | 88.5%, 4271 | 32.5%, 3841 |
|  | 300 | 99.9%, 431 | 88.1%, 1730 | 88.5%, 4271 | 38.3%, 3750 |
|  | 900 | 99.9%, 431 | 88.1%, 1730 | 88.5%, 4271 | **49.1%, 4072** |
| `smart_distance_m` | 0 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
|  | 100 | 99.4%, 298 | 74.0%, 1994 | 88.5%, 4271 | 49.1%, 4072 |
| `telemetry_interval_s` | 120 | 90.1%, 441 | 62.9%, 2720 | 88.5%, 4271 | 27.3%, 4214 |
|  | 3600 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
| `interval_scaling` | false | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
|  | true | 96.4%, 242 | 59.3%, 2011 | 88.5%, 4271 | 47.9%, 4022 |
| `utilization_gate_percent` | 0 | 97.7%, 4269 | 97.9%, 4271 | **88.5%, 4271** | 68.5%, 4271 |
|  | 10 | 99.2%, 1181 | 99.8%, 3896 | 86.4%, 4232 | 58.9%, 4127 |
|  | 25 | 99.3%, 415 | 98.0%, 2965 | 71.8%, 4012 | 49.4%, 3853 |
|  | 40 | 98.7%, 244 | 87.7%, 1740 | 40.1%, 3971 | 48.0%, 4030 |
|  | 60 | 96.4%, 216 | **62.1%, 1715** | 41.0%, 4024 | **49.1%, 4072** |
|  | 100 | **98.9%, 228** | 64.4%, 1782 | 40.1%, 4014 | 49.1%, 4072 |
| `node_table_size` | 0 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
|  | 120 | 98.9%, 228 | 62.1%, 3761 | 88.5%, 4271 | 49.1%, 4256 |
| `direct_attempts` | 1 | 94.7%, 200 | 59.2%, 1614 | 87.0%, 4271 | **49.1%, 4072** |
|  | 4 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | 57.1%, 4088 |
|  | 8 | 99.0%, 213 | 62.8%, 1634 | 84.7%, 4271 | 53.0%, 4100 |
| `direct_timeout_s` | 8 | 98.9%, 238 | 68.8%, 1701 | **88.5%, 4271** | 49.1%, 4072 |
|  | 15 | **98.9%, 228** | **62.1%, 1715** | 87.6%, 4271 | **49.1%, 4072** |
|  | 30 | 98.8%, 213 | 66.2%, 1672 | 86.5%, 4271 | 49.1%, 4072 |
| `link_attempts` | 1 | 86.2%, 209 | 51.5%, 1683 | 80.9%, 4271 | **49.1%, 4072** |
|  | 3 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | 61.6%, 4091 |
|  | 6 | 99.1%, 237 | 65.0%, 1747 | 87.9%, 4271 | 63.6%, 4097 |
| `hop_limit` | 1 | 96.9%, 194 | 75.0%, 1477 | 81.6%, 4271 | **49.1%, 4072** |
|  | 2 | 96.7%, 211 | 63.6%, 1597 | 88.0%, 4271 | 48.8%, 4072 |
|  | 3 | 98.9%, 228 | 66.2%, 1665 | 89.0%, 4271 | 43.5%, 4086 |
|  | 5 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | 45.1%, 4079 |
|  | 7 | 98.9%, 228 | 62.1%, 1715 | 88.5%, 4271 | 45.1%, 4079 |
| `radio_role` | client | 91.0%, 550 | 53.6%, 3726 | 51.6%, 4271 | 42.0%, 4176 |
|  | client_mute | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
| `router_role` | client | 98.9%, 157 | 83.1%, 2255 | 80.4%, 4271 | 50.9%, 4058 |
|  | router | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
| `zero_cost_hops` | false | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
|  | true | 98.9%, 228 | 66.5%, 1722 | 88.0%, 4271 | 49.1%, 4072 |
| `text_cancel_count` | 1 | **98.9%, 228** | **62.1%, 1715** | **88.5%, 4271** | **49.1%, 4072** |
|  | 2 | 98.9%, 228 | 62.1%, 1715 | 88.5%, 4271 | 49.1%, 4072 |
|  | 4 | 98.9%, 228 | 62.1%, 1715 | 88.5%, 4271 | 49.1%, 4072 |

### `flood-repeaters`

| Option | Value | 40 radios | `district` | `millbrook`, texts | `millbrook`, positions |
|---|---|---|---|---|---|
| `router_share` | 0.1 |  |  | **88.5%, 4271** |  |
|  | 0.125 | 97.4%, 126 | 75.8%, 1356 | 88.6%, 4271 | **51.8%, 3988** |
|  | 0.25 | 97.4%, 126 | 77.8%, 1294 | 83.2%, 4271 | 50.6%, 3982 |
|  | 0.35 | 98.4%, 130 | 67.8%, 1134 | 80.3%, 4271 | 49.6%, 3959 |
|  | 0.5 | 98.4%, 130 | **73.0%, 1174** | 74.8%, 4271 | 46.1%, 4019 |
|  | 0.7 | 98.8%, 142 | 64.6%, 1439 | 69.7%, 4271 | 45.6%, 4026 |
|  | 1 | **98.8%, 142** | 56.5%, 1631 | 59.3%, 4271 | 44.7%, 4042 |
| `position_interval_s` | 30 | 85.0%, 118 | 45.4%, 1686 | 88.5%, 4271 | 18.5%, 4136 |
|  | 60 | 94.8%, 132 | 56.4%, 1477 | 88.5%, 4271 | 24.2%, 4020 |
|  | 120 | 98.1%, 120 | 64.4%, 1116 | 88.5%, 4271 | 29.0%, 3836 |
|  | 300 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | 35.3%, 3641 |
|  | 900 | 98.8%, 223 | 69.8%, 1301 | 88.5%, 4271 | **51.8%, 3988** |
|  | 3600 | 98.8%, 323 | 72.9%, 1598 | 88.5%, 4271 | 51.0%, 3889 |
| `smart_interval_s` | 30 | 96.0%, 155 | 55.8%, 1465 | 88.5%, 4271 | 26.9%, 3927 |
|  | 60 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | 28.4%, 3771 |
|  | 120 | 99.9%, 196 | 74.6%, 1084 | 88.5%, 4271 | 34.2%, 3607 |
|  | 300 | 100.0%, 377 | 88.3%, 1330 | 88.5%, 4271 | 37.8%, 3518 |
|  | 900 | 100.0%, 377 | 88.3%, 1330 | 88.5%, 4271 | **51.8%, 3988** |
| `smart_distance_m` | 0 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | **51.8%, 3988** |
|  | 100 | 100.0%, 246 | 73.0%, 1292 | 88.5%, 4271 | 51.8%, 3988 |
| `telemetry_interval_s` | 120 | 93.6%, 241 | 51.2%, 1738 | 88.5%, 4271 | 28.1%, 4177 |
|  | 3600 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | **51.8%, 3988** |
| `interval_scaling` | false | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | **51.8%, 3988** |
|  | true | 99.3%, 149 | 72.3%, 1575 | 88.5%, 4271 | 51.0%, 3921 |
| `utilization_gate_percent` | 0 | 97.5%, 4269 | 100.0%, 4271 | **88.5%, 4271** | 70.8%, 4271 |
|  | 10 | 99.8%, 1242 | 98.7%, 3948 | 86.3%, 4227 | 60.8%, 4095 |
|  | 25 | 100.0%, 254 | 98.0%, 3185 | 70.8%, 3948 | 52.4%, 3767 |
|  | 40 | 99.6%, 145 | 85.1%, 1469 | 45.1%, 3544 | 49.8%, 3943 |
|  | 60 | 98.5%, 144 | **73.0%, 1174** | 39.9%, 3695 | **51.8%, 3988** |
|  | 100 | **98.8%, 142** | 68.3%, 1186 | 42.2%, 3691 | 51.8%, 3988 |
| `node_table_size` | 0 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | **51.8%, 3988** |
|  | 120 | 98.8%, 142 | 73.0%, 3768 | 88.5%, 4271 | 51.8%, 4257 |
| `direct_attempts` | 1 | 85.1%, 137 | 57.5%, 1094 | 79.2%, 4271 | **51.8%, 3988** |
|  | 4 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | 59.2%, 4019 |
|  | 8 | 99.1%, 141 | 66.3%, 1186 | 88.4%, 4271 | 57.9%, 4026 |
| `direct_timeout_s` | 8 | 98.4%, 134 | 65.0%, 1175 | **88.5%, 4271** | 51.8%, 3988 |
|  | 15 | **98.8%, 142** | **73.0%, 1174** | 87.1%, 4271 | **51.8%, 3988** |
|  | 30 | 95.4%, 143 | 63.5%, 1214 | 82.8%, 4271 | 51.8%, 3988 |
| `link_attempts` | 1 | 84.6%, 142 | 57.6%, 1276 | 80.0%, 4271 | **51.8%, 3988** |
|  | 3 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | 57.7%, 3992 |
|  | 6 | 99.9%, 142 | 66.7%, 1252 | 89.7%, 4271 | 59.8%, 3998 |
| `hop_limit` | 1 | 98.5%, 117 | 74.9%, 994 | 82.3%, 4271 | **51.8%, 3988** |
|  | 2 | 99.2%, 126 | 71.4%, 1203 | 88.3%, 4271 | 48.2%, 3966 |
|  | 3 | 98.8%, 142 | 70.9%, 1174 | 88.1%, 4271 | 48.9%, 3959 |
|  | 5 | 98.8%, 142 | 73.0%, 1174 | 88.5%, 4271 | 47.8%, 3979 |
|  | 32 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | 47.8%, 3979 |
| `relay_delay_airtimes` | 1 | 99.8%, 145 | 58.0%, 1184 | 88.0%, 4271 | 52.9%, 3986 |
|  | 2.5 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | **51.8%, 3988** |
|  | 5 | 98.5%, 134 | 66.6%, 1244 | 86.9%, 4271 | 49.3%, 3967 |
|  | 10 | 97.7%, 141 | 72.0%, 1344 | 86.6%, 4271 | 49.6%, 3979 |
|  | 20 | 98.9%, 134 | 63.4%, 1180 | 87.2%, 4271 | 52.0%, 3980 |
| `airtime_factor` | 0 | **98.8%, 142** | **73.0%, 1174** | **88.5%, 4271** | **51.8%, 3988** |
|  | 1 | 99.3%, 130 | 62.2%, 1410 | 88.9%, 4271 | 48.1%, 3993 |

### Where the descents ended

| Scenario and objective | `flood` | `flood-repeaters` |
|---|---|---|
| 25 radios, both limits | 99.5%, 72 | 99.9%, 60 |
| 40 radios, both limits | 99.6%, 116 | 99.2%, 126 |
| 50 radios, both limits | not finished | 98.8%, 164 |
| 64 radios, both limits (stopped early) | 96.9%, 344 | 98.3%, 301 |
| `district`, messages (reports off) | 99.9% | 100.0% |
| `district`, positions | 56.4%, 821 | 64.0%, 629 |
| `millbrook`, messages (reports off, one round) | 89.0% | 89.7% |
| `millbrook`, positions (best seen in the first rounds) | 38.3%, 3750 | 37.8%, 3518 |

### What mattered

- **Fewer relays.** Muting the handhelds takes `flood` from 52% to 89% on `millbrook` with texts alone, and 4 routers instead of 40 from 62% to 89%. We expected the best count to be a share of the repeaters. It is 3 to 7 on both `district` and `millbrook`, so the variants fix a count.
- **Hop limit 1** is best for positions although it strands the far end: the relays saved are worth more.
- **Smart position with distance 0** sends each new version and nothing else. The stock 100 m takes `flood` from 72 s to 236 s at 25 radios.
- **Retries.** With `link_attempts=1`, no sweep reached 99%: one lost first transmission loses the message for everyone.
- **No setting serves both kinds of traffic** on `district` or `millbrook`, so `compare` shows two rows for each baseline.
- Interval scaling and the 120-entry node table never gave a gain beyond noise, and the table ruins staleness above 120 nodes.

## Decision

Tuning inside `compare` would take hundreds of runs for each scenario. It tries a short list instead, drawn from the winners above, and picks the best afterwards. The list also has settings in which handhelds relay, for meshes that the repeaters do not cover. All of it on `millbrook`, seed 3 (`cellmesh compare millbrook --protocol flood --protocol flood-repeaters`, 45 CPU minutes):

| Protocol | Variant | Delivered | Within 60 s | Position p50, s | Position p95, s |
|---|---|---|---|---|---|
| `flood` | `60s-radios-relay` | 43.7% | 22.3% | 2465 | 4233 |
| `flood` | `texts-radios-relay` | 50.2% | 24.5% | 2651 | 4271 |
| `flood` | `30s` | 30.8% | 32.2% | 2221 | 4207 |
| `flood` | `60s` | 34.8% | 32.0% | 2205 | 4203 |
| `flood` | `texts` | 59.0% | 48.6% | 2651 | 4271 |
| `flood` | `120s-1-hop-7-routers` | 46.0% | 53.0% | 1566 | 4034 |
| `flood` | `60s-1-hop-4-routers` | 24.3% | 36.2% | 1579 | 4071 |
| `flood` | `300s-1-hop-5-routers` | 42.8% | 51.7% | 1139 | 3864 |
| `flood` | `texts-7-routers` | 89.2% | 87.2% | 2651 | 4271 |
| `flood` | `texts-5-routers` | 92.4% | 89.1% | 2651 | 4271 |
| `flood-repeaters` | `30s` | 23.1% | 34.7% | 1771 | 4055 |
| `flood-repeaters` | `60s` | 28.1% | 35.1% | 1698 | 4023 |
| `flood-repeaters` | `texts` | 64.7% | 53.7% | 2651 | 4271 |
| `flood-repeaters` | `120s-1-hop-7-routers` | 35.9% | 42.7% | 738 | 3625 |
| `flood-repeaters` | `60s-1-hop-4-routers` | 24.6% | 34.5% | 1072 | 3895 |
| `flood-repeaters` | `300s-1-hop-5-routers` | 44.5% | 46.8% | 834 | 3630 |
| `flood-repeaters` | `texts-7-routers` | 93.1% | 87.7% | 2651 | 4271 |
| `flood-repeaters` | `texts-5-routers` | 89.4% | 87.7% | 2651 | 4271 |

The capacity variants on unseen valleys (`cellmesh capacity --protocol flood --protocol flood-repeaters --radios 20,25,32,40,50,56,64`: the full 4,500 s, seeds 1 to 3) give `flood` 40 radios and `flood-repeaters` 32. One seed of 2,700 s is noisier: an earlier list of variants got 40 and 50 from it.

| Protocol | Radios | Best variant | Within 60 s | Position p95, s |
|---|---|---|---|---|
| `flood` | 20 | `60s-1-hop-repeats` | 99.8% | 99.3 |
| `flood` | 25 | `60s` | 99.9% | 56.6 |
| `flood` | 32 | `60s-1-hop` | 99.7% | 75.2 |
| `flood` | 40 | `60s-1-hop-repeats` | 99.0% | 116.5 |
| `flood` | 50 | `90s-1-hop` | 98.8% | 178.6 |
| `flood` | 56 | `60s-1-hop` | 98.8% | 175.2 |
| `flood-repeaters` | 20 | `60s` | 99.7% | 65.0 |
| `flood-repeaters` | 25 | `60s-1-hop` | 99.9% | 54.5 |
| `flood-repeaters` | 32 | `60s-1-hop-repeats` | 99.3% | 60.0 |
| `flood-repeaters` | 40 | `90s-1-hop` | 99.2% | 127.7 |
| `flood-repeaters` | 50 | `90s-1-hop` | 97.4% | 165.9 |
| `flood-repeaters` | 56 | `90s-1-hop` | 98.2% | 241.9 |

The search is a fixed ladder of sizes, not a bisection. The message share is not monotonic in size, the curve needs the points anyway, and a ladder runs in parallel, where each step of a bisection would wait for the largest simulation.
