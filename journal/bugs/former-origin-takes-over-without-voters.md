# A former origin recovers without voters, and a confirmed publish is lost

## Found

A model found it while testing takeovers.

## Symptom

The successor is down, and the two replicas that confirmed its last publish have lost their disks. The former origin starts without `--standby`, and recovers from the replica that lagged.

## Cause

It yielded only while a replica still heard the successor. Otherwise it ran an ordinary recovery, which assumes that its own disk is current. No demotion was stored.

## Fix

It yields to every later epoch of a standby, whatever the silence, and stores `standby_cause`. Only the standby's rule, a majority of voters, or the operator ends that:
by `--promote`, by removing `--standby`, or by `--force-recovery`. A promoted standby now also tells the replicas its URL.

A further rule was tried for an origin that the operator has replaced without a standby: refuse if a later epoch is established and half of the replicas have lost their
disks. The simulation's check of progress failed with it (seeds 309 of two origins, 6030 of list changes), and that state has three stale nodes, so the rule was dropped.

## Tests

`FormerOriginWaitsForVotersOnAnyDisk` and `FormerOriginStaysAStandbyAfterARestart` in simulation_test.cc, the mutant `former_origin_recovers`, and
`test_former_origin_does_not_recover_without_voters` in tests/test_recovery_evidence.py.

## Cost

A server that has lost its disk or was replaced needs `--promote` if a standby's epoch is the latest and most replicas have restarted since.
