# The gateways

Two servers in front of one node: a Meshtastic device and the coordinator's page. Both are separate
processes on the node API, so a mesh of 1,000 nodes loads neither protobuf nor an HTTP server.

## The Meshtastic codec

The official package, generated protobuf modules included, is GPL-3.0-only.

| Option | Result |
|---|---|
| `pure-protobuf` 3.1.5, typed dataclasses | First choice, dropped after reading its source: it reads `fixed64` with a 4-byte format, and treats a message that ends inside a tag as complete. |
| Own `.proto` file and generated code | Not built. It needs `protoc` in the build, or a generated file in the repository. |
| `protobuf`, with descriptors built from a table | Chosen. The messages are untyped, so a test compares each field number, type and constant with the official descriptors. |

The descriptors use edition 2023, where every field has presence. Under proto3 a zero `error_reason`
is not encoded, and the official client then fails on the acknowledgement.

## Acknowledgements

A client acts on the first routing reply alone, and calls it a delivery unless it comes from the
local node. Sending a local reply at `acknowledged` and the recipient's at `delivered` would hide
every delivery. So a direct message gets one reply, at `delivered`.

## Texts that arrive between connections

The first version forwarded only what arrived during a connection. The reason was a wrong guess: the
CLI's source closes the interface when a direct text arrives during `--sendtext`, so a backlog would
break `--ack`. Tried with 2.7.11, the acknowledgement still arrived, because that branch compares a
port's name with its number and never runs.

| Option | Result |
|---|---|
| No backlog | A text sent just before `--listen` starts is never shown. |
| The next connection consumes it | `--info` discards texts that nobody saw. |
| A connection of 5 s consumes it | `--sendtext --ack` often waits longer than that, and prints no texts. |
| The same, but not while a packet is unacknowledged, nor for 5 s after | Kept, as one condition of three; see the next section. It can repeat a text, under the same packet ID. |

These conditions now [only label a text](bug-slow-command-consumes-texts.md); none withholds it.

The backlog broke `--info`, which the benchmark found on a busy mesh: the CLI serializes its node
list while its receiving thread adds raw packets to it, and aborts. Forwarding now starts 2 s after
the handshake: on the live Millbrook mesh, 1 of 10 runs aborted without the delay and 0 of 10 with
it. A stub node with 999 queued texts did not reproduce the race.

## Evidence that a client read a text

The backlog advanced on a timer, so a client under `SIGSTOP` consumed every text that fitted in its
socket buffer. The protocol has no receipts.

| Option | Result |
|---|---|
| Advance at the client's next frame | Not enough. The library's heartbeat has its own thread, so it continues when the reader hangs. It also comes only every 300 s, so each `--listen` would repeat up to 5 minutes. |
| Advance at an orderly close | Chosen. A socket that closes with unread data sends a reset. The library shuts down its sending side first, so the gateway waits 1 s for a reset after the end of the stream. |
| Both | Chosen for a client in the first of a phone app's two handshake stages. A port forwarder reads and closes in order for a phone that hangs. After the second stage, [nothing is consumed](bug-phone-consumes-unread-texts.md). |

The cost is that a reset repeats the whole connection's texts. A client that reads a text from its
socket and hangs before showing it is not detected.

Healthy clients then sometimes got repeats. The first guess was a stall between the 1 s wait and the
next session's start; a lock against that left 5 of 9 trials failing. A log of the writes showed the
cause: a text that arrived just after the close was written to the closed socket, which answered
with a reset. With a check for the end of the stream before each change, 0 of 9 failed.

## Phone apps

The firmware version is the oldest that both apps accept without a warning and that answers
heartbeats; a later one switches on app features that the gateway lacks. The official library counts
down `queueStatus.free` once it has seen one, so answering only heartbeats would block it after 16
packets. Each packet gets a status too. No `device` configuration is sent, because iOS answers one
that has no time zone with a write.

## Unread marks, retries and silence

- Marking a message read when it is on screen was rejected without building it: the page is left
  open on a desk, which is exactly when a direct message scrolls away. Only input marks it.
- The marks are in the browser, not in the gateway's log, so that a second viewer cannot clear the
  coordinator's. A new browser starts with everything unread, which errs on the safe side.
- The idempotency key is stored by the node, in the message's transaction. A table in the gateway
  cannot know whether a node that died during the request had stored the message.
- Receiving a channel that the radio is not provisioned for would change the protocol's recipients.
  The page warns instead, and shows the members' direct answers in the crew's conversation.
- An age is an upper bound, and a restarted node's is looser, so the log keeps the later of two
  "last heard" times.
- "Cut off" needs 180 s without evidence of any other radio: the telemetry interval plus the
  staleness bound. At the coordinator of a live `district`, sampled each second for 7 minutes, the
  newest evidence was 1.9 s old at the median and 8.2 s at worst (wire version 3).

## Positions never regress

A queued change can be older than a handshake, and clients accept any position. Comparing versions
in the gateway would duplicate the protocol's rule for ordering sessions. The gateway instead takes a
change as a signal and reads that node again, so it only compares versions for equality.

## A port that cannot have a token

The Meshtastic framing skips stray bytes. Any web page can make a browser post to a loopback port,
so a frame in the request's body would be sent as a message. The gateway closes a connection when
the skipped bytes contain an HTTP request line.

## The map

Leaflet was the alternative, and was not built. Without tiles it adds only panning and zooming; it
places no labels; and the package index has it only as third-party repackagings. The page draws on
one canvas, and redraws all of it for each frame. With 1,000 markers whose ages all changed at each
poll, from a stub node, 4 of 360 frames took over 20 ms in headless Chromium, so there is no
clustering and no spatial index. In that run the page loaded in 207 ms, a search keystroke took 35 ms
(93 at worst), and the GeoJSON and GPX exports took 18 and 25 ms.

Screenshots and test output showed faults that no assertion had:

- Labels covered other radios' markers. They now try both sides, and only alerts may cover one.
- With no data from the node, the roll call said that nobody was overdue.
- On a live mesh with 111 overdue radios, their labels hid the map. Beyond 15, alerts cover nothing.
- A radio read "Not heard yet" and "Heard 29 s ago" at once. The state is now "Catching up".

List rows are patched in place, because a row that is replaced between the press and the release
of the mouse button loses the click.

The first benchmark ran on a live mesh in its cold start, where the page had 21 markers of 1,000 and
so measured little. It now uses the stub. The slowest step with all markers is the official CLI's
`--nodes`, 1.2 s, of which the gateway's handshake is 24 ms.

## Why `cellmesh stop` took 27 s

The figure was the protocol's shutdown timeout, and the benchmark caused it: it sent 26 messages from
a node and then stopped it, and a node first tries to pass its messages on. Six idle nodes of `crew`
stopped in 2 to 21 s. An isolated node, and idle nodes of `thousand` in its cold start, still reach
the timeout. The launcher adds 0.2 s. Returning before the process ends was rejected, because a
drill's next command, such as `start`, would then race with it.

## Polling

Messages come from a subscription, because their delay is the product's main figure. Radios are
polled every 2 s, because "last heard" changes without a notification. Browsers read the gateway's
copy, so the node's load does not grow with their number.

## The test on the live Millbrook mesh

`tests/gateways/test_millbrook.py` boots 640 nodes at once and sends from the west end to the east
end straight away, so it tests the protocol's cold start as much as the gateways. Every run that
reached the sending step:

| Protocol at | Result |
|---|---|
| `32da1de` | Both messages arrived and were on both nodes after the kill and the restart. Stopped by hand 4 minutes later, when the sender still knew none of the 15 walk-in radios. |
| `b3b3f44` | Failed. The direct message was delivered. The channel message, whose sender was killed, was missing at 42 radios after about 6 minutes, and at the reader after 7. |
| `b3b3f44` | Failed. The direct message was acknowledged, but not in the reader's inbox after 3 minutes. |
| `d685329` | Failed. The direct message arrived within 30 s, but its receipt had not reached the sender after 3 minutes. |
| `b501fa1` | On four cores. Both messages were on both pages after the kill and the restart, within 3 minutes; 598 nodes got the channel message. Ended by an outer timeout 6 minutes later, in the wait for the sender to list all 640 nodes. |

In each failure the nodes' own inboxes and message states agreed with what the gateways reported.
The test was left as it is.

### With slotted gossip

At `5bce3e4` all ten runs, up to four at a time, failed after 185 to 188 s in the wait for the receipt. A replay of the
test's steps in virtual time fails too, so machine load is not the cause. It shows two causes:

- **The receipt cannot be opened.** The reader sends it in extra reports with a short header, which needs its
  session, and a pending receipt keeps the session's announcement out of those reports. In two replays no
  repeater held the receipt after 480 s.
- **Walk-ins stop spreading.** Each reaches 3 to 40 of the 40 repeaters, and most counts then stay flat for 400 s.
  The sender listed 635 and 638 nodes 900 s after the restart.

None of these was kept. Each includes the ones above it.

| Trial | Receipt, limit 180 s | All 640 listed, limit 420 s |
|---|---|---|
| A receipt uses the window until the session is acknowledged | In time in 2 of 3 live runs; 153 s in a replay | Missed in both; the replay has 7 of 15 walk-ins |
| An exposure limit of 3.3 for receipts and walk-ins, old ones too | 132 s in two replays | 10 and 11 of 15 walk-ins |
| A new relay spreads its stored walk-ins again | In time in 1 of 4 live runs; in two, the message itself had not arrived | Missed in that run |
