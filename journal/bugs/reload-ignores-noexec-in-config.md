# A reload ignored `noexec` in the configuration file

## Found

A model found it while testing reloads.

## Symptom

`zenith reload` succeeded, and new jobs could still execute programs. `nosymfollow` was ignored too.

## Cause

Only `--set` changed the mount's flags.

## Fix

The handover has one more field, the configured flags, which older versions ignore. The new supervisor applies their difference, so a flag
that was set by hand stays. The trial fails if it may not.

## Tests

`test_reload_applies_a_mount_flag_of_the_file`
