# A restarted radio at times waited minutes for the clock or for its mail

**Found by** three fault tests on other random streams. Each passed on its own seed.

| Test | Cause | Fix | Before | After |
|---|---|---|---|---|
| `test_restarted_reader_is_sent_only_the_entries_that_it_lacks` | A second announcement of the session left the radio a whole token in debt. A row or a digest acknowledged it, which unlike an echo gave no token, so the first request for mail came 40 s later. | The end of a restart's announcements leaves a token for one such request. | At most 125 s on 24 streams | 45 s |
| `test_new_parent_passes_on_a_message_that_it_had_overheard` | The radio's clock was 10 s behind, and its only neighbour does not relay. That one can open only headers with the clock: those of the turns, which collided with the repeater's, and of half of the probes. | The windows of a root without a neighbour have that header too, if there is room. | At most 206 s on 160 streams | 146 s |
| `test_identities_expire_and_return_with_names_inbox_and_bounded_memory` | A failed session check allocated a deque of 760 bytes for each owner of the frame. That is bounded, but added 450 bytes for each identity to the measured pass. | A list holds the three candidates. | | |

**Tried without effect.** A window for each request that is sent a second time: the same 125 s, because a neighbour had just used one.

**Cost.** At most one extra frame for each restart, and 4 bytes in an isolated radio's windows.

**Tests.** `test_repeated_announcements_do_not_delay_the_requests_for_mail`, `test_windows_of_a_radio_that_hears_no_node_show_its_clock`.
