# A replica votes without a pack below a repaired catalog

## Found

A model found it while testing the servers' limits.

## Symptom

A stopped replica loses a release's catalogs and pack, and starts before its sources. It repairs the catalogs, reports no damage, and confirms publishes without the pack.

## Cause

Only the scrubber's own retry checked below a repaired catalog. Catching up, a reader, a commit and `zenith check` repair too.

## Fix

The scrubber keeps the objects that its last check could not read. Once one has lost its mark, by whatever repair, it checks the head again before it answers
`RepairReachable`, which precedes serving and every adoption. The simulation has no catalogs, so the test is a cluster test.

## Tests

`test_replica_checks_what_a_repaired_catalog_reaches_before_it_votes` in tests/test_recovery_evidence.py.

## Cost

After such a repair, the next adoption waits for a check of the whole tree.
