# A push to a full disk counts as complete

## Found

A model found it while testing a site's limits.

## Symptom

`zenith sites --wait --pushed` passes after 90 failed writes, and the push is never repeated.

## Cause

A delivered part counted as stored.

## Fix

A push ends with a check that each part is on the disk. Otherwise it has failed, and is repeated, but fetches nothing while the disk refuses what the memory holds.
It is also repeated after another process has removed cache files.

## Tests

`test_push_to_a_full_disk_fails_and_is_repeated` in tests/test_prefetch_presence.py.

## Cost

One lookup in the cache's index per part.
