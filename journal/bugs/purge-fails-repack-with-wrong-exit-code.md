# A `repack` that overlapped a purge exited with 1

## Found

A model, while testing the life cycle of stored data.

## Symptom

It reported status 404 for a pack.

## Cause

A repack never started over, and only a second attempt looked for a purge.

## Fix

A repack starts over, and a publish that cannot does look for a purge.

## Tests

`test_repack_that_misses_a_purged_pack_is_a_conflict` in tests/test_purge_overlap.py.
