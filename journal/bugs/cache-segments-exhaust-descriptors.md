# The cache's segments use up the descriptors

## Found

A model, with the script `cache_segments_exhaust_descriptors`.

## Symptom

Under `ulimit -n 256`, a mount stopped writing to its cache at 227 segments.

## Cause

Each segment keeps a descriptor, and nothing related their number to the limit.

## Fix

A mount raises its soft limit. Segments are made so large, up to 3 GiB, that a full cache takes about a quarter of the limit. Beyond three quarters,
as with a cache from a process with a higher limit, the oldest are evicted. Closing idle segments was not tried: the detection of removed files,
`sendfile` and the erasure of purged entries all rely on the open file.

## Tests

`FillsItsCapacityWithFewSegments`, `EvictsTheSegmentsBeyondTheLimitOfTheirCount`.
