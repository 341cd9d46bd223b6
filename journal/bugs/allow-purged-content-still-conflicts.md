# `--allow purged-content` gave a conflict until the origin restarted

## Found

A model, while testing the life cycle of stored data.

## Symptom

The purged file counted as a change since the base revision.

## Cause

The origin cached the roots from before the purge.

## Fix

A session that began after the last purge gets its base root from the revision index.

## Tests

`test_copy_from_before_a_purge_needs_force` in tests/test_purge_overlap.py.
