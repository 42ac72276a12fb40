# Recorded runs of all four gateways under faults

**Question.** Does each call for help reach each client, in its radio's order, and does only its radio end it?

**Method.** A model tester ran five nodes at ten times real time, with the four gateways on one of them, taky, mosquitto, the Meshtastic library and Chromium, for
4 to 7 minutes a run. It killed and paused every process and failed its writes (`RLIMIT_FSIZE`), and stopped, cut off, wiped and restored nodes.
Its checker compared what each client got with what the radios had confirmed.

| Runs | Load | Result |
|---|---|---|
| 7 | 525 calls and urgent messages from radios | None was missing, or ended by anyone but its radio. [Reconnected clients got some out of order, unmarked](bug-late-call-unmarked-after-reconnection.md). A subscriber that was away with the broker had some only under `calls/`, as documented. |
| 3 | TAK users, a Meshtastic client and the page send | Nothing was repeated without a label, or lost after a confirmation. Two confirmations of a TAK alert were lost to a full disk and a kill. |
| 3 | 736 MQTT requests through a link that loses data and resets | Each arrived once and in order. |

**What the runs could not find.** Every other bug of that day came from reading the code for a state that the load never reached: a history of 500 chats or
18 calls, a slow link, a server frozen for over 30 s, an open dialog, or a call from another client of the same node.
