# A write that the page had given up on undid a later one

- **Found by:** a tester (a model); the places by reading.
- **Symptom:** A paused gateway ran an abandoned "Clear SOS" and ended a later emergency. A late change, deletion or dismissal of a place could do the same.
- **Cause:** Only messages were ordered and checked for a closed connection, and no request named what it ended.
- **Fix:** All writes share one function, which orders them and checks the connection after the node has answered. A clear names its call, and a deletion or dismissal the place's version.
- **Wrong guess:** The page first named the version in its list, which lags behind its own edit. Under load, CI saw a deletion refused. It now names the later of that and the version that it wrote.
- **Limit:** The node has no conditional write of a place, so the gateway compares the version just before the deletion. Of two open edits, the later wins.
- **Tests:** `tests/gateways/test_web_late_writes.py`, `test_clear_ends_only_the_call_that_the_page_showed`.
