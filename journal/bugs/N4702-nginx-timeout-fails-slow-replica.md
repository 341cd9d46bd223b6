# N4702: The nginx example fails reads from a slow replica

## Found

A model, while reviewing the fix of Z83.

## Symptom

With replicas that took 10 s for the first byte, reads gave `EIO`.

## Cause

The example's `proxy_read_timeout` of 8 s ended every attempt.

## Fix

A request that bypasses the lock gets nginx's default of 60 s, and a worker with one replica asks it again that way.

Until [a later fix](nginx-lock-fails-reads.md), the first 8 s counted against `--timeout`. The timeout stays, because
without it one stalled replica fails a site's reads although another works.

## Cost

Such a read takes 8 s longer.

## Tests

`test_nginx_waits_for_a_replica_that_is_slower_than_its_read_timeout`.
