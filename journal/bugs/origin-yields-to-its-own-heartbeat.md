# An origin with `--standby` yielded to its own heartbeat

## Found

A model found it. No release has it.

## Symptom

A replica was paused while the origin and the other two crashed. All returned, and both servers stayed standbys for lack of voters.
Also, an origin that restarted within 1.5 s served no manifest for as long as it could not recover.

## Cause

Any recent heartbeat later than 3 s after the start counted as another process's, but the paused replica had only then handled the last one of the crashed process.
The wait set `is_behind`, which lasts for the whole recovery.

## Fix

The origin yields only if one replica reports recent heartbeats in every attempt for 3 s. It withholds its manifest only while one does.

## Tests

`OriginDoesNotYieldToADelayedHeartbeatOfItsPreviousProcess`, `test_origin_with_standby_option_serves_during_the_recovery_after_a_crash`.
