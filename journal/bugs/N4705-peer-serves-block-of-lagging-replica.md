# N4705: A worker serves peers a purged block from a lagging replica

## Found

A model, while reviewing the fix of Z63.

## Symptom

A worker that had adopted a purge read an open file from a lagging replica, and then served that block to peers for ten minutes.

## Cause

A worker shared whatever it had fetched since the last purge, and relied on the servers to refuse a purged pack. It used the purge list only to
relocate, and loaded it only after a load had failed or a purge had been adopted while it ran.

## Fix

- Every read of an uncached block consults the purge list first, and fails if its pack is purged. That deletes both conditions. If the list cannot be
  loaded, the read uses the pack that its tree names, and later reads load the list in the background.
- The heuristics neither fetch nor hint a pack until the list shows that it is not purged.
- A worker serves a block to peers only if the list shows that its pack is not purged. That covers the paths that can still download purged content:
  an unavailable list, and a cached block that the cache disk returns late or corrupt.

A cached block needs no purge list, so it stays readable offline. A repository without purges has no list.

## Failed attempts

A prototype changed only the reads. The heuristics and the repeated fetch of a cached block bypass those.

Failing a read without the list, as the prototype did, broke `test_proxy_cache_has_every_object`: a proxy that is cut off from the replicas may
hold a release but not the list. The loss of that one object would also have failed the uncached reads of every site.

One check in the block store, before every fetch, was rejected on paper. The purge list is loaded through the same store, which cannot tell a pack of
one block from a catalog, and a trace that named a catalog of the list would have made that catalog wait for itself.

## Cost

In a repository with a purge, a new mount loads the purge list together with the root catalog; the first version loaded it at the first read, which
cost a serial round trip. It still loads one shard of a long list before each pack. If the list is unreachable, its first reads
wait for one timeout, and it makes no guesses and no uploads. Each offered block
takes 32 more bytes of memory.

## Tests

`test_purged_pack_is_not_fetched_from_a_lagging_replica` and `test_peers_cannot_read_a_purged_block_that_replaces_a_corrupt_cache_entry` in
tests/test_purge_at_sites.py. Both fail with 0.4.0. `test_unavailable_purge_list_fails_no_read_of_the_current_revision` covers the missing list.
