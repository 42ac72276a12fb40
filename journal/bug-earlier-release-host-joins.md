# A host of an earlier release joined a live mesh

**Found by:** an independent tester (a model), review of fixes.

**Symptom:** Its nodes were listed as running, but their messages never arrived.

**Cause:** The launcher compared only the package's version number, which these releases share.

**Fix:** It also compares the digest of the source, as `cellmesh run` does.

**Cost:** Every machine needs the same source, even if the difference is harmless.

**Test:** `tests/live/test_reconnection.py`, `test_host_with_other_code_of_the_same_version_is_refused`.
