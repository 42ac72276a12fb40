# A wiped reader withheld new channel messages for 14 minutes

**Found by** an independent tester (a model), the client record.

**Symptom.** A wiped radio showed a running sender's new message to `#all` after 833 s, behind a gap notice.

**Cause.** An old channel message linked to a direct one, which the reader's lost disk had confirmed. The reader's relay had been off at the time.
Relays do not compare direct topics, and no audit covers a message with a receipt, so nothing brought it to that relay.

**Fix.** The reader's [request reaches every holder](bug-gap-notice-without-request.md). The message now takes 5 s, with no notice.

**Test.** `test_wiped_reader_gets_a_confirmed_message_that_its_relay_never_held` in tests/protocol/test_message_requests.py.
