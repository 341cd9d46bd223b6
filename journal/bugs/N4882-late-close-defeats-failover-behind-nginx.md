# N4882: Behind nginx, a replica that closes requests late fails reads

## Found

A model, while reviewing the fix of N4701. 0.3.0 has it too.

## Symptom

One of two replicas closed each request for a pack after 3 s. Every worker got `EIO`, and the healthy replica got no request.

## Cause

By the code, nginx answers with 502, and passes its cache lock to another request for the faulty replica.

## Fix

See [a later fix](nginx-lock-fails-reads.md).

## Failed attempts

The version before N4701's fix bypassed the lock after any 502, and failed in the same way.

## Cost

None.

## Tests

`test_reads_behind_nginx_fail_over_from_a_replica_that_closes_late`.
