# An origin that 0.4.0 has recovered on a mirror's directory accepts no publish after its upgrade

## Found

A model found it while testing upgrades.

## Symptom

It waits for signed statuses, as on an empty directory.

## Cause

An origin of 0.4.0 deleted `state/follower`, but not `state/mirror`.

## Fix

`state/mirror` counts only beside `state/follower`.

## Tests

`MigratesTheFilesOfAReleasedOrigin` in record_file_test.cc.
