# A large `--next-revision` locked out the former replicas

## Found

A model found it.

## Symptom

After `--next-revision 20270110`, they refused every epoch. So would a replica that is away during 16,800 crashes of the origin.

## Cause

A replica accepts an increase of 2^24 per offer, so that a thief of the signing key cannot use up the numbers.

## Fix

Each refused offer raises what the replica accepts by 2^24. A thief needs as many requests as before, and the origin's retries get through. An origin that has had
replicas refuses a jump above 2^32, which takes about a minute of retries.

## Rejected

Accepting a limit near the stored manifest's revision: a thief can forge that manifest too.

## Tests

`AcceptsADistantLimitAfterOneOfferPerMaximumIncrease`, `test_former_replica_follows_a_date_as_the_next_revision`.
