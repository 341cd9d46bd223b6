# A store's mount could not read a revision that was purged before its export

## Found

A model, in a run of random purges and exports.

## Symptom

A tag moved to a revision that a purge had changed since the last export. A job named it before the mount's next poll. All jobs of that revision and
the live tree then got `EIO`, while `zenith probe` passed. So did a revision that a prune had dropped and a later export added again.

## Cause

A mount resolves every revision of its manifest, exported or not, and keeps that root. The store recorded earlier roots only for its exported revisions.

## Fix

An export compares all revisions of the store's previous manifest with the new one, and keeps each record until that revision expires.

## Tests

`test_mount_reads_a_revision_that_was_purged_while_it_was_not_exported` in tests/test_export_store.py.
