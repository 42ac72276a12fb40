# A restore omitted the incident log if the page's gateway still ran

- **Found by:** a model tester, who moved a data directory away and restored its backup at the same path. The export
  then had none of the logged messages: in 2 of 6 restores of 160 nodes, and in 3 of 3 of 32 nodes with 20 ms for each sync.
- **Cause:** a gateway retries its buffered records four times a second, and writes once `mesh.json` names its mesh.
  The restore wrote that file first and the gateways' files last, so it kept the gateway's new log as the later one.
- **Fix:** the gateways' files are restored before the manifest. The buffered records then go into the backup's log.
- **Test:** `test_running_gateway_appends_to_the_log_of_a_lost_directory`.

**Cost.** None is known; it was not measured.
