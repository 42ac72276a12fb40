# A restore called a damaged gateway store later than the backup

- **Found by:** a model tester, which damaged the store of a running MQTT gateway. `restore` exited with 0 and said that the file stays, and the next `backup` failed.
- **Cause:** the file of a running TAK or MQTT gateway always stayed, whatever its state.
- **Fix:** `restore` refuses before any change, and says to stop that gateway.
- **Not chosen:** replacing it. The gateway writes only its changes, so the file would lack what it holds in memory.
- **Cost:** such a restore needs the gateway stopped.
- **Test:** `test_restore_refuses_to_keep_the_damaged_store_of_a_running_gateway`.
