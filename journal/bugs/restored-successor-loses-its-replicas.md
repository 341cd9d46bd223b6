# A successor that recovered its disk made the replicas forget its URL

## Found

A model found it.

## Symptom

It reported no problem, and every publish exited with code 3.

## Cause

Only a server whose record showed a past as a standby named its URL in offers. The script had passed since an emptied server yields and then takes over as a standby,
but `--force-recovery` skips that.

## Fix

An origin also names its URL if any replica in its recovery follows one.

## Tests

`ReplicasFollowASuccessorAfterItsForcedRecovery`, `test_replicas_follow_a_successor_that_is_forced_on_an_empty_disk`.
