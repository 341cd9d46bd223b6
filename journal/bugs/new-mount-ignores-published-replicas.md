# A pilot with a new tag ignores the published replicas

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `new_mount_ignores_published_replicas`.

## Symptom

After its configured replica had been retired, it failed, or ran an old revision.

## Cause

The list had moved to each mount's own directory.

## Fix

All mounts of a repository share it again, and use it from their first request.

## Tests

`test_first_pilot_of_a_tag_uses_the_published_replicas_that_the_cache_has`.
