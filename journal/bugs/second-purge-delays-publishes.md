# During a second purge, each publish waited for seconds

## Found

A model found it.

## Symptom

One-file publishes took 6 to 8 s instead of 0.3 s.

## Cause

Every commit and upload let a waiting sweep go first, for up to 10 s, although the purge blocked that sweep. Completing the earlier purge's sweep first had hidden the
usual case, but not the sweeps of `gc`, or those beside a dry run.

## Fix

A purge's blocker is marked as lasting, and nothing yields to a sweep while one exists.

## Tests

`NoBlockerYieldsToASweepThatALastingOneBlocks`.
