# `--force-recovery` drops publishes that every replica holds

## Found

A model found it while testing the operator's procedures.

## Symptom

The procedure for a lost signing key runs on a snapshot, without `replica.pub`. The origin recovers the snapshot's revision, and supersedes three confirmed ones.

## Cause

A status with a rejected signature or name was an error like no answer, which a forced recovery ignores.

## Fix

A recovery keeps the URLs whose reply it rejected, for its signature, name, checksum or format, or which refused the request, until each gives an accepted one. Without an
overlap, it is not forced past them, even if they stop answering. At first any web server at the URL of a removed replica blocked it too; there, only a status counts now. The procedure names `--replica-key`.

## Tests

`ForcedRecoveryWaitsForAReplicaWhoseStatusItRejects` in simulation_test.cc, and `test_forced_recovery_waits_for_a_replica_whose_status_it_rejects` in tests/test_recovery_evidence.py.

## Cost

Whoever answers wrongly at a replica's URL blocks a forced recovery, until the operator stops that and restarts the origin.
