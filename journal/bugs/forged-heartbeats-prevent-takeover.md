# Forged heartbeats kept a standby from taking over

## Found

A model, among the documented limits. It was reproduced on the real programs before the fix.

## Symptom

The origin was dead, and requests with its public epoch ID kept the replicas from reporting its loss.

## Cause

A heartbeat was an unsigned query parameter.

## Fix

Each origin process generates a key, names it in its signed epoch offers, and signs the epoch ID and a rising sequence number with it. A replica whose latest offer names a key
ignores every other heartbeat. It needs no record of that: only voters count for a takeover, and an offer precedes each admission. An origin of 0.5.0 names no key.

The signing key itself was rejected for this, because replicas that lag behind its rotation would take a working origin for lost.

## Tests

`test_standby_takes_over_despite_forged_heartbeats` in tests/test_standby.py, and `IgnoresUnsignedAndReplayedHeartbeatsOnceAnOfferNamesAKey`. The simulation's heartbeats have keys and sequence numbers.

## Cost

One signature and one verification for each of the origin's status requests.
