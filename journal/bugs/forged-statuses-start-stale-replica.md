# Forged statuses made a starting replica serve an old manifest

## Found

A model, among the documented limits. It was reproduced on the real programs before the fix.

## Symptom

A replica missed a confirmed publish and restarted. Old statuses of its siblings, or of the origin, with new checksums let it serve at once.

## Cause

Only the origin verified the signatures of statuses, and its own status had none.

## Fix

The origin signs its status with the signing key. While it requires signatures, its offers list its replica keys, and a replica stores them. Such a replica then ignores each status that
neither those keys, its own, nor a signing key of its manifest has signed. An origin of 0.5.0, or one with `--allow-unverified-replicas`, lists none, which ends the requirement.

Open: a mirror, and a replica that has lost its record, have no such list.

## Tests

`test_starting_replica_serves_no_old_manifest_after_forged_statuses` in tests/test_replica_signatures.py.

## Cost

One signature for each status of the origin. A replica that has missed a rotation of the signing key accepts the origin's status only once it has synced.
