# A weak reader of a large mesh was not repaired

**Found by** the checker: `millbrook` seed 3 ended with two deliveries missing at `crew27-4`, 342 and 402 s after their sends.

**Cause.** The reader found the difference twice. Both times a later summary's 5-bit hash matched by chance, and erased it. Its one request to the relays
was not captured, and its crew's peer frames destroyed each other.

**Fix.** Summaries have counts, a difference lasts, and a request names the peer that answers. [The design](repair-in-dense-meshes.md) has the costs.
The run then delivered everything, the slowest message in 138 s.

**Wrong guess.** That the reader waited for a summary and then for its report slot. It had heard several.

**Tests.** `tests/protocol/test_dense_repair.py`, and `test_peers_of_a_large_crew_seldom_answer_together`.
