# `zenith prefetch` evicts a part of the release and succeeds, or refuses data that fits

## Found

A model found it while testing the workers' caches.

## Symptom

A full cache holds a part of the release. The command's writes evict that part, and it exits with 0. While the mount renewed used files, it said instead that 20 MiB do not fit
32 MiB, in 12 of 20 runs of a test on a saturated machine.

## Cause

It inferred the presence of the data from the counter of evicted bytes.

## Fix

It asks the mount (`count_absent_blocks`) and each proxy (`POST /absent-objects`) for every block or object. If some are absent, the caches renew what is in their older half,
and it warms again, up to five times. Renewing first would rewrite half of a release in every prefetch. Only a cache of 0.5.0 is still judged by its counter.

## Tests

`test_prefetch_stores_again_what_its_own_writes_have_evicted` in tests/test_prefetch_presence.py.

## Cost

One more walk of the catalogs, one control request per 28 blocks, and one request per 256 objects at a proxy. Nothing changes for other reads.
