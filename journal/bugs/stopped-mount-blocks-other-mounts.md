# A stopped mount blocks the others of its cache

## Found

A model, testing the client, with `stopped_mount_blocks_other_mounts`.

## Symptom

Other mounts neither started nor adopted a revision until it continued.

## Cause

They shared the file of the second record, and each took a blocking `flock` on it.

## Fix

A writer locks any free sector of that file, and the highest number counts. See [the records of a mount](../mount-records.md).

## Tests

`test_locks_of_a_stopped_mount_block_no_other`.
