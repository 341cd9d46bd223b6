# A full disk stops a pilot with new URLs

## Found

A model, testing [the records of mounts](../mount-records.md) before their release, with `full_disk_stops_pilot_with_new_urls`.

## Symptom

If the state directory was on the full cache disk, the pilot failed, although its revision was already recorded.

## Cause

Both records of a new mount ID need new blocks.

## Fix

An earlier second record of the mount point suffices if it has that number.

## Tests

`test_new_kind_of_pilot_starts_although_the_cache_disk_is_full`.
