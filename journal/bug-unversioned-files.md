# Two stored files had no format version

**Found by:** a developer (a model), by reading.

**Symptom:** A later format of `ADDRESS.inbox-watermark` would have been taken for damage and
overwritten, and `wall-clock-lead` could not change format at all.

**Cause:** Both were added without a version, against the rule in docs/architecture.md.

**Fix:** Both carry `format_version`. The released forms count as format 1, and a later format is
refused and left alone.

**Test:** `tests/live/test_file_versions.py`.
