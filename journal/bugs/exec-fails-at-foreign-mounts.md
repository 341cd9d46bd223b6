# `zenith exec` did not start on a dead mount, nor beside another user's FUSE mount

## Found

A model, while testing the connectors.

## Symptom

It failed with "Transport endpoint is not connected" or "cannot bind ...: Invalid argument".

## Cause

It called `stat` on the path of `--at`. And `statx` reports no type for a FUSE mount without `allow_other`, so the copy of the ancestor got a file as
that mount's target.

## Fix

An existing path is resolved through an `O_PATH` descriptor. Where `statx` reports no type, an open with `O_PATH` and `O_DIRECTORY` tells it. Neither
sends a request. An ancestor that the user cannot list is still refused, because its entries cannot be copied.

## Tests

`test_job_starts_on_and_beside_a_dead_fuse_mount_of_root` in tests/test_exec.py.
