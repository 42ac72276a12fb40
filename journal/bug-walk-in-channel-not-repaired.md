# A channel of only walk-in radios was never repaired

**Found by** an independent tester (a model), the core.

**Symptom.** A reader that missed 60 messages got none of them, no notice, and no later message of that sender.

**Cause.** Such a channel has a 32-bit code, so the request for a part of it exceeds a report slot. It blocked the other
requests, and was never counted as unanswered, which is what moves requests to a window. A renewed request for the
whole topic also went ahead of those for its parts (soak seed 900061).

**Fix.** An oversized request is passed over and asks for a window. The whole topic waits for its parts.

**Tests.** The first two of tests/protocol/test_gaps.py.
