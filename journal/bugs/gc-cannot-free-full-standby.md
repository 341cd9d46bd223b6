# `gc` could not free a standby's full disk

## Found

A model found it.

## Symptom

The command exited with code 0, and the standby stayed at its revision.

## Cause

Only a replica deleted the revisions that a manifest, which it has no space to adopt, has expired.

## Fix

Both use `FullDiskCollector`.

## Tests

`test_gc_lets_a_full_standby_follow_again`.
