# `expire` dated an entry by a rollback that `gc` had expired

## Found

A model, while testing the life cycle of stored data.

## Symptom

With a tag before it, an expired rollback made the oldest release the newest, and `--keep-last 1` removed the two newer ones.

## Cause

The search compared the trees on both sides of expired revisions, and took an entry that appeared between them for a new one.

## Fix

The search for an entry's revision ends at the first expired revision, and leaves the lower bound unknown. [The decision](../expiry-ages.md) has the alternatives.

## Cost

Releases that are tagged and older than `gc --keep` need `--sort-by name` or `mtime`, as untagged ones did before.

## Tests

`test_change_in_an_expired_revision_is_not_guessed` and `test_numbers_that_a_recovery_has_skipped_hide_no_change` in tests/test_expire.py.
