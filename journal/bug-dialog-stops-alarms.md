# An open dialog stopped the page's alarms

- **Found by:** a model tester, with Chromium on a live mesh.
- **Symptom:** **Clear SOS** failed during a pause of the node, and its error opened 10 s after the click. Until somebody closed that, no call raised
  a banner or the siren. The questions of **SOS**, **Dismiss** and **Delete** did the same.
- **Cause:** `alert`, `confirm` and `prompt` stop the page's script, which polls the alarms.
- **Fix:** The page asks in a `<dialog>` element. Since it now keeps updating behind a question, each action takes its call or place from before it.
  **Cancel** has the focus in a confirmation, and the second click of a double click is ignored.
- **Test:** `test_call_sounds_while_a_dialog_is_open`. The tests that answered the browser's dialogs now answer these.

**Cost.** None is known; it was not measured.
