# One corrupt range erases the good copies in an outage

## Found

A model, with `corrupt_range_erases_good_copy_in_outage`.

## Symptom

One decayed byte on one proxy gave `EIO` for all files of its pack, although a sibling had intact ranges.

## Cause

The worker sent `no-cache` to every proxy, and each dropped the pack's ranges before it had a replacement.

## Fix

Only the Zenith proxy that sent the corrupt bytes gets `no-cache`. It keeps its ranges until the verified pack replaces them.

## Tests

`RouteRetryTest.OnlyTheZenithProxyThatSentCorruptDataIsBypassed` and `test_a_corrupt_range_stays_with_the_intact_ones_until_the_pack_arrives`.

## Cost

Until the pack arrives, each worker receives the corrupt range once and rejects it.
