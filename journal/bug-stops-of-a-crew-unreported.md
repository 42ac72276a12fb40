# A quarter of the stops of a crew went unreported

**Found by** a model tester.

**Symptom.** Ten radios of `crew` set a status and stopped in the same second. 41 of 180 stayed `alive` for 15 minutes.
After a night off, half of the radios with a set position did too.

**Cause.** Each radio has one report slot in its last 29 s, of 96 bits.
1. The reservation for the last status went first, and a notice that was stamped 1 ms after the status needed 10 bits more.
2. Stamps of 11 hours ago made the notice 112 bits long.
3. An own slot in the last seconds left no time for a retry, if another radio's extra frame destroyed it.

**Fix.** The notice goes first, is stamped with a whole second, and omits an old row cell that another node holds. That left 6 of 300
stops unreported, all by cause 3. A radio whose slot leaves no time for a retry now also sends extra frames: 0 of 400.

**Still open.** Ten statuses do not fit into the eight windows of a shutdown, so a third of them stay behind, and readers are told so.

**A full row with old stamps did not fit into a report either,** so all radios competed for the window, and a status stayed `last_known` for minutes after a night off.
Such a row now has a layout of its own, without the flags and with a code for long ages: 19 bits less after 11 hours, where 15 were needed. No other row changes.
Coding the telemetry's stamp against the position's would have saved 14. A stamp within a tick, as of a write in the first seconds of a boot, still needs the window.

**Tests.** tests/field_faults/test_crew_stops.py, tests/protocol/test_old_rows.py.
