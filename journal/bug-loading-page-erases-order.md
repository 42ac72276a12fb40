# An order that was typed while the page loaded vanished

**Found by:** an independent tester (a model), clients.

**Symptom:** With 1.2 s of latency, a text was typed and Enter was pressed. The form emptied, as after a
send, but nothing was sent or listed.

**Cause:** The form took input before its script ran, and the script then filled it with the stored draft.

**Fix:** The form is disabled until then.

**Test:** tests/gateways/test_web_loading.py.
