# A program whose lookups kept failing postponed every switch

## Found

A model, while testing the system's limits.

## Symptom

A program polled a path of an expired revision, and got `EIO` within a second each time. The live tree stayed on an old revision.

## Cause

A switch waits for walks that were restarted. Only the reply for a file or an absent name ended such a walk, so all later calls counted as one walk
until they had used 20 ms of CPU time.

## Fix

The channel reports each error reply to the tracker, whichever code sends it. After an error of a `LOOKUP`, `GETATTR` or `READLINK`, the thread's next
different request ends its restarted walk.

## Other options

Treating an error like a final reply would also make the thread's next request part of a new walk. But the kernel discards the error of a
revalidation, and continues the walk if another thread's lookup of that name succeeds. That walk could then span two revisions, so it keeps its age.

## Tests

`WalkGuardTest.ThreadWhoseLookupsKeepFailingPostponesNoSwitch` and `WalkTrackerTest.ErrorEndsRestartedWalkAtTheNextRequestButKeepsItsAge`.
