# The gateway refused the command that its own refusal had given

- **Found by:** a model tester of [the rule for dismissals by name](bug-dismissal-hides-later-call.md), on a live mesh with taky.
- **Symptom:** The refusal said `so dismiss 'bob 1acef0b0-2'`. To that command, the gateway answered that it "names no emergency".
- **Cause:** The refusal showed the argument with `repr`, whose quotes and escapes are no part of a name.
- **Fix:** It gives each command as it must be typed. Control characters of a place's name are replaced, both there and in the comparison.
- **Test:** `test_command_in_a_refusal_works_verbatim`, in `tests/gateways/test_bridge_dismissal.py`.
