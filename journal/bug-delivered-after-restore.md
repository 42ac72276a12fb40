# The page kept "Delivered" after a restore had erased the message

**Found by:** an independent tester (a model), clients.

**Symptom:** After a restore of the whole data directory, a message that the restored recipient
lacked kept its label.

**Cause:** The gateway and the page compared only unfinished messages with the node's list.

**Fix:** A delivered message that the node no longer lists is labelled "Was delivered, but a restore
may have erased it".

**Options and cost:** "Lost" would be wrong if only the sender was wiped or restored, which the page
cannot tell apart. After a reconnection, a message older than the node's newest 1,000 gets the same
label.

**Test:** `test_delivered_message_that_the_node_lacks_is_marked` in
`tests/gateways/test_web_messages.py`.
