# A recovered message evicted a later one

- **Found by:** the fault search (seed 7230606).
- **Symptom:** A wiped radio with a lagging clock filled its ring and restarted. Each message that it then recovered evicted an acknowledged one, and readers got gap notices.
- **Cause:** The ring counted the messages of all disks together, by stamps of different clocks.
- **Fix:** A message leaves the ring when 128 of *one* chain outrank it. With one chain nothing changes, and the result still depends only on the set of messages.
- **Rejected:** raising the new disk's messages, because an old backup looks the same and would evict a whole later ring; and a ring for each chain, which would keep each lost disk's for ever.
- **Cost:** after a wipe or `cellmesh restore`, up to 127 more messages for each chain, until the new one has a whole ring.
- **Tests:** `test_recovered_message_evicts_no_later_one_of_a_lagging_clock`, `test_whole_ring_of_a_new_disk_evicts_the_messages_of_the_lost_one`. One case is [open](open-message-bugs.md).
