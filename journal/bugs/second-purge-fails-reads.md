# A second purge of one pack failed reads until the mount's next poll

## Found

A model, in a run of random purges and exports.

## Symptom

A mount of a store or a static web server showed a revision from before two purges, and had adopted only the first. Other files of that pack gave `EIO`.

## Cause

The first purge list led to a replacement pack, which the second purge had deleted. Only a failed load of the original block refreshed the manifest.

## Fix

A failed load of the replacement refreshes it too.

## Tests

`test_mount_reads_a_file_whose_replacement_pack_was_purged_since_its_last_poll` in tests/test_export_store.py.
