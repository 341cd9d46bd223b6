# Replicas that restarted before their first admission confirmed nothing

## Found

A model found it.

## Symptom

Publishes exited with code 3 until the origin's restart. With emptied replicas, the window is their whole first sync.

## Cause

The origin trusts the epochs of the processes that took part in its recovery, and only an admitted replica had a witness that carries this trust over a restart.

## Fix

The witness of a replica that is not admitted names the earliest process since which its record has lost no epoch. The status reports that as `first_instance`, and the origin treats
it like that process. A reboot or another record ends it. 0.5.0 does not take that form for a witness.

## Tests

`NewReplicasConfirmAfterRestartsAtAnyTime`, `FirstInstanceSurvivesOnlyWithTheLatestEpoch`, `test_new_replica_confirms_after_a_restart_before_its_first_admission`.
