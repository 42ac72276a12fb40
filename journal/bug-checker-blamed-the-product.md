# The checker reported two losses that were none

Found by a model that traced the fault search's wrong answers.

**A message that nobody can decrypt counted as held** (seed 8001999). A walk-in stopped before any node had its identity, so the gap notice for its
direct message was right. The history had no identities. It now has `owner_identified`, and a notice is avoidable only if a connected node has the
identity too. A prototype inferred that from acknowledgements, which would also have excused a notice when the identity had arrived without one.
Test: `test_direct_message_of_a_walk_in_is_readable_only_with_its_identity`.

**A slow message counted as lost** (seeds 8301997 and 8401596). It had been overtaken across a lost disk, and the run ended 120 s or more into a
connection to its holder. That is now `undelivered_predecessor`, until it [stalls](stall-or-delay.md).
Test: `test_message_that_an_unrelated_one_overtook_is_lost_only_once_it_stalls`.

**A second model's review** found that both corrections had at first let too much pass:

- Nothing blamed the acknowledgement of a direct message whose identity had not left. That is now `ack_without_second_holder`.
- A message that only its reader held was not even undelivered, and a later revocation of the sender excused a stall.
- Directed tests that assert an empty `violations` no longer saw an overtaken message. It is listed there again, although the verdict is "missed".
