# One new file in a large directory delayed the switch by minutes

## Found

A model, while testing the system's limits.

## Symptom

Programs had looked up 100,000 of a directory's 600,000 files. After a publish of one more, the switch took 168 s of CPU time.

## Cause

The plan looked up every known name in the new revision, in the order of the kernel's lookups. The decoded shards exceeded the catalog cache, so most
names decoded one again.

## Fix

The plan sorts the names, and skips each that lies in a shard of both revisions. It thus loads only the changed shards, once each.

## Tests

`RevisionSwitchTest.SwitchLoadsOnlyTheShardsThatChanged`.
