# After a takeover, the `gc` timer expired nothing

## Found

A model, while testing the operator's tools.

## Symptom

The former origin's timer reached a standby, and exited with 0 every day while the disks filled.

## Cause

Every role but the origin's was taken for a replica, for which `--keep` was dropped silently.

## Fix

`--keep` at a standby is an error that says to give both URLs, with which `gc` follows the origin. Without `--keep`, a standby is swept with a
warning, and so is a replica or a directory with it.

## Tests

`test_retention_is_not_ignored_silently` in tests/test_gc_targets.py.
