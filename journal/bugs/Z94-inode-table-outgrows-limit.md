# Z94: The inode table can outgrow a memory limit

## Found

A model, in journal/memory-budget.md and journal/assumption-review.md. It was not reproduced again.

## Symptom

A mount with millions of inodes exceeds its memory limit. A `fusermount3` mount may deadlock in memory reclaim.

## Cause

A `fusermount3` mount lacks the privilege to make the kernel drop inodes before Linux 6.18.

It also cannot set `PR_SET_IO_FLUSHER`. Without `OPEN` requests, some kernels since 6.9 hold no reference to an inode during read-ahead, so
reclaim in the daemon can wait for the daemon's own reply.

## Fix

A daemon without that flag declines `FUSE_ASYNC_READ` on the affected kernels. `fuse_send_readpages` then waits for the reply in the reader's own
system call, whose open file keeps the inode (read in the source of 6.12.124).

The kernel's fix, "fuse: fix readahead reclaim deadlock" (CVE-2025-68821), is in the stable logs of 6.18.3, 6.12.64 and 6.6.120, and in Debian's
source of 6.12.124 and 6.1.197. The commit that caused it was backported to 5.15 and 6.1 in October 2025, and by inference to 6.6. The first affected
updates of those three series, and the fixed ones of 5.15 and 6.1, were not checked against their logs. A distribution's release string may hide its update.

The growth of the inode table is open.

## Failed attempts

None was built. Before Linux 6.18, an unprivileged daemon can only invalidate names, which also detaches the mounts on them.

## Cost

0.4.0 answered `OPEN` instead, up to all of 6.18: two requests for each `open`. A warm job took 1.07 s instead of 0.29, and a first job 1.98 s instead
of 0.92. Only `INIT` can decline asynchronous reads, so a daemon that takes over such a mount still answers `OPEN`.

With each mode forced on Linux 7.3, a job of 20,000 files took these seconds (range of three alternating runs, at a load of 35 to 42):

| Guard | Warm mount | Cold mount, warm proxy | The mount's CPU s, warm |
|---|---|---|---|
| None | 0.89 to 1.08 | 4.0 to 5.0 | 0.36 |
| Synchronous read-ahead | 0.86 to 1.30 | 3.7 to 4.1 | 0.54 |
| Answer `OPEN` | 1.60 to 1.70 | 4.3 to 4.8 | 1.09 |

Of 263 mount and prefetch tests, three fail with synchronous read-ahead, because they need `posix_fadvise` to return at once; they skip there. Linux 6.9
and 6.10 fill partial pages by read-ahead, which is then serial in each preload thread; that was not measured.

## Tests

`MemoryReclaimTest` and `ReclaimGuardTest`. The deadlock itself was not reproduced, for lack of an affected kernel.

`test_mount_through_fusermount_drops_inodes_on_older_kernels`
in tests/known_bugs/test_mount_bugs.py shows what is open.
