# Hundreds of readers reported a truck with a weak link gone

**Found by** the checker on `churn`, seed 1: 535 `gone_while_connected` of one owner. The fault search (1000472) and a test of the fix found the last two causes.

**How it showed.** The truck drove to the valley's edge, where its best repeater had 3 to 8 dB. From 1,375 s on, no node received any of its 20 frames. It heard the repeaters well.

**Causes and fixes.**

1. **A weak frame loses every slot that it shares.** We recomputed each slot of the run for the radios with 3 to 9 dB to their best repeater, in four spans of 400 s:

   | Share that some repeater would capture | All frames | Without peer frames | With only the frames that carry messages |
   |---|---|---|---|
   | A report slot | 0 to 0.05 | 0 to 0.07 | |
   | A window | 0.23 to 0.60 | 0.23 to 0.62 | 0.55 to 0.95 |

   Under churn, a window had 2.5 to 5 frames at full power instead of 1.3, mostly rows and requests of radios with strong links. One window in four is now closed to those,
   and a weak radio sends its own only there. Messages use any window. A weak radio also does not wait 12 minutes after its boot before it uses windows for evidence.
2. **Neighbours vouched a cycle too late.** A crew reports within 45 s, so a threshold of 420 s missed the second cycle (366 s) and took the third (549 s), past the budget of 510 s.
   A neighbour now vouches from 300 s once a relay's set has omitted an owner that it heard. An owner that no relay has evidence of counts as older than that, which
   ends the wait of [a crew that boots together](bug-late-radio-stays-gone.md).
3. **Without sets, nothing proved a loss.** In a dense mesh, an owner took only an omission from a set as proof. With 18 repeaters and 40 radios, rows renew everyone and no relay sends a set,
   so an owner whose reports were all lost used no window for 12 minutes. Five minutes without a set are now proof too.
4. **Nobody vouched for a repeater,** because its own turn counted as relayed evidence. One that only a radio heard was reported gone by all others. A radio now vouches for it once another relay's set omits it.

**Wrong guess.** Up to 47 frames began together in `churn`, most of them peer frames, so we blamed those. At 0 dBm they cost a weak radio under a tenth of its windows.

**Cost.** A strong radio's row or request waits a round in one case of four, and a weak one's up to three. [Whole runs](weak-links-at-full-size.md) have the figures.

**Tests.** `test_weak_owner_stays_alive_while_strong_radios_fill_the_windows` (1 and 3), `test_neighbour_is_vouched_for_in_its_second_cycle_if_a_set_omits_it`, `test_radio_keeps_a_repeater_alive_that_no_other_node_hears`.
