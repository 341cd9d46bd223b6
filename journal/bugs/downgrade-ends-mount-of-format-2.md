# A reload back to 0.3.0 ended a mount of format version 2 or of a store

## Found

A model, while testing upgrades.

## Symptom

The reload passed its trial, no daemon could start, and the jobs got `ENOTCONN`.

## Cause

The installed program runs the trial, and those of 0.3.0 and older check neither the manifest, the URL nor the cache.

## Fix

The running supervisor makes those checks for such a program, and refuses the reload. The cases came from a reload to each of 0.2.0 to 0.5.0 in eight
states: plain, an outage, an outage with a tag, format version 2, the same in an outage after an upgrade, a store, a shared cache and [a read-only
one](N4453-downgrade-with-read-only-cache-ends-mount.md). The trials of 0.4.0 and 0.5.0 were right in all.

## Tests

`test_downgrade_that_would_end_the_mount_is_refused` in tests/test_mount_reload.py.
