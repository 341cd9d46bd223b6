# A publish that overlapped `purge --quick` committed the secret

## Found

A model, while testing servers at their limits.

## Symptom

A start pack of the head held a copy of the purged block.

## Cause

Only merges were refused after a purge, and a quick purge has no fingerprints to check uploads with.

## Fix

The origin refuses all content of a session that began before a quick purge. Comparing block hashes would miss a source that holds the secret itself.

## Cost

Unrelated publishes that overlap a quick purge must be repeated.

## Tests

`test_publish_that_overlaps_a_quick_purge_is_a_conflict` in tests/test_purge_overlap.py.
