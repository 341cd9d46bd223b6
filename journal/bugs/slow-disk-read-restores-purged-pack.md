# A slow read wrote a purged pack back into a proxy's cache

## Found

A model found it.

## Symptom

A proxy reported a purge, and then stored and served the pack again.

## Cause

`DiskCache::Get` copies an entry that is near eviction. A read that began before the erasure did so after it, below the proxy's own check.

## Fix

`Get` and `Renew` copy an entry only if, under the write lock, no erasure has begun since their lookup.

## Tests

`DiskCacheTest.AReadThatOverlapsAnErasureDoesNotStoreItsEntryAgain`.
