# Alarms and the incident log

**Problem.** A call for help left a green dot and "Nobody is overdue or gone", and after a day nothing said who had been where.

## Who holds an acknowledgement

| Option | Why not |
|---|---|
| The browser, as for read marks | Each new tab or tablet would sound for the whole day's calls. An emergency of a dead radio would vanish with the node's disk. |
| The mesh | It costs air, and one coordinator could silence another who has seen nothing. |
| The gateway | Chosen. Its pages agree, and another node's page alarms by itself. |

Alarms are in memory and are written behind, so a full disk delays none. The page says so if the write fails.
An acknowledgement names the alarms that were on screen, so it cannot cover one that arrives meanwhile.

## One alarm for each version of the emergency cell

[Call ids](bug-page-merges-calls.md) have replaced this.

Comparing the cell with its previous value misses a set and a clear between two polls, and a second call with the same text.
So each active version alarms, from the stream or from a poll, readable or only last known. A later version ends it, but never
acknowledges it. The cost is a second alarm if the owner's node gives the same write a higher version.

A dismissal ends when the radio is heard after it. Otherwise a click during the node's own restart, when every radio is "catching up",
would hide a live emergency for good.

## Status changes

The first version compared each radio's newest status with the log. A poll that overtook the stream then hid the changes between.
The stream now records them in order, and a poll records only what two polls in a row have shown.

## The page

- The siren is a looping audio buffer, since a browser throttles a background tab's timers.
- The first hint about blocked sound was in the header. On a phone it added a row, and its removal at the first tap moved
  **Acknowledge** under the finger. It now floats.
- A confirmed order to 600 radios changes up to 600 times, each with the missing names. The gateway keeps only the newest entry,
  or each page load would fetch them all. Syncing each update to disk held the thread that raises alarms for 10.7 s over 987
  updates; syncing only changes of state takes 0.4 s.

## Meshtastic

The library (2.7.11) has no handler for `ALERT_APP`, so a program that subscribes to texts never sees an alert, and one version of the
iOS app's source ignores the port. An urgent message therefore goes out as a text and as an alert. `sendAlert` asks for no
acknowledgement, so a refusal by the rate limit would go unnoticed: that alert is sent as an ordinary text.

## The log

It is a second SQLite file, so that earlier releases still open the page's first one. A day of 1,000 radios that move every two minutes
is 720,000 fixes in 33 MB. They are keyed by radio and time, so a replayed frame is 1,000 index lookups (44 ms), and an export
holds the file's lock for one radio at a time. Replay uses the time at which the gateway saw a record, so it shows what the coordinator
could have known.
