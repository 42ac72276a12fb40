# The checker reported two losses that were none

Found by a model that traced the fault search's wrong answers.

**A message that nobody can decrypt counted as held** (seed 8001999). A walk-in stopped before any node had its identity, so the gap notice for its
direct message was right. The history had no identities. It now has `owner_identified`, and a notice is avoidable only if a connected node has the
identity too. A prototype inferred that from acknowledgements, which would also have excused a notice when the identity had arrived without one.
Test: `test_direct_message_of_a_walk_in_is_readable_only_with_its_identity`.

**A slow message counted as lost** (seeds 8301997 and 8401596). It had been overtaken across a lost disk, and the run ended 120 s or more into a
connection to its holder. That is now `undelivered_message`, until it [stalls](stall-or-delay.md).
Test: `test_message_that_an_unrelated_one_overtook_is_lost_only_once_it_stalls`.

**Cost.** A directed test that ends within 20 connected minutes no longer sees such a message in `violations`. It must read the inbox, or
`undelivered_messages`.
