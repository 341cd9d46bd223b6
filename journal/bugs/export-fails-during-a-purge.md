# An export failed if a purge overlapped it

## Found

By the [site history](../fourth-promise-check-workers.md): 3 of 40 exports in one run.

## Symptom

`zenith export` ended with `HTTP status 404: no object ...`, which named no cause. Repeating it worked. The purged file did not have to be among the
exported ones, only in a pack with them. `gc --grace 0` had the same effect on the revision index.

## Cause

An export keeps the manifest of its start. A purge deletes packs at once, and only mounts consult the purge list for the new locations.

## Fix

If every source lacks an object and a newer manifest exists, the export starts again with that one, and keeps what it has fetched. After eight
attempts it fails, and names a purge or `gc` as the probable cause. Following the purge list instead would have written a store whose catalogs name
packs that it lacks.

## Tests

`test_export_continues_after_a_purge_has_deleted_its_pack` in tests/test_export_files.py fails without the fix, in all three formats.
