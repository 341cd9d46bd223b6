# An outage during a takeover leaves two standbys

## Found

A model found it while testing takeovers.

## Symptom

All servers go down after a replica has stored the standby's proposal. After their restart, the origin yields, and nobody admits the voters that a standby needs.

## Cause

The origin took the proposal for a successor.

## Fix

An origin with an intact directory ignores a proposal if its holders have all restarted, no replica shows that it was established or has one of its revisions, and none has lost its disk.
Letting the standby resume was rejected: it may lack a publish that the origin confirmed just before the proposal.

## Tests

`OriginRecoversAfterAnOutageDuringATakeover` in simulation_test.cc.
