# A wiped reader under one crowded repeater keeps some radios as `catching_up`

**Open.** Found by the slow test `test_blank_node_is_repaired_once_and_delays_no_message[200]`, which also
fails at `5bce3e4`.

With 200 radios and one repeater, a wiped reader has all sessions after 360 s. It shows 131 of 202 nodes as
alive after 540 s, and 177 after 1,260 s.

The slot grid assumes a relay for every 16 owners, so about three radios share each report slot. This mesh needs
only two relays. The likely cause, by reading, is that they never capture the weakest radios. Successors repeat
those owners' heartbeats, which keeps them from being reported gone. A reader needs a full row from after its boot,
and an owner whose cells have not changed does not retry one.

Not tried: a window for unchanged full rows too. In a large mesh relays rarely echo those, so every
stationary radio would take windows from messages. Nor would it suffice: radios leave seven in ten windows to messages,
so 71 rows need about 1,100 s. A sound fix sizes the grid by the relays that exist.
