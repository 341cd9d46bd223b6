# A long key history locked out the nodes that trust a former root key

## Found

A model found it.

## Symptom

After a root rotation and 74 key lists of 0.9 MiB, replicas and mounts with the first `root.pub` adopted nothing, and no command undid that.

## Cause

Verification walks at most 1,024 lists or 64 MiB, and the origin did not check that distance.

## Fix

The origin refuses a list that takes a former root key beyond 7/8 of either bound. A change of the signing keys may use the rest, so that a theft can still be answered.
A further root rotation gives up the keys that have reached the reserve, so the refusal is not permanent. A key that is out of reach already causes no refusal.

## Rejected

A link from each list to the last rotation would remove the bound, but only for upgraded nodes, so the refusal would still be needed. It also changes which lost lists
`EnforceRootRotation` accepts, and 0.5.0 could not read a trust record with gaps.

## Open

A rotation that happens to be the first list in the reserve gives up the oldest key without an earlier refusal. Every commit still reads all key lists.

## Tests

`OriginKeepsAFormerRootKeyInReachUntilTheNextRotation`.
