# A replica crashed if it was stopped during a cancelled sync

## Found

By reading the code that cancels a sync when the origin changes. No release had it.

## Symptom

A replica that got `SIGTERM` just as it learned of a new origin could end with `SIGSEGV`.

## Cause

The cancelled sync destroyed its fetcher while the callback of the server's stop token was still registered. The two callbacks could also run `Fetcher::Stop` at once, which changed its transfers without a lock.

## Fix

The fetcher is destroyed after both callbacks, and a mutex serializes `Fetcher::Stop`.

## Test

`SynchronizerTest.ServerMayStopAtAnyTimeOfACancelledSync` and `FetcherTest.ConcurrentStopsEachWaitForTheCallbacks`.
