# Z99: The cache stays at a multiple of `--cache-size`

## Found

A model found it.

## Symptom

After three mounts that jobs had kept in use, a cache of 32 MiB stayed 58 MiB above its limit.

## Cause

A mount that finds `data-0` locked fills `data-1`. Later mounts read that directory, and never evicted from it.

## Fix

The directories that no process has locked count towards the limit. Each new byte evicts two of theirs until the cache fits. A read copies
an entry into the mount's own directory. That now applies only to mounts of released versions, since the others [share one directory](../shared-cache.md).

## Failed attempts

Deleting or merging those directories at the start was rejected. A mount in an outage needs their entries, and so does a second mount of the
same cache that starts a moment later.

## Cost

The cache shrinks only while the mount fetches. What another mount wrote after this one started is evicted only after a reload or a new
mount.

## Tests

`WorkerCacheTest.NewEntriesEvictThoseOfEndedProcessesOnly`. The script passes.

`test_cache_returns_to_its_limit_once_the_previous_mount_has_ended`
is in tests/test_shared_cache.py.
