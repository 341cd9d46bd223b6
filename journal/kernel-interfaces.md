# FUSE, EROFS or composefs for a cold start

## Problem

At the tree's mean file size, a job of 3 GB reads 190,000 files, and the worker limits its start. Would another kernel interface remove that limit?

## Method

[experiments/kernel_interfaces.cc](experiments/kernel_interfaces.cc) serves the `successor` benchmark's tree and job (190,000 reads, 47,500 absent names,
11,200 listings) over TCP with 2 ms and 9.4 Gbit/s, with SHA-256 and zstd. It has no disk cache, catalog format, budget or recorder, so compare its
rows only with each other. A model measured it on 8 cores of a shared VM with Linux 7.3. Figures are medians of three. The job takes 2.25 s on warm local
disk, and the work of the daemon gives a roofline of about 2.0 s. For an unseen job the prototype loads the whole release.

| Design | Seen s | Daemon CPU s | Unseen s | Daemon CPU s |
|---|---|---|---|---|
| FUSE with `READDIRPLUS` and stores | 3.2 | 13.7 | 8.3 | 15.8 |
| Plus a `SCHED_IDLE` reader on the job's core | | | 5.3 | 16.3 |
| EROFS on a lazily filled image | 5.7 | 8.2 | 6.1 | 9.5 |
| Plus read-ahead per file, and dropping the image's pages | 2.7 | 15.8 | 3.9 | 18.6 |
| EROFS on a loop device with direct I/O | 2.7 | 15.0 | 4.2 | 18.8 |
| composefs over FUSE | 4.2 | 27.1 | 7.2 | 36.7 |

- Without its absent names, the unseen job takes 4.1 s on FUSE. They are nearly all of EROFS's advantage: it saves round trips, not CPU time.
- A real Python job took 1.95 s locally, 2.41 on FUSE and 2.06 on EROFS.
- Answering each `OPEN`, which FUSE passthrough needs, took 28.9 s in one run. A buffered loop device took 12.9 s.
- The reader on the job's core gained nothing in the product (8.4 s against 8.1), for a reason that was not found.

## Decision

Zenith stays on FUSE. EROFS would be a second front end of an estimated 3,000 to 5,000 lines, for root and pinned jobs only. Mounting it in a user
namespace failed, an immutable superblock cannot follow the live tree, and revisions would stop sharing inodes and pages. Reconsider it if real
unseen jobs spend over a fifth of their start on absent names.
