# A restored owner moved readers back to an older position

**Found by** an independent tester (a model), cells, twice: after two mesh clocks had merged, and after a wall
clock had been set back by an hour.

**Cause.** An owner that hears of a lost write with a higher stamp asks whether its own write was the later one all
the same, because its mesh clock may have been behind. It converted both stamps to wall time with the present offset
between the two clocks. Any jump of either clock then outweighed the stamps.

**Fix.** The clocks no longer decide alone. A returned write that follows a session of the owner's own write always wins;
see [the rule](bug-write-lost-before-rejoin.md).

**Wrong guess.** That a higher epoch of the same history proves it. An owner that wrote after a restore, and restarted
before it rejoined, then lost that write.

**Test.** `test_wall_clock_step_does_not_revive_the_position_of_a_restored_disk`.
