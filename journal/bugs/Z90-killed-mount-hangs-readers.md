# Z90: Readers hang if all of a mount's processes are killed

## Found

A model, in journal/page-cache-stores.md. It was not reproduced again.

## Symptom

After a kill during preloading or a switch, readers wait instead of getting `ENOTCONN`, until the connection is aborted.

## Cause

A thread that waits in the kernel for a reader's lock keeps the FUSE device open.

## Fix

None. The bug is open.

## Failed attempts

No new one. journal/page-cache-stores.md has the earlier ones.

## Cost

None.

## Tests

None. `killed_mount_leaves_jobs_hanging` covers only root's jobs, and passes.
