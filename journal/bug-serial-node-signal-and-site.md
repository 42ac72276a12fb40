# A serial node skipped its shutdown, and a base kept a manual position

- **Found by:** model testers.
- **Symptom:** SIGTERM to the process group, as from a service manager, sent no shutdown notice. `set position auto` did not return a base to its site.
- **Cause:** The node's process died of the signal before its parent asked it to shut down. Only a repeater's site was remembered.
- **Fix:** That process ignores SIGTERM; it still ends with its parent. A provisioned radio remembers any site that it is given.
- **Test:** `test_base_returns_to_its_site_and_shuts_down_at_a_signal_to_its_group` in `tests/live/modem/test_serial_node.py`.
