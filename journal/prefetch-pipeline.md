# One prefetch pipeline

> Its second waste account and its union of the similar traces are superseded by [checkpoints.md](checkpoints.md).

This entry supersedes the replay rule of [trace-replay.md](trace-replay.md). [speculation.md](speculation.md) has the heuristics' half, and
[cold-start-cpu.md](cold-start-cpu.md) the work per byte.

## Problem

A 3 GB job that followed a trace started in 3.4 s, and one that read the same files in another order in 9.4 s. Such jobs set a storm's p99.
We had blamed the workers' CPUs, but the slow jobs were those with 900 misses instead of 100. Replay stayed 64 MiB ahead of the last
checkpoint, and requested only what all matching traces agreed on.

## What two prototypes had shown

Models wrote both. Each figure is one run, with four cores and a LAN of 2 ms.

| The unseen 3 GB variant, each row adding to the one above | Seconds | Misses |
|---|---|---|
| 514d599 | 8.43 | 1,123 |
| No waste budget | 9.55 | 524 |
| The union of the similar traces | 9.12 | 505 |
| A miss requests its directory and package | 6.38 | 391 |
| Bulk replay into the page cache | 5.65 | 184 |
| Instead, bulk replay to the disk cache | 7.25 | 161 |

Larger requests, and a network priority for the surroundings of a miss, gained nothing. That prototype lost the bound on waste: a false trace
wasted 86,057 steps against a limit of 2,000. The other one took ROOT from 4.0 to 2.0 times local disk, mostly by dropping the budget and the
exact pages of ordinary jobs. The union of all traces failed on GCC, with 138 MB instead of 50 and no gain.

## Design

- `TraceRanking` and `TraceReplay` only predict. The executor takes predictions as fast as it can run them.
- The executor picks each slice's checkpoint from the pages that it has really claimed, and charges the blocks that it really fetches. That made
  the replay's own model of the page cache unnecessary.
- One rule: unconfirmed bytes stay under 56 MiB on the LAN plus 0.95 of what the job has used. The order of a trace may use 43 MiB and 0.7, which
  leaves the rest to the surroundings of misses.
- Ordinary jobs record no single pages, and no job is sampled.

## Steps and wrong guesses

Counts are single runs on a loaded machine, whose times were too noisy to use.

| Step | Misses: ROOT 1 | The unseen 3 GB variant | Lesson |
|---|---|---|---|
| 514d599 | 617 | 1,025 | |
| Two budgets of 40 and 16 MiB of content, each earning 0.5 | 974 | 526 | Both were empty all the time. A mapped page is confirmed long after it is needed. |
| 128 and 40 MiB | 522 | 360 | |
| Each earning 1.0 | 396 | 318 | |
| No limit | 301 | 170 | The bound on waste has a price. |
| One budget for both, in LAN bytes; ranking by files | 622 | 348 | The order of a trace had earned nothing from the surroundings of misses. |
| In an unordered job, that order leaves the current package alone | | 251 | It had taken the package into the longer queue. |
| Libraries mapped [by symbol](trace-inheritance.md) | 147 | | |

- **Ranking by pages** chose SciPy's largest trace after seven reads of the interpreter, because the order of page faults is noise. Only files count now.
- **A fixed lookahead of 256 MiB** stalled unordered jobs, and the waste rule already bounds an early exit. The only fixed limits are for memory and slow links.
- **One file at the end of a SciPy job** made another trace lead, and cost 69 MiB of content. What only a new leader predicts now starts at 6 MiB. The first
  version of that waited for a read, so ROOT looked up 1,371 headers one by one.
- **Reports.** Reporting whole chunks gave a trace 1,672 files instead of about 1,300. Reporting only the best trace's part of each left 4% holes, and then an
  unseen variant was never learned: after one hole, a complete trace in the wrong order took the lead. A report now keeps what half of the similar traces
  hold, and a trace is charged the distance of each jump. In the simulation, the second run of a new order has 4 misses instead of 33 to 63.
- **Requesting the whole union** once the leader's order was exhausted was removed. Turning the ordered predictions off altogether had cost the unseen variant only 0.1 s.

## Parameters

An otherwise idle machine, four cores, medians of three in seconds. Each row changes one value. Differences under about 15% are noise.

| | ROOT 1 | ROOT 8, unseen | 3 GB, seen | 3 GB, unseen |
|---|---|---|---|---|
| 514d599 | 2.67 | 3.29 | 3.26 | 6.57 |
| The pipeline | 1.70 | 2.10 | 3.03 | 5.10 |
| No waste limit | 1.30 | 1.59 | | 4.73 |
| No slow start | 1.48 | 2.15 | | |
| Groups of 4 MiB of a file instead of 32 | 1.68 | 1.88 | | |
| Chunks of 2 or 3 MiB instead of 6; of 12 | 1.76 | 1.90 | 4.12; 2.86 | |
| Unordered after 4 jumps instead of 16 (now 6) | 1.70 | 1.90 | | 4.49 |
| The order may use 48 MiB and 0.85; 21 MiB and 0.5 | | | | 5.41; 5.46 |
| A queue of 16 MiB instead of 64 | | | | 5.10 |
| No polling and no core sharing | 1.72 | 1.82 | 3.14 | 4.71 |

Small chunks were slow because each checkpoint's first and last page needed the neighbouring blocks, which had left memory. A checkpoint now stays within its block.

## A model's review broke the bound twice

A model tried false traces through a real mount. `tests/test_replay_counts.py` has both cases.

| False trace | Needed | LAN bytes | Fix |
|---|---|---|---|
| 30 tiny files, one per block, after each true file | 5.6 MB | 163 MB, now 49 | Draw the checkpoint by stored size, so that a true file does not confirm false blocks |
| Incompressible, after the job has read content that compresses 1000 to 1 | 0.3 MB | 74 to 110 MB, now under 64 | Keep a second account of fetched blocks only |

Two older tests had tighter limits (a fifth of the job, and 16 MiB). They now state the new bound.

## Targets

[earlier-performance.md](earlier-performance.md) has the figures. Ratios are to 514d599 unless stated.

| Target | Result | Bottleneck |
|---|---|---|
| 3 GB, seen: 0.8 of the time and of the CPU | 0.71 and 0.75 | |
| 3 GB, unseen: 1.3 times the seen job, and 1.6 times it at 10 ms | 1.54 and 2.2 | Until half of the job has run, the bound on waste leaves most packages unloaded. About 3,000 probes are new. |
| 190,000 files: 0.7 of the time, and 256 MB | About 1.0, and 335 to 365 MB | Lookups, blocks that are decompressed twice, and the paths of traces |
| Real programs in 1.2 times local disk | 1.2 to 1.8 | The mount, a few packs that were not pushed, and requests for names |
| ROOT in 1.8 and 2.5 times local disk | 2.4 and 6.1 | The waste budget is empty for most of the job, and only about half of its checkpoints are read |
| LAN bytes: 1.1 for 3 GB, 1.5 for real programs | 1.0; 1.0 to 1.44, but **1.9 to 2.0 for GCC** | The trace with the fewest steps leads first, and for GCC that is the one with the most bytes |
| `prefetch` and `preload` under 5,600 lines | About 6,400 | |

ROOT gained a third in the parameter series, but under a tenth in the final one. The second account of the review came between them, and five benchmarks shared
a disk in the final one. We did not separate the two.

For GCC, one early jump removes the true trace from those that must agree. Allowing 16 or 32 bits instead of 6 failed two simulations, the false traces
and the second run of a new order, so we kept 6.

Not tried: ranking by bytes instead of steps, a slow start from a job's first file, reports that mark which steps were observed (a trace first seen through a
replay keeps 15 to 70% of unread files), and looking up the names of recent jobs when a revision arrives. Behind Squid or nginx at a cold site, the packs that
cross the WAN ahead of a job also cross the LAN, outside the bound.
