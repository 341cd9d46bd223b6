# Z133: The error for an empty symlink target names no path

## Found

A model, while evaluating Zenith as a grid's operator.

## Symptom

A publish from CernVM-FS failed with `invalid catalog: a symlink target is invalid`. A variant symlink without a value had an empty target there.

## Cause

Only archives and `--symlink` checked the target, because Linux cannot create an empty one. A FUSE file system can still return one.

## Fix

A directory source refuses the link by path before any upload, unless it is excluded. On CernVM-FS the link now
[keeps its raw target](Z135-migration-resolves-variant-symlinks.md).

## Failed attempts

None.

## Cost

None.

## Tests

`test_empty_symlink_target_is_refused_by_path` in `tests/test_publish_mounts.py`.
