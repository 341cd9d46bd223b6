# After an expiry, a store's highest revision lacked a new path

## Found

A model, while testing the connectors.

## Symptom

The origin expired a store's highest revision, and the next export added a path with the tag of its lowest. A job that selected no revision got `EIO`
for that path.

## Cause

The export chose the highest revision before it had dropped the expired ones.

## Fix

[The fix of a store that went back](store-mount-goes-backwards.md) also fixed this. An expired highest revision is replaced by a later one with all
paths, or the export is refused.

## Tests

`test_revision_of_new_mounts_has_a_path_that_is_added_after_an_expiry` in tests/test_export_store.py.
