# A restored owner moved readers back to an older position

**Found by** an independent tester (a model), cells, twice: after two mesh clocks had merged, and after a wall
clock had been set back by an hour.

**Cause.** An owner that hears of a lost write with a higher stamp asks whether its own write was the later one all
the same, because its mesh clock may have been behind. It converted both stamps to wall time with the present offset
between the two clocks. Any jump of either clock then outweighed the stamps.

**Fix.** A write of the same history and a higher epoch may descend from the owner's own, and now always wins.
Clocks decide only between writes of which neither can descend from the other.

**Rejected.** Letting the wall clock decide when no other node had acknowledged the owner's session. It keeps the
wrong answer for an owner that wrote while out of range.

**Cost.** A restored owner that writes a position, and restarts before it hears of a *higher* lost epoch, now loses
that write even with a right wall clock. See [the open bug](bug-write-lost-before-rejoin.md). Periodic writes replace
the value within 30 s.

**Test.** `test_wall_clock_step_does_not_revive_the_position_of_a_restored_disk`.
