# Labels took a Meshtastic text over 233 bytes

**Found by:** an independent tester (a model), as a lead.

**Symptom:** A 200-byte text had up to 245 bytes with its labels. A repeated expiry notice had the
present time.

**Cause:** Labels were added without a size check, and the notice had no timestamp.

**Fix:** Labels are abbreviated until the whole text fits. An `[earlier]` expiry notice has its
message's send time. The node stores no expiry time, so a notice without that label keeps the
present time.

**Cost:** The longest texts have terser labels.

**Test:** tests/gateways/test_meshtastic_text_size.py.
