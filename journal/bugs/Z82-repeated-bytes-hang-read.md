# Z82: A stalled body or a truncated cached copy hangs a read

## Found

A model found it with `stalled_body_hangs_read` and `truncated_cache_copy_is_never_replaced` (sites).

## Symptom

A read never ended, although no source could deliver the object, or a refetch would have.

## Cause

Each new request received the object's first bytes again, which counted as progress while it was in flight. A truncated body never led to a
bypass of the cache.

## Fix

After four requests have failed despite progress, only bytes beyond theirs count, and no progress report. If a body from another cache than
Zenith's ends or stalls twice after the same byte, the next request bypasses that cache.

## Failed attempts

Bypassing at the first truncation was rejected: a failing replica would defeat the collapsing of every waiting worker.

## Cost

After four failures, a download that needs longer than the timeout to pass their position fails. A proxy that sends only progress reports
still holds each request for 27 minutes (N219).

## Tests

Three tests of `RouteTimeoutTest`: `SourcesThatAlwaysStallAfterTheSameBytesCannotPostponeTheTimeout`,
`NewBytesPostponeTheTimeoutAfterAnyNumberOfFailures` and `ACopyThatEndsTwiceAfterTheSameByteIsBypassed`. Both scripts pass.
