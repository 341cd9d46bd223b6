# An origin on the directory of a mirror of 0.3.0 reuses a revision number

## Found

A model found it while testing upgrades.

## Symptom

The mirror's directory is moved into the place of a lost origin, which accepts publishes without `--next-revision`.

## Cause

A directory without a marker counted as an origin's, but only 0.4.0 marked mirrors.

## Fix

Without a recorded role, only a directory with `state/index`, or an unused result of `zenith init`, is an origin's. The role is stored before the origin creates its index.

## Tests

`UnmarkedDirectoryWithoutAnIndexStaysAMirror` in record_file_test.cc, and `test_origin_on_the_moved_directory_of_an_old_mirror_needs_the_next_revision` in tests/test_recovery_evidence.py.
