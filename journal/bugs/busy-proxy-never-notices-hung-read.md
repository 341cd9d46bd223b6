# A busy proxy never notices a hung read of its disk

## Found

A model, with `busy_proxy_never_notices_hung_read`.

## Symptom

A worker's read waited for as long as other workers read from the proxy's page cache: 51 s in the script.

## Cause

All loads shared one progress time. Conversely, on an idle proxy one hung read stopped all later loads, also of data that a WAN outage left nowhere
else.

## Fix

A load is given up, with a warning, after 4.8 s of its own, or after 1.2 s in which no load has ended. New loads are skipped only while every thread
hangs. The queue's time does not count against a load while others end, or a slow disk after a restart would fetch its whole working set again.

## Tests

`MissCollapserDiskTest.FetchesAnObjectWhoseReadHangsWhileOtherReadsSucceed` and `OneHungReadDoesNotStopLaterReadsOfTheDisk`.

## Cost

If the whole disk hangs, one load per thread waits 1.2 s, where only the first ones did.
