# A stopped mount delays the others, and fails their probes

## Found

A model, testing the client, with `stopped_mount_fails_other_probes`.

## Symptom

Another mount adopted after 10 s, and reported that `trust/lock` is locked.

## Cause

The record in the cache had one lock.

## Fix

After 250 ms a writer takes any other free slot, with files of its own. Readers, also those of earlier versions, take the newest of all files.

## Tests

`test_locks_of_a_stopped_mount_block_no_other`.
