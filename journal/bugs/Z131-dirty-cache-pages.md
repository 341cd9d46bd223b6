# Z131: Dirty cache pages get the mount daemon killed

## Found

A model, when `test_jobs_that_read_more_than_the_limit` failed once on a loaded machine. Twenty isolated runs passed.

## Symptom

The kernel killed the daemon at a cgroup v1 limit of 128 MiB, with 85 MB dirty and none in writeback.

## Cause

`CacheWriter` changes to buffered writes when the disk lags, and assumed that the kernel bounds them. Version 1 of cgroups does not throttle
a writer by its cgroup's dirty pages.

## Fix

`DiskCache` counts each segment's buffered bytes. Beyond an eighth of the memory limit, a write flushes the oldest dirty segments. This also
covers the proxy, and the copies that renew an entry.

## Failed attempts

None was built. Rejected:

- Only direct writes. Some file systems lack them, and jobs read new blocks back.
- `sync_file_range`. It bypasses the `File` interface, so no test could observe it.
- Flushing all segments at once. On a large machine that stalls the writer for gigabytes.

## Cost

Under a low limit, a slow disk fills the write backlog sooner, and a dropped block is fetched again later. Throughput was not measured.

## Tests

`DiskCacheTest.BoundsTheBytesThatAreNotOnTheDisk` and `test_buffered_cache_writes_leave_most_of_the_limit_reclaimable`.
