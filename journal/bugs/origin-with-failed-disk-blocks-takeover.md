# An origin with a full or hung disk kept its standby from taking over

## Found

A model found it.

## Symptom

Every publish failed until the operator stopped the origin.

## Cause

Heartbeats depended only on the quorum.

## Fix

The origin writes its timestamp durably anyway. It sends no heartbeats while the last write has failed, or the current one has lasted for 30 s. A disk that is only down to its
reserve causes no takeover, since `rm` and `gc` work there.

## Tests

`test_standby_takes_over_from_an_origin_with_a_full_disk`.
