# A restore of the gateways' node ended an active call in every gateway

- **Found by:** a model tester, by reading, and shown with all four gateways on a live mesh.
- **Symptom:** A radio had made 18 calls before a backup and 17 after it. After `restore --node` of the gateways' node, its active call ended in every
  client. It stayed ended when the node listed it as active again.
- **Cause:** [An earlier fix](bug-gateway-keeps-ended-call.md) took each known call that precedes every listed one for omitted, and so for ended. A
  restored node lists only calls that are older than all that the gateway knows.
- **Fix:** The node must also hold a later write: a later call of the same boot, or a higher version of the cell than the call had. The page now uses
  the same function as the other gateways.
- **Rejected:** Requiring that `omitted_call_count` has risen. A call can overtake its radio's log, so the count that the gateway saw may be too low.
- **Cost:** An omitted call of a lost disk, which was never in the cell, stays in the gateway until it is dismissed.
- **Test:** `test_call_that_a_restored_node_lacks_is_not_taken_for_an_omitted_one`.
