# The purge of a store with `--prune` made its mounts unreadable

## Found

A model, while testing the connectors.

## Symptom

After `zenith purge` and `export --prune`, every job on a running mount got `EIO` for the other files of the purged pack, while `zenith probe` passed.
After a reload, no job started.

## Cause

A purge gives a revision another root, but a mount keeps the root with which it has first shown that number. The prune deleted that tree's catalogs
and packs, and a store's mount relocated nothing. Without a prune, a path that was added later was missing from that tree too.

## Fix

A store records the earlier roots of its revisions in the file `earlier-roots`. Each export includes their catalogs for all its paths, with the
redacted copy in place of a withdrawn catalog, and the purge list. It includes no further pack. A mount relocates the extents whose pack the store
lacks, as other mounts do.

The record is not in the index, whose format the mounts of 0.5.0 could then not read. Those mounts relocate nothing, so they still need a reload into
this version.

## Other options

Giving new jobs the new root would leave running jobs and the live tree broken. Exporting every catalog that a purge has replaced would need no
record, but would copy those of all retained revisions.

## Tests

`test_mount_keeps_reading_its_revision_after_purges_and_prunes` in tests/test_export_store.py, which also searches the segments for the purged bytes.
