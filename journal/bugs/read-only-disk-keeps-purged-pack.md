# A proxy reported a purge that its read-only disk had refused

## Found

A model found it.

## Symptom

On a full, read-only cache disk, the proxy reported the purge and kept the pack in a segment file.

## Cause

An eviction drops a segment from the index even if its files cannot be removed, and the erasure visited only the index.

## Fix

The erasure lists the directory, removes every segment that the index lacks or that was replaced, and fails if one remains. It also flushes the directory, so
that no evicted segment returns after a power loss.

## Tests

`DiskCacheTest.EraseFailsUntilTheFilesOfAnEvictedSegmentAreRemoved`.
