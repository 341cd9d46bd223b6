# Z92: A daemon restart in an outage can abort the mount

## Found

A model, in journal/user-isolation.md. It was not reproduced again.

## Symptom

With `fs.fuse.max_request_timeout`, the kernel aborts the connection, and running jobs lose the mount.

## Cause

The successor does not know when a pending request arrived, so it can wait beyond the kernel's limit.

## Fix

None. The bug is open.

## Failed attempts

None was built.

## Cost

None.

## Tests

None.
