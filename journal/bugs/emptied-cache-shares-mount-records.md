# Two mounts share their records after the cache is emptied

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `emptied_cache_shares_mount_records`.

## Symptom

A pilot started on a running mount's revision, which its own mirror lacked.

## Cause

The running mount never wrote its claim again.

## Fix

Before each write, a mount checks its claim, and selects its directory again if that is gone.

## Tests

`test_mounts_keep_separate_records_after_the_cache_is_emptied`.
