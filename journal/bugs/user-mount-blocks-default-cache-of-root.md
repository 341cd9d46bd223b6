# A user's mount takes root's default cache

## Found

A model, testing the second fix of N602 before its release, with `user_mount_blocks_default_cache_of_root`.

## Symptom

After one mount under `unshare --map-root-user`, root's `zenith exec` was refused.

## Cause

The list of host names created `/var/tmp/zenith-0`, the parent of root's default cache.

## Fix

It has a directory of its own, named after the user's ID outside the namespace.

## Tests

`test_user_who_is_root_in_a_namespace_takes_no_directory_of_root`.
