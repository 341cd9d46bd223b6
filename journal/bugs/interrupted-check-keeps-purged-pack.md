# A killed `check` left a pack that no purge removed

## Found

A model found it.

## Symptom

After `check --repair-from` was killed, the replica reported a purge and kept the pack in `state/check-staging`.

## Cause

Only the next repair emptied that directory. The command also stored first and looked for a purge afterwards, so a kill in between left the pack in `objects/`.

## Fix

The command creates an empty staging file, looks for a purge, and only then writes and renames the file. A sweep empties the directory before it lists the
objects. So it either removes the file or finds the object. A lock was rejected: a stopped or busy `check` would delay the purge.

## Tests

`test_purge_removes_the_staging_file_of_a_killed_repair_command` and `test_repair_command_that_overlaps_a_purge_stores_nothing`.
