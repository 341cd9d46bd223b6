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
