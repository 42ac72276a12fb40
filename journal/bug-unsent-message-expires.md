# A relay dropped a new message that it had never sent

**Fixed.** Found by `test_node_still_sends_after_random_authenticated_bodies`, seed 392, after a change redrew its frames.

An isolated radio had little airtime, and other entries filled its turns for 45 s. Ageing counts as exposure, so its two new messages left the
queue unsent. Its next turns had room, but it sends its own entries again only while it hears a relay.

A message that a relay has neither sent nor overheard was exempt from ageing only where there are parallel paths. It now is everywhere.

Test: `test_unsent_message_that_no_other_relay_holds_stays_queued`, with 0 and 2 relays in range.
