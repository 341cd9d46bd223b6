# A full cache disk stops the first pilot of a tag

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `full_cache_disk_stops_new_pilots`.

## Symptom

A pilot whose tag or URLs were new to the cache failed with `No space left on device`.

## Cause

A mount's first manifest had to reach the cache, and each mount ID needs new files.

## Fix

The second record suffices if another mount has recorded the same key list.

## Tests

`test_new_kind_of_pilot_starts_although_the_cache_disk_is_full`.
