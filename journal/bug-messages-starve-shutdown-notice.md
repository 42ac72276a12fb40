# A radio that stopped with long messages pending stayed `alive`

**Found by** an independent tester (a model), the client record.

**Symptom.** Two of four radios with cells 30 minutes old and four texts of 190 bytes pending were not reported gone.

**Cause.** Old cells make the row too long to share a report with the notice. In the windows, the notice came after the messages,
and a fragment left it no room.

**Fix.** A notice that fits no report precedes the messages in every other window. The tester's live case now reports all four.

**Cost.** Such a radio has up to half of its last windows less for messages. Those stay `pending` on its disk.

**Test.** `test_pending_messages_leave_windows_for_a_notice_that_exceeds_a_report`.
