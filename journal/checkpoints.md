# Checkpoints, and where a replayed job still waits

This follows [prefetch-pipeline.md](prefetch-pipeline.md), and replaces its second waste account and its union of the similar traces.
[proven-use.md](proven-use.md) has since replaced the random choice of checkpoints.

## Problem

ROOT took five times as long as on local disk although its traces held nearly every block, GCC moved twice its earlier LAN bytes, and a job
of 190,000 files had gained nothing. We had blamed the bound on waste, the ranking and lookups. This time we logged every FUSE request of
the job with its wait, the state of its block and the state of the budget, and all three guesses were mostly wrong.

| Job | What the log showed | Cause |
|---|---|---|
| ROOT | 280 misses with an empty budget. The budget counted 136 MB as used, where a mount without prefetching fetches 194. | A block at a 256 KiB boundary lies in two ranges, and the second holds only its last page. So a quarter of the checkpoints were that page, which a mapping job rarely touches. A miss also earned only its content size in one of the two accounts, and a late prediction earned nothing. |
| 3 GB, seen and unseen | 103 and 503 reads waited 0.27 and 0.54 s for the disk cache | Those pages need two blocks. And 700 checkpoints of 128 KiB do not fit in the cache of decoded blocks. |
| 3 GB, unseen | Slices averaged 2 MB | A starved budget cut each slice to what the last confirmation had freed |
| GCC | `cmake` was fetched for a compilation | One header that the new compiler reads selected the union of nearly all traces, and a miss in `bin/` then took all of their programs |
| 190,000 files | The last 2.8 s ran without a trace | A trace holds 250,000 steps, and absent names had displaced the last 12,000 files |

## Changes

Counts are single runs on a loaded machine. Each row adds to those above it.

| Change | Effect |
|---|---|
| One account. Content costs a third and earns nothing; only fetched bytes earn. | ROOT 1: 510 misses, then 231 |
| Checkpoints are drawn by length. That of a file that a trace reads whole is one page, and only that page stays in memory. A slice may overdraw by a sixteenth of the initial budget. | ROOT 1: 153 misses. Disk reads of the 3 GB jobs: 15 and 35. 50 MB less memory for the seen one. |
| A new leader's slow start grows only when the job reads what is new | Four GCC programs: 138 MB, then 126 |
| A new program selects only the traces that were needed to cover its files | 119 MB; 514d599 moves 93. The other environments' misses did not change beyond the noise. |
| At a trace's limits, names yield to reads | 190,000 files: 26.4 CPU s of the mount, then 20.5; 4.3 GB decompressed, then 3.5 |

An idle machine, four cores, medians of five in seconds. "Before" is 993cbf0. The other rows change one thing in "After".

| | ROOT 1 | ROOT 8, unseen | 3 GB, seen | 3 GB, unseen |
|---|---|---|---|---|
| Before | 1.93 | 2.21 | 2.62 | 4.25 |
| After | 1.76 | 1.95 | 2.27 | 3.72 |
| **The order may use 48 MiB and 0.85, instead of 43 and 0.7** | 1.53 | 1.71 | | 3.69 |
| Whole extents as checkpoints | 1.54 | 1.81 | 2.46 | 3.90 |
| Store threads at nice 10; with `SCHED_IDLE` | 1.62; 1.52 | 1.81; 1.93 | 2.40; 2.53 | 3.61; 3.63 |
| The window starts at 3 MiB and grows by half of what has arrived | 1.61 | 1.89 | 2.38 | 3.64 |
| No bound on waste | 1.19 | 1.55 | | |

Single pages hurt ROOT, because the union of its traces covers modules that each program only maps in part. So one trace must now read the whole
file. The priorities and the growing window trade one case against another, and gave SciPy and GCC nothing, so both were dropped.

## A job in a new order, in a storm

A starting worker's own link is full, so a miss takes 20 ms in a storm, and we had tuned at 2. At 20 ms the log showed runs of 10 to 20 serial misses:
the order of a wrong trace had spent the budget that the job's current package needed. An idle machine, medians of three in seconds, with the misses:

| | Unseen variant 2 | Unseen variant 3 | Variant 2 at 2 ms |
|---|---|---|---|
| Before | 7.0 (239) | 10.2 (360) | 3.8 (244) |
| **After** | 5.7 (157) | 7.1 (227) | 3.7 (154) |
| Without the reserve that each miss in a distant package takes from the order's budget | 7.4 (219) | 9.6 (361) | 3.8 (218) |
| Without fetching the traces' catalogs | 5.9 (166) | 7.7 (244) | 3.7 (160) |
| Without the union for a job that has no order | 5.7 (160) | 7.1 (222) | |
| With a further reserve for the miss's own directory | 6.2 (174) | 7.6 (251) | |

- The union gains nothing here. It stays for a package that the leader lacks, where a simulation missed 11 times instead of once.
- A reserve for every jump, instead of distant misses only, raised ROOT's misses by about half.
- Requesting such a package from the best reader, also for a job in order, let one file of another program cost 62 MB.
- **A job that read a trace backwards missed 88% of its files** in a simulation, because a step just behind the last one counted as in order. It now
  misses 52 of 19,000. Sorted and interleaved orders miss 19 to 176. A shuffled order misses 4,500, and the bound on waste allows no fewer than 4,000.
- Groups of 4 MiB of a file, instead of 32, saved ROOT 20 to 37% of its misses and 4% of its bytes. Groups of 1 MiB missed more again.

Without history, ROOT read 780 guessed blocks back from the disk cache, and took 3.55 s with direct writes against 3.27 without. Writes are now
buffered while jobs read blocks back.

## Also rejected

| Option | Result |
|---|---|
| A demand read moves its queued batch to the urgent stream | 8% fewer misses and no measurable time. As many reads still found their prediction queued. |
| A hole of three blocks, so that the kernel's read-around confirms as it would fetch | On paper: three times the decompression per checkpoint. Drawing by length removed most of the bias. |
| Checkpoints kept compressed | On paper: 0.2 ms of each read on the job's path, against 0.02 |
| `fanotify` instead of checkpoints | On paper: it needs root, reports no page of a mapped file, and would be a second mechanism |

## Review of the bound on waste

A model's review ran misleading histories of 2,400 or 4,000 incompressible files of one block through a mount. LAN bytes in MB:

| Job | Bound | Above changes | Cause | Remedy | Now |
|---|---|---|---|---|---|
| Reads every tenth file | 127 | 110 to 150; 2 of 7 runs above the bound. 993cbf0: 94 to 105 | One checkpoint confirmed up to 8 MiB, and the limits left 6 MB for the error of the samples | A slice that is stored fetches about 3 MiB at most | 110 to 133; 2 of 20 runs above the bound |
| Reads every second file, all of them in the disk cache | 64 | 157: the whole trace | The read of a cached block confirmed the fetches of its slice | Fetches are confirmed only by a fetched block. A mostly cached slice has a second checkpoint. | 59 |

So the bound holds on average, and a single job can exceed it. With `miss_weight = 0.5` in both limits, 14 runs moved 97 to 113 MB, but a
simulated job in a shuffled order missed 28% of its files, above its test's limit of 25%, so that was not adopted. The times above predate
both remedies.

The review also found that a checkpoint could take its offset from a
compressed block and its size from a raw block with the same hash, which read past a buffer.

A second review by a model found that three distant misses reserved the order's whole initial budget. Only fetches add to that budget, so a job whose
blocks were all in the disk cache lost its ordered replay permanently, and missed 1,180 of 40,000 files in a simulation. The reserve is now scaled by
the fraction of the spent budget that paid for fetches, and that job misses fewer than 50. The times above predate this change too.

## What remains

Without the bound, ROOT moves the same bytes and starts a fifth sooner: it maps a module long before it reads most of it, and a job that exited in
between would have wasted those bytes. The unseen 3 GB job reads only 450 MB in its first 1.3 s, because its lookahead cannot exceed what it has used.
A short program pays 0.25 to 0.4 s whatever its length: 45 ms for the mount, 100 to 150 ms to decompress its libraries' blocks, and about as much for
waking up after 750 requests. Most of those are the `ioctl` with which Python 3.12 tests each file for a terminal, which FUSE never caches.
