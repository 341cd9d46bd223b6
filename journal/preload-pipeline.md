# Keeping the preloader ahead of a seen job

> Its `FetchWindow` was removed after [storms on 40 machines](storm-after-publish.md#the-window).

This continues [dense-jobs.md](dense-jobs.md). A seen job of 3 GB in 190,000 files overtook its preloader: a slice spent about 115 ms in three serial
stages inside a window of 24 MiB. On 40 machines, each worker received a steady 160 MB/s, which is that window divided by that time.

Runs use `bench/run successor --pair synthetic --files 190000 --scenario seen` with one worker of 8 cores, on a machine at a load of 30 to 200.
**Trust the counts, not the seconds:** the same binary took 4.2 to 5.9 s.

## Roofline

CPU seconds by `perf`, of 23.4 in all, on a Xeon.

| Stage | Measured | Floor for this format on FUSE |
|---|---|---|
| zstd: 3.58 GB decoded to store 3.15 | 4.7 | 4.1 |
| `FUSE_NOTIFY_STORE`: allocating, zeroing, charging and copying pages | 2.7 | About 2, without lock contention |
| SHA-256; receiving; cache writes | 1.1; 0.5; 0.4 | The same |
| Names: lookup threads; request threads | 4.7; 3.3 | 83,000 round trips and 200,000 inodes |
| Resolving traces; watches | 1.6; 0.9 | |
| Executor; feeding the preload process | 1.4; 0.6 | |

Content alone needs 8 s, so 12 s for the mount would leave 4 s for all names and predictions, which take 12.

## Changes

| Change | Its own gain |
|---|---|
| A confirmation wakes the executor only if a stream waits for its budget | The executor sleeps 6,000 times instead of 20,000 |
| The store path allocates and locks per block, not per file | With the row above, 0.25 of the executor's 1.45 CPU s. Nothing measurable in the store threads. |
| Lookups start up to 24 MiB ahead of the window, and a slice's overhead no longer counts against it | Not timed without the next row |
| `FetchWindow` grows from 24 to 96 MiB while under 12 MiB of fetched blocks wait for their stores | On a LAN of 40 ms, both: 6.5 and 6.7 s instead of 7.0 and 7.2, and 26 misses instead of 76. The window reached 50 to 70 MiB; at 2 ms it mostly stays at 24. |
| A read advances the job's position by at most twice what it confirms | 2,100 checkpoints instead of 2,800, in a prototype with a factor of 4 |
| `ProofQuota`: with a long lookahead, watched files replace the checkpoints of later slices | With the row above, 840 to 980 `READ`s instead of 3,200 to 3,600 |
| A stored block leaves the daemon's cache of decoded blocks | At most 10 MB, within the noise |

Before all of them the job sent 1,300 to 2,900 `READ`s.

- **The faster pipeline first doubled the `READ`s.** We took them for overtaking, since a checkpoint stays claimed. But 2,791 of 3,180 were checkpoints: a replay that
  is ahead has no spare budget, so each slice of large files proved 55% of its bytes, although the small files had proven more than enough.
- **The lookahead was measured wrongly.** It ended at the latest position that any read had confirmed. An urgent slice is last, and is read at once, so each miss
  made 400 MB of lookahead count as 0.
  That limit now applies only to [positions over 32 MiB ahead](bugs/partial-use-stalled-the-replay.md).
- **No checkpoints at all** above a lookahead of 256 MiB left 517 of them, but was rejected on paper. The effect shows one lookahead later, when a run of large
  files has nothing left that refills the budget. `proof_quota_test.cc` has such runs.
- The window's first step size was one byte per fetched byte. In a simulation it oscillated and reached 70% of the stores' rate; a quarter reaches 93%.
- A block that waits for the window is charged but not in flight. It counts as in flight, or a second slice would charge it again, and one read would earn twice.
- A constant window of 48 MiB costs 40 MB of summed RSS also where cores are the limit. Fetching ahead into the disk cache was rejected on paper: it reads and hashes 1.2 GB again.

No gain that the noise would show: four store threads, store threads at nice 10, `SCHED_BATCH` with a time slice of 30 ms, and a queue of 256 MiB of chunks instead of 64.

**On an idle machine the start is hardly faster.** Three alternating runs on an EPYC, where local disk takes 1.7 to 1.8 s. The later commit also has four other changes of the worker.

| Seconds; the mount's CPU seconds | 830fc951 | 1ac31dd8 |
|---|---|---|
| LAN of 2 ms | 3.8, 4.1, 3.8; 21.1, 18.8, 18.5 | 3.8, 3.7, 3.7; 19.2, 18.2, 18.9 |
| LAN of 20 ms | 4.2, 4.3, 4.3; 18.0, 18.9, 18.4 | 4.2, 4.1, 4.4; 18.5, 18.4, 20.0 |

On the loaded machine, ROOT took 3.6 s before and after, and three workers with peers on ten cores 12.0 s. Whether the larger window helps a storm was not measured here.

## Six jobs under 256 MiB

Six jobs of 20,000 files each, as in [memory-budget.md](memory-budget.md). Three alternating runs:

| | No limit: s | `READ`s | 256 MiB: s | `READ`s |
|---|---|---|---|---|
| Before | 2.1, 2.2, 2.5 | 21,000 to 22,500 | 5.7, 5.8, 6.4 | 36,000 to 45,000 |
| Now | 1.9, 2.0, 2.2 | 14,000 to 15,000 | 3.9, 5.3, 5.9 | 24,000 to 33,000 |

Four fifths of the limited mount's `READ`s were for evicted pages. The cgroup holds about 100 MB of pages, and most of those had been stored 64 to 512 MB earlier,
although the lookahead was 16 MiB. Besides the wrong position, a subtree of 4 MiB is preloaded whole, and the job reads its directories at different times.
A job that waits for evicted pages also falls behind the other five, whose stores then evict the rest of its lookahead.

A mount with little memory now uses subtrees of 256 KiB and a lookahead of a thirty-second of its limit. Each alone gave 29,000 to 37,000 `READ`s. Together they
decode a fifth more. Larger shares for catalogs or fetched blocks, a lookahead of an eighth, and single stores gave no fewer.

## Missed targets

| Target | Result | What stands in the way |
|---|---|---|
| 12 CPU s | 18 to 19 on the idle machine, as before | The roofline above |
| 300 MB | 310 to 370 as the sum of peak RSS, as before | That sum counts the buffer pool of 35 to 60 MB twice. The heap has 160 MB, of which catalogs take 37 and traces 40. Encoding the job's report later takes 85 MB more for a moment. With a slow fetch stage, the pool reached 90 MB. |
| Twice the time under 256 MiB | 2.0, 2.7 and 2.8 times, against 2.3 to 2.9 | Reclaim evicts in the order of storing, not read pages first. Not tried: dropping a file's pages once its watch has reported the read, which would hurt jobs that read it again. |
| 1.8 times local disk | 2.1 to 2.2 on the idle machine, against 2.2 to 2.3 | The mount and the job need over 20 CPU s, which 8 cores cannot supply in much under 3 s. On the loaded machine the job runs for 2.9 s, and waits 0.8 s for a core and 0.7 s for pages. |
