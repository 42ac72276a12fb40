# Readers gave up a long message while its only holder was uploading it

**Found by** the fault search (seed 3103096).

**Symptom.** A radio took 129 s to send seven fragments in idle windows. Two readers that did not hear it gave a gap notice.

**Cause.** An offer needs a token or a grant for each window, and expires unless the parent's digest renews it. One grant
did not arrive, and the parent suppressed its digests because another relay sent the same.

**Fix.** A radio that sends a fragment of an offered message in a granted window takes custody of the message, and so sends
it like its own. A grant names one radio, so other holders do not join in.

**Test.** `test_offer_of_a_long_message_does_not_expire_after_a_grant` in tests/protocol/test_fragments.py.
