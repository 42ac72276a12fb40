# The test of a failed `accept` raced with a commit

**Fixed in the test.** Found by CI on a loaded machine.

`test_node_serves_again_after_it_could_not_accept` lowers a node's descriptor limit to 3 until `accept` has failed. A
commit opens the file `commit-count`, so one that fell into that interval failed too. The node then stopped with
`Too many open files`, as it must when it cannot write its disk. Holding the limit for 12 s showed it.

The test now runs at a speed of 0.01 instead of 10, at which no commit is due. Its limits and assertions are unchanged.

Keeping every file of the store open was the other option. A node already limits its connections so that descriptors remain, and
the watermarks are replaced by a rename, which needs a new descriptor anyway.
