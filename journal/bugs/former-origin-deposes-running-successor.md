# A former origin deposes its running successor

## Found

A model found it while testing takeovers.

## Symptom

One replica is cut off from the healthy successor, and answers first. The returning former origin takes over.

## Cause

The decision used the silence that a single response reported.

## Fix

See [former-origin-takes-over-without-voters.md](former-origin-takes-over-without-voters.md). A promoted server still yields if any voter hears the successor.

## Tests

`FormerOriginYieldsAlthoughOneReplicaHasLostTheSuccessor` in simulation_test.cc.
