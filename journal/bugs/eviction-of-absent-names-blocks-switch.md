# The eviction of absent names kept the live tree from switching for minutes

## Found

A model, while testing switches under a saturated request queue.

## Symptom

64 unpinned threads on three cores looked up ever new absent names in one directory. The live tree did not switch within 70 s, and the status named no
cause. With 96 threads, `zenith switch` waited for over three minutes.

## Cause

The mount evicted at least 131,072 names under the switch's lock. The kernel locks the directory exclusively for each, so each waited for all lookups in
flight.

## Fix

An eviction starts no further batch of 1,024 names after 2 s. The remaining names stay cached and recorded until the next one. The same switch then took
2 s.

## Tests

`NegativeCacheTest.EvictionEndsAtItsTimeoutAndKeepsTheRemainingRecords`.
