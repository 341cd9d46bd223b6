# `publish docker://` published a secret that was purged during its download

## Found

A model, while testing imports and images.

## Symptom

The secret was readable again, with exit code 0.

## Cause

The command recorded its start revision after the download.

## Fix

`BeginCommand` records it before the registry is asked, in the `CommandState` that all later sessions share.

## Cost

One more round trip.

## Tests

`test_change_during_the_download_is_a_conflict` in tests/test_publish_registry.py.
