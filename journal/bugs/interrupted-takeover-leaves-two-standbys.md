# An interrupted takeover left two standbys for good

## Found

A model found it.

## Symptom

Two replicas restarted during the takeover. The origin returned and became a standby too, and neither had the voters to take over.

## Cause

The origin yielded to a proposal that one voter held. A running origin also yielded to any standby's proposal that left it no quorum.

## Fix

An origin yields to a mere proposal only while a majority are voters. A running origin recovers again instead of yielding, so the same rule decides.

## Tests

`PublishingResumesAfterAnInterruptedTakeover`, which restarts the replicas after each step of the takeover.
