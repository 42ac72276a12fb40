# A copy of a running node booted without confirmed messages

**Found by:** an independent tester (a model), backups.

**Symptom:** Of 30 slow `tar` archives of a running node, 7 were corrupt and 2 booted without a
message that was confirmed before the copy. The manual gave no backup procedure.

**Cause:** A checkpoint during the copy pairs the database with a log of another generation. Each
row's checksum still matches.

**Fix:** Each commit stores the sum of all row checksums, which a mix of commits does not match, and
`commit-count` reveals a state from before the copy. Such a copy is set aside. docs/live-mesh.md has
a procedure for a node and for the mesh, which stops them first.

**Options and cost:** A slow copy of a running node is still no backup: 5 of 10 were set aside, and
the other 5 were whole. More are set aside than before, because a `commit-count` that is copied
after a later commit looks like a damaged log. No format that is updated in place survives such a
copy. An append-only second copy of the data would, but it is a second storage engine, and was not
built.

**Test:** `tests/storage/test_damaged_copies.py`,
`test_copy_of_a_running_node_is_whole_or_set_aside`; `tests/live/test_backup.py`.

**Open:** `test_slow_copy_of_a_running_node_is_a_backup` is an expected failure. Of 2,000 copies
with `cp -r`, at 10 commits a second, 2 were set aside.
