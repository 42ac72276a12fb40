# A relaying sender collided in every turn, and readers gave up its messages

**Found by** an independent tester (a model), the core.

**Symptom.** Beside two repeaters, a radio returned with 120 long messages. Nobody received its turns for over 70 s, and
6 to 10 messages got a gap notice and then arrived late.

| Cause | Fix |
|---|---|
| A turn usage had one bit for each colour, so a repeater's turn in the same slot counted as the radio's | Two bits, a hash of the sender and the turn |
| A relay sent no reports, and no backlog in windows | While a peer misses its turns it does both, and puts its claim first in the window |
| Two repeaters reused every colour, and gave one up only on hearing a claim in a turn | A claim in a window is passed on too. A radio prefers a colour that costs no repeater a turn. |
| A relay queued all its pending messages again in every cycle | An attempt sends each part once, and what a peer has missed goes first |

**Cost.** One more bit for each colour in a turn usage.

**Tests.** The first two of tests/protocol/test_turn_collisions.py, and
`test_backlog_of_long_messages_is_sent_in_order_and_about_once`. Both seeds of the first case now give no gap notice.
