# N4453: A reload back to 0.3.0 ends a mount whose cache is read-only

## Found

A model found it in a review of the fix for Z85.

## Symptom

The reload passed its trial. Each new daemon then exited with "Read-only file system", and the mount ended.

## Cause

The installed program runs the trial. That of 0.3.0 does not open the cache for writing, although its daemon must.

## Fix

The running supervisor [checks the cache on behalf of such a program](downgrade-ends-mount-of-format-2.md), and refuses the reload.

## Tests

`test_downgrade_that_would_end_the_mount_is_refused` in tests/test_mount_reload.py.
