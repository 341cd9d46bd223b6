# A replica that had missed a replacement of the replica key served no manifest

## Found

A model, in the review of the signed statuses, before their release.

## Symptom

A confirming replica was down while the key was replaced. After its start it waited for good, although the origin and its siblings answered. In 0.5.0 it served, as no voter.

## Cause

It learned the origin's replica keys only from epoch offers, and the origin sends none to a replica whose status it rejects. So it ignored its siblings' statuses.

## Fix

The origin's status lists its replica keys, and a replica accepts those if that status is signed. The error names the remedy.

Open: while the origin is down, such a replica cannot tell its siblings from a forger. Accepting them would bring back [the old manifest](forged-statuses-start-stale-replica.md).

## Tests

`test_replica_that_has_missed_a_replacement_of_the_key_serves_but_does_not_vote` in tests/test_replica_signatures.py.

Expected to fail: `test_replica_that_has_missed_a_replacement_of_the_key_serves_without_the_origin` in tests/known_bugs/test_trust_bugs.py.
