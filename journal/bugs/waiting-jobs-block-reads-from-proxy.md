# Waiting jobs keep a worker from reading its proxy's cache

## Found

A model, with `waiting_jobs_block_reads_from_proxy`.

## Symptom

In a WAN outage with 300 waiting reads, 48 to 60 of 90 reads of data in the proxy's cache took over 10 s or failed.

## Cause

Transfers that the proxy only held took all 256 slots of the link. Queued ones timed out without having sent a request.

## Fix

A new demand transfer displaces one that has stalled, or for which the proxy has reported no progress for 400 ms. The displaced one closes its
connections, resumes in the next free slot, and keeps its timeout. The older half of the slots is never displaced, since a rotation of all would
starve a server whose first byte is late. While a proxy sends reports, queued demand does not time out before its first request.

## Tests

`LinkSchedulerTest.DemandDisplacesTheNewerHalfOfStalledTransfers`, `RouteTimeoutTest.ADisplacedTransferTimesOutAlthoughOthersHitInTheCache` and
`QueuedDemandIsSentToAResponsiveProxyBeforeItTimesOut`.

## Cost

With over 256 waiting reads, a failure comes later by the time in the queue.
