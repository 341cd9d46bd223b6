# `expire` removed the target of a concurrent absolute or variant symlink

## Found

A model, while testing the fix of concurrent symlinks, before its release.

## Symptom

Both commands exited with 0, although `expire` would have spared the entry or refused.

## Cause

The origin resolved an absolute target only within the link's own top directory, and expanded no defaults.

## Fix

It tries every reading, as `expire` does. A variable that selects an entry of a directory conflicts with any removal there.

## Tests

`test_expire_conflicts_with_a_publish_that_needs_its_entry` in tests/test_outdated_decisions.py.
