# A repeater's estimate of a row's spread overflowed

**Found by** the fault search, whose medium seeds printed NumPy's warnings of an overflow and of invalid values.

**Cause.** `sync/row_spread.py` scales a row's miss shares to a weighted mean of 1 after each send. A zone out of the repeater's range has
the weight 0, so its share grew with each send until the owner's next report reset it. The row of a silent owner has no such report.
Infinity times 0 then made the row's lag NaN, which sorts last and which no later fix changes: that repeater ranked the owner's positions below all others until it booted.
A repeater whose estimated range held no zone divided by 0, with the same result.

**Fix.** The shares stay between 10⁻⁹ and 10⁹, and a repeater without a zone in range has no estimate. It costs one `clip` for each turn.

**Tests.** `test_row_that_is_repeated_without_end_keeps_a_finite_factor` and `test_there_is_no_estimate_for_a_repeater_that_reaches_no_zone`.
