# Z89: Continuous commits starved `gc` and the purge sweeper

## Found

A model found it: `GarbageCollectorTest.NeverRemovesWhatConcurrentCommitsReach` never ended, and commit 4221b85 added pauses to it.

## Symptom

A collection did not finish while commits followed each other without a pause.

## Cause

There were two. `RunSweep` waited for a moment without any `SweepBlocker`, and new blockers never waited. And for each of 256 buckets, the collector
read and verified again every manifest that was retired since its start, so it fell ever further behind.

## Fix

A commit lets a waiting sweep go first, unless its thread already holds a blocker. The end of a sweep admits those commits, so neither side starves.
The collector reads each retired manifest once.

## Failed attempts

With only the lock fixed, the test still had not ended after 13 minutes. A stack trace showed the second cause.

## Cost

While a sweep waits for a long blocker, such as the dry run of a purge, a commit waits up to 10 s.

## Tests

The test above, without its pauses, took 5.7 s. `ObjectLeasesTest.OverlappingBlockersAndSweepsBothMakeProgress` covers the lock.
