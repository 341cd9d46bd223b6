# `zenith prefetch` succeeds before its data is durable

## Found

A model found it while testing the workers' caches.

## Symptom

The worker loses power right after the command, and all files give `EIO` in the outage that follows.

## Cause

The command waited for the writes, and nothing flushed them.

## Fix

After the check of presence, it has the mount and each proxy flush all segments of their caches.

## Tests

`SyncAllEntriesMakesEveryEntryDurable` in disk_cache_test.cc.

## Cost

The command waits for one `fsync` per segment.
