# `Simulation.apply_action` ignored a value of the wrong type

- **Found by:** a model.
- **Symptom:** `apply_action("loss", value="0.5")` changed nothing. With nodes, any action with a text set their status.
- **Cause:** The workload takes each event with a text for a status. Only the parser of `events.csv` checked the value.
- **Fix:** It raises `TypeError`, which names the action and the value.
- **Test:** `test_value_of_another_type_than_the_action_takes_is_refused`.
