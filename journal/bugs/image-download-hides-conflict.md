# `publish docker://` overwrote what others confirmed during its download

## Found

A model, while testing imports and images.

## Symptom

A hotfix and a tag move were undone, with exit code 0.

## Cause

The command recorded its start revision after the download.

## Fix

`BeginCommand` records it before the registry is asked, in the `CommandState` that all later sessions share.

## Cost

One more round trip.

## Tests

`test_change_during_the_download_is_a_conflict` in tests/test_publish_registry.py.
