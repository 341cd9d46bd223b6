# Z121: States that no node can tell from legitimate ones

## Found

A model collected them from the documented limits.

## Symptom

1. After a rollback of its block device, an origin without replicas issues revision numbers again.
2. If every clock is ahead, `gc` expires revisions early.
3. A file that `tar` left out of a pipe is missing from a confirmed release.
4. A purge leaves copies in Squid and in backups.
5. After a rollback of their block devices, a majority of the replicas serve an old manifest while the origin is down.

## Cause

Each decision has only the inputs below.

## Fix

Only the second has one.

1. The device has the same bytes, inodes and times as after a power loss at the moment of the snapshot, and the origin has no node to ask. Skipping
   numbers at every start fails too, because the rollback also undoes the record of the skip. Numbers from the clock would rely on the clock.
2. This entry first argued that clocks that are 20 days ahead read the same as after a pause of 20 days, when those revisions must expire. They
   need not, because a late expiry is safe. [Z59](Z59-slow-clock-expires-revisions.md) counts the origin's run time instead.
3. `tar` reports an unreadable file only in its exit code, and writes a well-formed archive, equal to that of a directory without the file. Only
   the caller sees that code. Publishing the directory, or an archive file after checking the code, avoids the case.
4. Zenith has no access to backups, and HTTP gives a server no way to evict an immutable object from a cache that never asks again.
5. If the others had missed the publish, all have the same bytes as after a joint power loss before it, when the promise of availability
   requires them to serve.

docs/recovery.md has the operator's steps for the first and the fourth.

## Failed attempts

None was built.

## Cost

None.

## Tests

None.
