# A proxy could write a purged pack after it had reported the purge

## Found

By reading the proxy during the [promise check](../fourth-promise-check-workers.md). No run of real processes hit it.

## Symptom

With a slow cache disk, purged content could appear on it for a moment after the report. If the proxy was killed in that moment, and `gc` had already
collected the pack, the content stayed, because a proxy applies each inventory only once.

## Cause

A write checked for a purge before it was queued, and again after it had reached the disk. The purge waited for neither.

## Fix

A write checks when it leaves the queue, and a purge waits for the writes that have passed that check. That also removes a scan of the cache's
index files for each write that a purge had overtaken. A shared lock around the write would have been shorter, but eight writers could have starved the purge.

## Tests

`ProxyCacheTest.APurgeErasesOnlyAfterTheWritesInProgressHaveEnded` fails without the fix.
