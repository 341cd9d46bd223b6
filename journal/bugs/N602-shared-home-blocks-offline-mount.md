# N602: Workers that share a home directory refuse to mount from intact caches

## Found

A model found it with `shared_home_blocks_offline_mount`, in a review of the fix for Z37.

## Symptom

Once one worker had adopted a revision, the others could not mount in an outage.

## Cause

The record outside the cache was named without the machine, and was applied although the cache had its own.

## Fix

Its name includes the host name. It is checked only until a mount has passed the check, which an empty file in the cache records.

## Failed attempts

None.

## Cost

A machine that is renamed and then loses its cache before a mount has no record.

## Tests

`test_intact_cache_mounts_offline_although_another_worker_has_raised_the_record` fails without the fix. The script passes.
