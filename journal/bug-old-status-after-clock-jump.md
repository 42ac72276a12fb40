# A reader showed "all clear" over a later "need help" after its clock jumped

**Found by** the fault search: 1002121, with `--fire-day --season`.

**Cause.** The mesh clock led by days, and the owner wrote "all clear" on it. The owner lost its disk, and wrote "need help" on a correct clock beside one reader. When the two rejoined the mesh, the reader jumped,
and got the old version without an age. It withholds a version whose stamp precedes its proof of the held one. But the leading clock had paused while all its nodes were off, so the stamp seemed 260 s later than the write.

**Fix.** [Write times](bug-earlier-write-wins-after-lost-disk.md) decide this if the owner had a wall clock. Otherwise, a text that is stamped before a jump, and replaces another that arrived before the jump, is `last_known` until a later row names it. An age that shows it to be the later one lifts that. A call is never withheld.

**Wrong guesses.** We first dated the held version by its stamp on the lagging clock. A second jump of 10 s had overwritten that offset. Keeping the time at its arrival fixed the seed, but a longer pause defeated it.

**Cost.** After two groups with different clocks merge, a status of unknown age can be `last_known` for a few cycles.

**Test.** `test_status_from_a_leading_clock_that_has_paused_waits_for_a_row`.
