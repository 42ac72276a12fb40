# The gateways to TAK and MQTT

**Problem.** Both must lose no message when the node, the gateway or the server restarts. A TAK server acknowledges nothing and keeps
neither chat nor alerts, and a broker may come back empty.

## State, not a stream

| Option | Outcome |
|---|---|
| Forward each change, and store an inbox cursor | Not built. After a server's restart the gateway may reconnect before the readers, and its backlog then reaches nobody. A cursor also dies with the node's disk. |
| Keep the desired state, with the newest 500 inbox entries, and compare the server with it at each connection | Chosen. One feed, store and request queue serve both gateways. An entry leaves the feed only after the server has confirmed it. |

MQTT confirms with PUBACK. The gateway first reads the broker's retained topics, so its restart repeats no message and clears
those of an earlier mesh. TAK confirms with the pong to a ping that follows the events. Whenever a user appears, the gateway
repeats the history: ATAK's source updates a chat whose ID it has, and takes that ID and the sender from between the UID's dots.

**What cannot be fixed here:** taky drops what users write while the gateway is disconnected. The gateway therefore answers an alert
once another radio holds it. Chat receipts (`b-t-f-d`) were left out, because an older ATAK treats every `b-t-f*` as a chat.

## TAK's identities

- taky takes a connection's last event with `takv`, `contact` and `__group` as its user, and routes direct chat by that. So
  only the gateway's node is a contact, and radios are markers.
- A cell has one writer, so TAK users cannot become radios. One may supply the node's position, and their alerts become urgent messages.
- `stale` follows the node's evidence, not the fix: a radio that stands still has an old fix. `start` and the remarks have the fix time.
- A place from TAK was at first not sent back, or its author would see it twice; it [now keeps its UID](bug-tak-places-diverge.md). taky repeats
  stored markers at each connection, deleted ones too, so the gateway remembers each marker's events.

## Mistakes

- At its start the gateway sent every radio as stale, because it had read the radios and not yet marked the node connected.
- SIGTERM was lost when it coincided with the server's disconnection. `TaskGroup` drops that cancellation in Python 3.11. `gather` was
  the first fix, and hung in the same test. `asyncio.wait` does not.
- taky installs a package named `tests`, which shadowed ours and broke the benchmarks. It also needs `pkg_resources`.
- A request took 44 to 48 ms through mosquitto. The cause was Nagle's algorithm outside the gateway: it takes 4 ms with
  `set_tcp_nodelay true` and `TCP_NODELAY` in the publisher. The two were not measured apart.

## Times

Medians in milliseconds, on a 32-core machine at a load average of 20 to 55. The stub has a position for every node and a day's incident log
(`python -m benchmarks.bridges` and `benchmarks.gateways`). The live meshes ran from an installed wheel. `thousand` ran on 2 cores at
half speed, and was 3 minutes into its cold start: the node had 127 positions of 983.

| Operation | Stub, 32 | Stub, 1,000 | Live, 32 | Live, 1,000 |
|---|---:|---:|---:|---:|
| MQTT: start until every topic has arrived (live: one run) | 506 | 1,452 | 329 | 1,171 |
| MQTT: from the node (stub: a message; live: a status write) | 2 | 2 | 4 | 5 |
| MQTT: a message to the node (live: until `sent/ID`) | 4 | 4 | 6 | 7 |
| TAK: start until every marker has arrived (live: one run) | 896 | 1,223 | 832 | 1,072 |
| TAK: from the node (stub: a message; live: a place write) | 9 | 3 | 6 | 22 |
| TAK: a message to the node | 25 | 11 | 47 | 47 |
| Page load until the map is drawn | 382 | 285 | 240 | 759 |
| Frames over 20 ms, of 360 dragging and 360 zooming | 3 and 1 | 3 and 2 | | |
| A step of the replay | 4 | 37 | 3 | 15 |
| Events as CSV | 9 | 159 | 2 | 4 |
| Tracks as GPX | 307 | 4,985 | 11 | 374 |
| `cellmesh gateway export` (one run) | | | 368 | 863 |
| `/metrics` | 4 | 5 | 1 | 4 |
| A scrape, by Prometheus's own measure (one) | | | 1 | 4 |

Idle at 1,000 nodes, each gateway uses 1% of a core, with 38 MiB (MQTT) and 61 MiB (TAK). taky does not set `TCP_NODELAY`, which
probably explains the 47 ms.

## The base map, the incident log and mesh health, from a wheel

On live `jacksboro` and `crew`, with Chromium and Prometheus 2.42: the hillshade, MBTiles, PMTiles and an overlay were drawn with no request
to another origin. A display name appeared in messages, the search and the recipient list. The exports worked with the mesh running and
stopped, and gpxpy read the tracks. A killed repeater was overdue after 334 s and 118 s, and no running radio was flagged in the samples
taken. `promtool check metrics` found nothing. Two defects were found and fixed:

- Messages of one frame share their time, and `messages.csv` and the replay listed them in reverse.
- `0012`, `10-4` and a formula after a tab got no apostrophe in the CSV files. No spreadsheet was run on the result.
