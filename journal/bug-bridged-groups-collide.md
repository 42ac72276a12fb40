# Two groups stayed split for minutes after a heal

**Found by** traces of a line of four nodes, and of the fault search (models).

**Symptom.** Repeater, radio, radio, repeater: after a heal in the middle, one end heard of the other after 10 to 560 s.

**Cause.** The halves chose their colours alone, so each radio's turns could coincide with those of the far repeater. A
relay sent nothing outside turns.

**Fix.** While an owner is overdue, a relaying radio with few neighbours sends an empty frame in its report slot. A relay
that hears such a frame, or a claim, from a node whose turns it does not hear answers with its own claim in a window.
A claim or request takes a window with a probability of one half, because both ends answer at once.

| 20 seeds each | Mean before | Mean after | Longest before | Longest after |
|---|---|---|---|---|
| One mesh clock | 131 s | 77 s | 470 s | 180 s |
| Two mesh clocks | 189 s | 81 s | 560 s | 160 s |

**Also fixed.** A repeater kept a parent that received none of its turns, although a radio bridged them. After four
missed turns it now raises the link's cost and advertises it, so that the radio offers a route. That takes 80 to 140 s.

**Wrong guess.** A fixed interval: on two clocks, every probe could meet the same turn.

**Cost.** Up to 2% of the air for such a radio while any owner is missing.

**Tests.** tests/protocol/test_hidden_relays.py.
