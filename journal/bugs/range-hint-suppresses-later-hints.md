# A hint of ranges suppressed the later hints of its pack

## Found

By reviewing e6e365af, which made live traces and dense jobs hint [whole packs](../partial-packs.md) again. No release had it.

## Symptom

At a cold site, a job whose trace named a part of a pack waited for the WAN on that pack's other blocks, although a live trace or its own pattern predicted them. The cost was not timed.

## Cause

A worker hints each whole pack once, and counted the trace's hint of ranges as that one time.

## Fix

The worker remembers which packs it has hinted in ranges, and continues those in ranges.

## Test

`PrefetchExecutorTest.AHintOfRangesDoesNotSuppressHintsOfOtherBlocksOfItsPack`.
