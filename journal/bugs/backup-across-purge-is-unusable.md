# A backup that overlapped a purge lost confirmed releases

## Found

A model, while testing the operator's tools.

## Symptom

A backup in the documented order lacked a pack of its manifest. The only usable manifest in `state/retired/` was from before the purged file's
release.

## Cause

A purge deletes packs at once, and the manual named only `gc`. The backup had the replacing packs, but no manifest that named them.

## Fix

Before a purge deletes a pack, the server adds its current manifest to `state/retired/`, so the documented fallback finds it.

That cannot save a copy that passed a new pack's directory before the purge, and reached the old pack's after it: it has neither. Keeping the old pack
would defeat the purge. So the manual's procedure now detects a purge by the manifest's `purge-revision`, and repeats the copy.

## Cost

One small synced file per purge and server.

## Tests

tests/test_backup_across_purge.py.
