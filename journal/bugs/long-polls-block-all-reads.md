# Idle mounts take all connections of a proxy

## Found

A model, with `long_polls_block_all_reads`.

## Symptom

With as many idle mounts as `--max-connections`, every read gave `EIO`, and the proxy logged nothing.

## Cause

A held long poll never counted as idle, so the server never accepted again. Misses that wait for a dead upstream could fill it in the same way.

## Fix

While a client waits for a connection slot, or no descriptor is free, every server ends the newer half of its waiting requests twice a second, closes
their connections and warns. A long poll gets its normal answer, and a miss without progress gets status 503.

## Tests

`HttpServerTest.EndsLongPollsToAdmitAnotherClient` and `EndsOnlyTheRequestsWithoutProgressToAdmitAnotherClient`.

## Cost

A mount whose long poll was ended learns of a revision at its next poll.

## Still open

A model that reviewed the fix let 450 reads wait for a WAN of 10 Mbit/s behind a proxy with 200 connections. Of another worker's 30 reads of cached files, 10 failed,
and 6 before the fix. Those misses report a rate above 0, so none is ended. Ending them too was not built: a worker counts the progress of only four failed
requests, so the waiting reads, which all succeeded, would then time out. `test_misses_on_a_slow_wan_leave_a_connection_for_hits` is expected to fail.
