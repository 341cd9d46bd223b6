# With a hung cache disk, a proxy does not allow a new replica

## Found

A model, with `hung_cache_disk_blocks_replica_move`.

## Symptom

After a move of the replica, every uncached read gave `EIO`.

## Cause

The thread that updates the allowed upstreams also wrote the list.

## Fix

`BackgroundWriter` now writes the proxy's lists of replicas and repositories, and both records of use. A new list of replicas waits 500 ms at most for
it, so on a working disk it is still durable before its first use.

## Tests

`test_proxy_with_a_hung_disk_follows_a_new_replica` and `BackgroundWriterTest`.

## Cost

One thread per file. A proxy that is killed while its disk hangs starts with the last list that it could write.
