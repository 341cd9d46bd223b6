# A store that had exported a lost key change could never be updated

## Found

A model, in a run with random faults.

## Symptom

A takeover dropped an unconfirmed `replicas change` that a store had exported. Every later export failed with "is a store of another repository", also
after the change was repeated.

## Cause

The export demanded the store's key list among the ancestors of the new one.

## Fix

If it is not among them, the export applies the rule of the mounts, `VerifyNextManifest`. Until a lost revocation is repeated, it fails with that
advice.

## Tests

`test_store_with_the_lost_rotation_is_extended_once_that_is_repeated` in tests/test_lost_key_changes.py.
