# A clear just after a wipe or restore left the lost disk's call active

- **Found by:** a model tester, as a lead.
- **Symptom:** `cellmesh sos --clear` before the radio had caught up was acknowledged. The lost disk's call then returned, and stayed active at every node until a second clear. The client API promises that a clear without an id ends every call.
- **Cause:** The clear ended only the calls that its disk listed. We had taken that for the safe side of an unknowable order, and tested for it. But the order is known: any call of another boot precedes a write of this boot.
- **Fix:** The owner remembers such a clear for the rest of its boot, and ends each call of another boot as it arrives, with a log entry and a receipt.
- **Our own regression:** A model tester moved a serial modem to a spare host and back, while the first host kept running. Its old clear then ended the spare's later call. A call now ends only if its stamp also precedes the clear on the present mesh clock
  (`test_clear_of_all_calls_ends_no_later_call_from_another_host`). So a lost call from a clock that was ahead, and has paused since, needs a second clear.
  That is open, and errs toward an alarm (`test_clear_ends_a_lost_call_although_the_mesh_clock_has_paused`).
- **Limit:** After a restart the disk may be a backup from before the call, so a call that first returns then stays active. A clear with an id, which all gateways use, and a new call still end only what the radio lists.
- **Cost:** one more version of the call log, and a receipt, for each such call. Nothing without a lost disk.
- **Tests:** in tests/protocol/test_calls.py, `test_clear_of_all_calls_ends_those_that_its_boot_recovers`, `test_clear_of_all_calls_ends_no_later_call_of_its_boot` and `test_mesh_ends_a_lost_call_after_a_clear_before_any_contact`.
