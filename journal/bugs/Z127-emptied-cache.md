# Z127: An emptied cache defeats `zenith prefetch`

## Found

A model, by emptying the cache directory of a running mount.

## Symptom

No space was freed, and `zenith prefetch` exited with 0 without storing anything. A proxy has the same cache.

## Cause

The cache kept its deleted segments open, and its index still listed their entries. It also wrote on without its lock file.

## Fix

- `DiskCacheChecker` compares the segments with a listing every 5 s, and on each status request. Removed, moved, replaced and truncated ones are dropped.
- A new segment needs the lock, which is taken again if its file is gone.
- `zenith prefetch` waits for such a check of every cache before and after its work, and fails if anything was removed in between.
- It also makes the mount store the path's catalogs and its revision records. The kernel and the daemon have those in memory, so no read
  would write them again, and the blocks would be unreachable for a new mount in an outage.

## Failed attempts

The first fix let a mount go on using a renamed `--cache` directory, which it keeps open, and dropped the test of that case. `zenith prefetch`
then exited with 0 while a new mount found nothing. Now each access compares the open directory's device and inode with the path's, and opens
the path again by the rules of a new mount. Failing the prefetch instead would have left the mount filling a directory that nobody reads.

Rejected: writing the records again as soon as they are missing, which races with the operator's `rm -r`; and a control command that names
catalogs by hash, with which any user could cause failed fetches, and so an unhealthy mount.

## Cost

One thread, and one listing every 5 s. Deleted data no longer serves an outage.

## Tests

`tests/test_emptied_cache.py`, `DropsOnlyTheSegmentsWhoseFilesAreIncomplete` and `WritesToAnEmptiedDirectoryOnlyWithANewLock`.
