# A slip of the hand hid an emergency

- **Found by:** a tester (a model), in a browser.
- **Symptom:** A second Enter on Acknowledge dismissed a dead radio's SOS from every page. With seven alarms the newest was out of view, "Acknowledge all" covered it, and a new row moved the buttons under the pointer.
- **Cause:** One element served as both buttons, and a click acted on whatever was there by then.
- **Fix:** Each action keeps its element and position, and Dismiss asks. The newest alarm is first, and calls that have ended follow the others. "Acknowledge all" covers the rows in view, and the banner counts the others. A row that appears or moves takes no action for a second.
- **Options:** Appending keeps the buttons still, but hides the newest. Freezing the list under the pointer hides it for as long as a mouse rests there, and does nothing for a finger.
- **Cost:** One screenful of alarms a second, at most.
- **Tests:** `test_repeated_acknowledgement_dismisses_nothing`, `test_only_alarms_in_view_are_acknowledged_together`, `test_click_does_not_acknowledge_an_alarm_that_has_just_arrived`.
