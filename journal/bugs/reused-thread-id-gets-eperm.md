# Programs that reused the thread IDs of a dead preload process got `EPERM`

## Found

A model, while testing the system's limits before the release.

## Symptom

After `zenith-preload` was killed and the process IDs had wrapped around, `grep -r` failed for hundreds of files.

## Cause

The daemon kept the IDs of the dead lookup threads. It refuses their reads with `O_NONBLOCK`, which probe for mappings, and it took their jobs for
unpinned.

## Fix

A listed ID counts only while `tgkill` with signal 0 finds it in the preload process. That costs a system call for each check of that process's own
requests, and none for others.

## Other options

Clearing the IDs when the process's sockets close would be free. But one thread in an unkillable wait keeps them open, while the IDs of the others are
already reused.

## Tests

`PreloadProcessTest.DisownsTheIdsOfItsThreadsOnceItIsKilled`.
