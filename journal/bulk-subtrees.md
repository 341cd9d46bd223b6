# Loading densely read subtrees from their catalogs

## Problem

A job without a matching trace sent a `READ` for every file, because guesses went only into the worker's cache: stored pages would have
hidden its reads from learning. At a cold site it also paid WAN round trips for each package. [Watches](watched-reads.md) remove the first obstacle.

## Design

`SubtreeLoader` counts the files that a job has read below each directory; its header has the rules. Its budget is a child of the replay's,
so the documented bound covers both together.

- Density is judged per directory, from its children, in files. Blocks would mislead: a Python package's unread sources share them with its bytecode.
- Large libraries are taken only from a job that has read three of them whole. Most jobs map a few pages, which the trace must keep exact.
- The rest of a subtree follows at one half, because it then costs no more than the job has used.
- Hints run 16 times ahead of the used bytes. A miss at 100 ms earns about 1.3 MB, so that keeps 1 Gbit/s busy until the next one.
- For a dense job in a new order, the replay also takes the absent names of all eligible traces, and the listings and untraced files of their directories.

A throwaway loader of whole releases, without a budget or recording, had taken the unseen job from 12.7 to 7.8 s. The bound forbids that: the job must
use half of the release before the rest may come, so its first packages are always loaded on entry.

## What each change gained

Single runs of the unseen variant (190,000 of 237,500 files, 870 packages), at loads of 35 to 220 on 32 cores, which made times useless and raise the
`READ`s. Each row adds to those above it.

| Change | `READ`s | Misses | The job's listing requests | Packages with a wait for a block |
|---|---|---|---|---|
| Before | 25,855 | 967 | | |
| Watches and the loader | 14,462 | 792 | 9,400 | |
| An unordered job proves every block, and queues 16 MiB on entry | 14,697 | 542 | 9,400 | 429 |
| 16 MiB instead of 4 for the pages of checkpoints | 21,700 | 703 | 9,600 | 372 |
| Small, early packages first; planning on the pool | 21,794 | 806 | 8,900 | 207, and 356 in a run that lost chunks |
| Listings of traced directories; only urgent slices prove every block | 16,928 | 692 | about 720 | |

- With watches alone, the budget of an unordered job hardly grew: its reserve made `ChooseProvenPercent` see spare budget, so large files were never proven.
- Planning on entry took 0.5 to 2 ms of a request, before its own fetch began.
- A package was sometimes never preloaded. The likely cause, seen once in a log, was a batch of hints of over 100,000 steps that made the executor refuse
  other batches. Such batches are now cut at 16,384 units.
- A simulation of 400 packages of two sizes misses 52 times with the small ones first, and 83 times in the leader's order.

## Times

`bench/run successor --pair synthetic --variants 3 --max-programs 1 --cores-per-worker 8 --lan-rtt-ms 2 --publish-delay 8`, and `bench/run start` for the row without
history. Three benchmarks shared an otherwise idle machine of 32 cores with Linux 6.18. Seconds are the median (range) of three alternating runs. "After" is 4563a487, and
includes the traces without truncation and the servers' changes since 89988c3b. The old proxy was still pushing 145 MB when the first two jobs began, which counts against it.

| Job | Local | 89988c3b | After | Times local | Mount's CPU s | LAN MB |
|---|---|---|---|---|---|---|
| 190,000 files, seen | 1.85 | 7.36 (6.51–7.61) | 3.98 (3.88–5.06) | 2.2 | 23.5, 19.9 | 1,225, 1,230 |
| Unseen, of 237,500 | 1.96 | 14.85 (14.50–15.36) | 10.22 (10.09–10.35) | 5.2 | 30.9, 29.3 | 1,373, 1,378 |
| Unseen, of 400,000 | 1.86 | 25.42 (23.78–27.61) | 14.90 (14.44–15.14) | 8.0 | 38.1, 39.3 | 1,467, 1,835 |
| No history, cold site | | 57.5 (57.2–61.6) | 28.6 (27.8–29.7) | | 38.1, 27.6 | 1,245, 1,372 |
| 6,000 files of 150 KB, seen | 0.20 | 1.22 (1.21–1.37) | 1.04 (1.03–1.10) | | 5.5, 5.1 | 344, 344 |
| Unseen | 0.19 | 1.50 (1.43–1.63) | 1.32 (1.32–1.40) | | 3.4, 3.5 | 377, 391 |

The WAN needs 11 s for the job without history. The last row of the previous table came later, and was not timed.

Of real programs, only `bench/run start --job scipy` was compared, without history and on a loaded machine. At a cold site it moved 120 MB on the LAN and 227 on
the WAN before, and 118 and 228 after (two runs each).

## What remains

- An unseen job looks up 32,500 absent names that no trace holds, each a round trip to the daemon. The benchmark draws them at random.
- It enters about 190 packages before the budget reaches them, and overtakes the preloading of each with dozens of `READ`s.
- The mount's CPU time is mostly the kernel's and zstd's: about 6.5 s in the store threads, and 9 in the lookup and request threads. Bookkeeping per file is about 5.
  Steps now share their directory, but one task does not list and store: only store threads may hold `/dev/fuse`, and lookups overlap the fetch.
