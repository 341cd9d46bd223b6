# `expire` took a `chmod` for a replacement

## Found

A model, while testing the life cycle of stored data.

## Symptom

After the two oldest of four images were made read-only, `expire --keep-last 2` removed the two newest.

## Cause

The comparison of two revisions counted modes, attributes and hard links as content.

## Fix

Unless an operation replaces that very path, only other names, types, content hashes or symlink targets renew an entry. That also covers a new publish of the parent.

## Tests

`test_change_of_metadata_does_not_renew_an_entry` in tests/test_expire.py.
