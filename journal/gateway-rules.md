# What the gateways do in unusual cases

The manual gives the common cases. These are the other rules in 0.4.0, and [the gateways' entry](gateways.md) has the reasons.

If the data directory is replaced by another mesh's, a gateway must be restarted. Until then its node counts as down.

## The page

| Red banner | Shown when |
|---|---|
| Not live | The node or the gateway is down, or another node's gateway has taken the page's port. |
| Cut off | The node has heard no other radio for 3 minutes. |
| Cut off from most radios | In 3 minutes it has heard under a quarter of the radios that it holds to be alive. If it is cut off with more than that, the others only become overdue. |

Values come from the node: a radio's readable cells, or its last known ones.
The gateway logs them with their times in `gateways/page-ADDRESS.sqlite` (format version 1), with or without a browser.

| When | The page shows |
|---|---|
| The node is down, or has no value | The log. |
| The node cannot date a position, as after its restart | The logged time of that fix or of the one before it, so the age is an upper bound. |
| The log has no fix either | The time at which it first saw the position. The age reads "at least", GeoJSON has `is_fix_age_minimum`, and a GPX description has "or earlier". |
| The gateway's machine has rebooted, so its clock may have gone back | Logged ages as "at least" (`is_fix_age_minimum`, `is_heard_age_minimum`), until the node gives its own. |
| A restored node lists a lower version than the log | The log's. Another session's value stands beside it as "conflicting, probably older" (`unverified` in GeoJSON), until the node vouches for one. |
| A restored node reports a radio gone that the running gateway has seen in contact since | "Catching up", until 15 minutes of silence. So can a radio whose shutdown notice reaches a restarted node before the gateway has reconnected. |

| Step | Effect |
|---|---|
| **Acknowledge** | Ends the siren on all pages of this gateway. Another node's page alarms until someone acknowledges it there. The sender is not told. |
| An acknowledged emergency | Stays in the banner, on the map, in the roll call and in the exports until its owner clears it. A new `sos` alarms again. One that is cleared before you acknowledge it still needs that. |
| **Dismiss** | Removes the emergency of a radio that is not in contact. It alarms again if that radio is heard with the emergency still set. |

Alarms and acknowledgements survive a reload, a restart of the gateway and the loss of the node's disk. A gateway that starts late
alarms for each urgent message in the inbox and each active emergency. It misses an emergency that was cleared before it started.

The menu selects a conversation. The search covers all of them. Each conversation has its own draft, which the menu
marks, and only you change its recipient. A new draft is addressed to the conversation's channel or radio; in a list of
several conversations it has no recipient. Another name in **To** applies to that one message. **Send** empties the form at
once, and the message stands above it until the node has stored it.

| Conversation | What it shows |
|---|---|
| All messages | Everything, in order of arrival. |
| Direct messages, or a radio | Direct messages both ways. **Reply** on any message opens its sender's conversation. |
| One of your channels | The channel's messages. |
| Another crew | What you sent to its channel, and your messages from and to its members. A radio receives only its provisioned channels, so **you do not get what the crew writes on its own channel**. The form says so. |
| Your orders | What you sent with **Confirm receipt**. |
| Notices | Missed messages, senders whose history was reset, and your expired or lost messages. |

**Unread.** Counts appear above the list, direct messages first, and in the tab's title. A message
becomes read when you click it or press **Mark read**, or when it is on screen as you press its unread count or **Reply**,
or scroll or type in its conversation. Neither a selection in the menu nor "All messages" marks anything. Read marks and
drafts are stored in the browser, for each address and port of the page. Its tabs share them.

| Label | Meaning |
|---|---|
| Was acknowledged, Was delivered | Your node no longer lists the message, or lists an earlier state, so a restore may have erased it. |
| Lost | The node's disk was replaced before the message was finished. Send it again if it still matters. If no gateway ran meanwhile, it may have been delivered first. The gateway keeps the newest 1,000 unfinished, expired or lost messages in `gateways/page-messages-ADDRESS.json` (format version 1). |
| Not sent | The node refused it. **Edit** makes it the draft of its conversation again. |
| Not confirmed | The node may or may not have stored it. It stays above the form, in every conversation, until it is confirmed or discarded. **Retry** never sends it twice, even after a reload or a restart. A replaced disk may have lost its record of the message: the page warns of that whenever the node's `inbox_id` has changed or its disk lacks the boot of the attempt, as after a wipe, a restore or a rollback. It cannot notice the rollback to a snapshot that was taken during that boot. |
| send time unknown | The mesh lost its age. The time shown is the arrival. |

- A request from another origin is refused, a link on another site included. So is a `Host` header
  other than `localhost`, the address that the request arrived on, or the value of `--host`.
- Names, statuses and messages are only ever text. A display name appears after the provisioned
  name, never in place of it. It finds a radio in **To**, but only the provisioned name addresses it.

Places survive the loss of the node's disk in `gateways/page-places-ADDRESS.json` (format version 1). GPX has them as waypoints or closed tracks. The incident
log's `places.geojson` has every version, with `seen_time` and `end_time`. Its CSV files also put an apostrophe before text that would be read as a number or a date.

## Meshtastic clients

While the node is down, a handshake waits for it. The CLI gives up after 30 s.

| Output of `--ack` | Meaning |
|---|---|
| NAK `TOO_LARGE`, `NO_ROUTE`, `NO_CHANNEL` | Not sent: over 200 bytes, an unknown ID, or an unknown channel index. |
| NAK `BAD_REQUEST`, `NOT_AUTHORIZED` | Not done: a full ring, an empty text, an invalid value, an unsupported feature, or a setting of another node. |
| NAK `MAX_RETRANSMIT` | The direct message expired, the node lost the write with its disk, or a newer setting replaced it. |

A silent radio's last known status and position come as a notice from that radio:
`[cellmesh] ana is silent. Unverified, and possibly outdated: status "MAYDAY"`. They never change its entry in the node list.
A position alone needs a gone report by silence. Cells that were readable during the connection give no notice, and a new
connection gets the 10 newest, and all of unknown age. No other status is forwarded.

A mesh message is plain text, so the gateway labels these, and shortens or omits a label that would exceed 200 bytes:

| The client sends | The message |
|---|---|
| A reaction | `[reaction to ana: "Evacuate the east road?"] 👍`. NAK `BAD_REQUEST` if the node lacks its target. |
| A reply | `[reply to ana: "Where are you?"] At the bridge` |
| An alert over the node's limit on urgent messages | `[alert] Mayday at the bridge`, as an ordinary message. The client gets a notification. |

Any other alert, such as `sendAlert` of the library, is an urgent message. An incoming urgent message or emergency arrives twice, as a text and
as an alert (`meshtastic.receive.data.ALERT_APP`), because the library does not report an alert as a text:

```
[urgent] Mayday at the bridge (sent from 39.41000, -121.02000)
[cellmesh] EMERGENCY of ana: "leg broken", last position 39.41000, -121.02000. It is not in contact.
```

Each new connection gets every active emergency, a dead radio's too, with the same packet IDs. Its end is a text.

Short names are distinct abbreviations of the provisioned names: `c073` for `crew07-3`. A node whose
abbreviation is taken gets `#` and the last three digits of its ID.

A `/sos` text over 40 bytes is also sent whole, as an urgent message. `/missing` names up to 20 radios. A waypoint with a recipient is refused, and one
with an unknown icon becomes a marker. Each connection gets the last 256 deletions of places, from `gateways/meshtastic-places-ADDRESS.json` (format version 1).

### Unread texts

The protocol has no read receipts, so **every new connection gets the whole inbox** and every expiry
notice. A text keeps its packet ID. The phone apps drop an ID that they have stored, so a text that
you delete there returns. Older iOS versions notify of each repeat. A program that acts on texts must
keep the IDs that it has handled.

A text starts with `[earlier]` if it precedes the node's first gateway, or went to a client that:

- stayed connected for 5 s after its handshake, its last packet and its last ACK or NAK;
- closed its connection with no unread data;
- if it uses `--no-nodes`, sent any frame 5 s or more after the text;
- sent no packet other than a text, and is no phone app.

Where labels would take a text over Meshtastic's 233 bytes, they are abbreviated, as in
`[order?, +1h5min]`, where `!` means urgent. An expiry notice with `[earlier]` has the time at which its message was sent.
A new text follows the whole inbox, which takes seconds if that has thousands of entries.

The label does not prove that anyone saw the text: `--nodes | less` meets these conditions too.
Packets start 2 s after the handshake, because `--info` aborts if a text arrives while it prints.

| File in `gateways/` (format version 1) | Contents |
|---|---|
| `meshtastic-ADDRESS.json` | Which texts get the label `[earlier]`. |
| `meshtastic-waiting-ADDRESS.json` | The packets that wait for an ACK. A client that connects within 30 s of a restart, or of the end of their connection, gets their ACKs, and counts as their sender. |

### Phone apps

| The app sends | The gateway answers |
|---|---|
| `want_config_id` 69420 | The local node, its channels, and firmware `2.7.4.cellmesh`. The region is always `US`, a placeholder. |
| `want_config_id` 69421 | Only the nodes. |
| A heartbeat, or any packet | `queueStatus` |
| `set_time_only` | An acknowledgement, if requested. The time is ignored. |
| A request for the local node's owner, telemetry or statistics | The values. |
| A request for a session key | An empty one. Settings need none. |
| The phone's own position, a traceroute, or another setting | NAK `BAD_REQUEST` |

### The official CLI

- It sends `--setlat 38` as 0.0000038°, and omits a coordinate that is missing or 0. The gateway
  refuses both. Write `38.0`, and `0.0001` for 0.
- `--nodes` shows when a node was last heard, not the age of its fix. That is `position.time` in
  `--info`. It prints a battery of 0% as "Powered", so the gateway reports 1%.
- `--info` prints `psk=unencrypted`, default LoRa settings and channel URLs. None describes the
  mesh: it encrypts every frame, and the gateway reveals no key.
- `--ack` with `--set-owner` or `--setlat` times out, although the value is written. With `--dest`
  and the node's own ID, `--set-owner` gets its acknowledgement.
- It sometimes prints `BrokenPipeError` at exit, after its work is done. `--wait-to-disconnect 1`
  avoids that.

The `meshtastic` package is GPL-3.0-only. Only the tests and the benchmark use it.
