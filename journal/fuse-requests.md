# The cost of a FUSE request

> Its core sharing was deleted: see [one-mechanism.md](one-mechanism.md). [page-cache-stores.md](page-cache-stores.md) supersedes its last section.
> Its readers that wait for a fetch are superseded by [asynchronous-read-path.md](asynchronous-read-path.md).

## Problem

A cold start of the scipy job makes 9,200 requests: 3,313 lookups, 3,412 reads, 1,979 ioctls and 467
listings. Handling one takes a few microseconds. Yet on a VM with idle cores a lookup took 135 us, and
on a full one 35 us. The cost is waking two idle cores, one for the daemon and one for the job.

Unless marked, figures are medians of three to five alternating runs on otherwise idle VMs (AMD EPYC,
Linux 7.3), with a new mount and a warm disk cache. Runs vary by up to 25%. The workloads:

| Name | What |
|---|---|
| `du` | `du -s` of the scipy environment: 5,900 requests |
| `tar` | `tar` of one package: 69 MB in 5,000 requests |
| `parallel` | eight `tar` processes on different packages: 338 MB |
| `large` | `cat` of a 343 MB library |

## Warm access: no request

In a prototype, open, read and close took 96 us with an OPEN request, 5.5 us with OPEN and OPENDIR
answered `ENOSYS`, and 3.5 us on ext4. So the mount implements neither, nor flush, access, lseek or
extended attributes, and gives unlimited timeouts. Splice gained nothing.

One request remains. Python calls `isatty` on each file that it opens, and the kernel forwards every
ioctl. It is answered before any lock is taken. An overlay file system over a pinned mount would
absorb it, but would give every job a cold dentry cache; this was not built.

## Polling

| Wall time in s | Sleep at once | Poll for 100 us | Poll for 3 ms |
|---|---|---|---|
| `du`, 8 idle cores | 1.12 | 0.81 | 0.64 |
| `tar`, 8 idle cores | 1.18 | 0.78 | 0.67 |
| scipy, 2 cores (daemon CPU) | 5.1 (1.1) | 4.8 (1.4) | 5.0 (2.5) |
| `find`, 32 cores at a load of 70 to 90 | 0.89 | 1.78 | not run in this series |

The first version always polled, and the last row shows what that did on a full machine. Polling now
needs an idle core, judged by `/proc/loadavg`, and backs off after misses; `find` then took 0.92 s. A
window of 3 ms burns a core for the whole of a Python start, so the default is 100 us.

## Taking turns on the job's core

A machine with *one* core ran `du` in 0.26 s, three times as fast as one with eight. Binding the reader
to the job's core does not reproduce that, because the scheduler then wakes the job on another idle
core. But a core whose only task has the policy `SCHED_IDLE` counts as idle.

The idea was first rejected unmeasured, for two reasons: such a thread starves, and in another cgroup
it is not preempted. Both concern a thread that spins or keeps the policy. It is enough to hold it from
the reply to the next request, and to sleep meanwhile.

| Wall time in s (daemon CPU) | Sleep | Poll | Share the core |
|---|---|---|---|
| `du`, 8 cores | 1.21 (0.39) | 0.74 (0.53) | 0.53 (0.27) |
| `tar`, 8 cores | 0.99 (0.53) | 0.57 (0.65) | 0.62 (0.52) |
| `parallel`, 8 cores | 1.39 | 1.10 | 1.06 (not engaged) |
| scipy, 8 cores | | 4.15 (1.42) | 3.90 (1.11) |
| scipy, 2 cores | | 5.37 (1.53) | 4.90 (1.32) |
| scipy on a warm mount, time off the CPU | | 0.17 | 0.09 |
| `large`, 8 cores | 0.40 | 0.37 | 0.45 |

`large` lost because the job should keep running during the kernel's read-ahead. Large sequential reads
now stay on another core, which gave 0.35 s against 0.45.

A monitor thread bounds the harm. With one job making a request every 300 us, and a second process one
every 50 ms, on 8 cores:

| Busy loops | Job's mean latency, without / with | Other's worst latency, without / with |
|---|---|---|
| 0 | 135 / 92 us | 0.7 / 1.1 ms |
| 4 | 150 / 92 us | 0.6 / 1.2 ms |
| 7 | 44 / 38 us | 4.4 / 1.4 ms |
| 12 | 107 / 104 us | 4.5 / 1.6 ms |

The four scheduler calls cost about 11 us per request. Keeping the binding while handling a request
would save half, but threads started meanwhile would inherit it. Only the monitor reads the job's
core from `/proc`, because that read waits for an `execve` that may be waiting for a reply.

## Threads

| Change | Result |
|---|---|
| More readers while requests queue up | `parallel` 1.07 s against 1.44 with one reader. Kept. |
| A second reader for every read of 64 KiB or more | `large` 0.46 s against 0.43 without, since blocks are decompressed ahead anyway. Removed. |
| A reader waits for its own fetch, instead of passing it to a pool | Within noise on 1, 2 and 4 cores. Kept, because the reply can then come from the job's core. |

With 32 jobs on one mount, limiting malloc to four arenas lowered the peak memory from 206 MB to 170
(two arenas: 168), for 9% more CPU time in two runs on the overloaded machine. The limit is six.

An idle mount has two processes, five threads and 3 MB of written memory. Mounting takes 50 ms on
loopback, half of it the start of the program with its 79 shared libraries.

## Fewer requests

On the overloaded machine:

| Wall time in s | No READDIRPLUS | The kernel chooses | Always |
|---|---|---|---|
| `find` | 0.61 | 0.92 | 1.05 |
| `du` | 0.99 | 0.49 | 0.50 |

Creating the inodes of a listing wastes a third of a cold `find` and halves `du`. Jobs list directories
in order to use their entries, so the kernel chooses.

A kernel read-ahead of 1 MiB left `large` within noise (0.39 s against 0.46), and one of 512 KiB did the
same for the synthetic jobs. The same setting is the size that a page fault reads, which costs LAN bytes,
the scarce resource of a storm. It stays at 128 KiB; `--kernel-read-ahead` changes it.

## Filling the page cache ahead of the job: a first trial

A single-threaded job that reads gigabytes spends most of its time allocating pages, which only the
kernel's read-ahead can move to another thread.

`NOTIFY_STORE` needs the inode, which the kernel creates only after the lookup's reply, a few microseconds
before the job reads. It helps only after a listing (18 us per file against 100 in a prototype), and it
waits for page locks, so it deadlocks the thread that would answer.

[experiments/directory_warmer.cc](experiments/directory_warmer.cc) instead reads ahead through the mount
itself, for every directory that the job enters. On jobs that read 85% of each directory, through a warm
proxy:

| Wall time in s | Without | With |
|---|---|---|
| 5,000 files of 150 KB, 4 cores | 4.1 | 3.1 |
| 5,000 files of 150 KB, 8 cores | 3.1 | 2.1 |
| 20,000 files of 15 KB, 4 cores | 3.0 | 2.3 |

That is its best case, and it still misses the target of 1.5 times the roofline by far. It fetches the
files that the job skips, and it hides the job's own reads from the predictors, which could no longer
tell a good guess from a bad one. A safe version also needs a helper process with its own clone of the
mount: a thread that waits for its own file system keeps a killed worker from exiting, and makes
`umount` fail. With an exact access profile these objections weaken, so that is the place to try it.
[preloading.md](preloading.md) continues from here.
