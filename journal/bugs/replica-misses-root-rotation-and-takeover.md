# A replica that had missed a takeover and a root rotation never caught up

## Found

A model found it.

## Symptom

With the new key as `--trust`, it reported that its manifest does not match.

## Cause

Only an offer names the new origin, and the replica refused offers while its stored manifest did not verify.

## Fix

If the offered manifest verifies under both `--trust` and the stored root key, the stored manifest is verified under its own key.

## Tests

`ReplicaWhoseHeadPredatesItsTrustedKeyAcceptsOffers`, `test_replica_catches_up_after_a_takeover_and_a_root_rotation`.
