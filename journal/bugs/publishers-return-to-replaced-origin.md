# Commands with both URLs kept returning to a replaced origin

## Found

A model, while testing replication and takeovers.

## Symptom

Each failed for as long as the partition lasted, if the successor answered 200 ms later.

## Cause

Each attempt had a new selector, which waited only 200 ms after the first origin's status.

## Fix

The selector waits for all statuses if the first origin lacks a quorum, or has a lower epoch than an earlier attempt saw.

## Cost

Up to 3 s while the origin lacks a quorum and another URL does not answer.

## Tests

`WaitsForALateSuccessorOfAnOriginThatMayBeReplaced` in src/publish/origin_selector_test.cc.
