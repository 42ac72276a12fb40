# A cleared call of an earlier boot stayed active

- **Found by:** a model tester. The [call log](calls.md) had introduced it.
- **Symptom:** Several calls, a reboot, one more call, a clear and a clean stop: every reader listed the last call before the reboot as active for good. With a running owner that lasted 6 to 24 minutes.
- **Cause:** A version proves the end of earlier calls only of its own boot. For any other, only the whole log did, and with 16 texts that takes many fragments.
- **Fix:** An owner that ends a call of another boot publishes a receipt with that boot's id and number. It travels alone, and with the clear. Readers enter it in their logs.
- **Option, not built:** The new call could name the one that it replaces. That adds 5 bytes to the record that must fit a window, and changes a stored value.
- **Cost:** About 10 bytes once for each such boot, and in each later send of a clear. A reader that was away for more than three such boots still needs the log.
- **Tests:** `test_clear_ends_the_call_of_an_earlier_boot_without_the_log`, `test_receipt_ends_a_replaced_call_and_no_later_one_of_its_boot`.
