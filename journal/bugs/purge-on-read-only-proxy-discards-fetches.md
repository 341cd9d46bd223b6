# After a purge, a proxy with a read-only disk discarded its fetches

## Found

A model found it.

## Symptom

A read of 12 MB over 8 Mbit/s had not ended after 90 s, and the proxy had fetched 84 MB.

## Cause

The erasure failed and was repeated every 2 s. Each repetition counted as a new inventory, which restarts the fetches in progress and empties the memory.

## Fix

A repetition touches only the disk.

## Tests

`ProxyCacheTest.ARepeatedErasureKeepsWhatWasFetchedSinceTheFirst`.
