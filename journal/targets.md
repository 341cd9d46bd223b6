# The speed targets of 0.3.0, and why some are missed

[docs/performance.md](../docs/performance.md) has the figures and their method. Ratios are to 0.2.0 (514d599) unless stated. A figure that is not on that
page comes from the linked entry, and from an earlier commit. After 29f2602, two commits changed the replay without a new timing: e8e58ce and 3645716.

## Met

| Target | Result |
|---|---|
| A known 3 GB job in 0.8 of the time and of the CPU time | 0.73 and 0.74 |
| At most 1.1 times the LAN bytes for that job | 0.98 to 1.02 |
| Without history, no slower than 0.1.0 | 0.92 to 1.08, within the noise |
| [A new mount beside a paused proxy](new-mounts.md) in 0.2 s | 0.08 to 0.22 s |
| [Six jobs under a memory limit of 256 MiB](memory-budget.md) in twice the time | 1.7 to 1.8 in three runs; an earlier run on a loaded machine gave 2.5 |
| [No worker uploads over three times its downloads](peer-sets.md) | Met in every storm |

## Missed

| Target | Result | Bottleneck |
|---|---|---|
| Real programs within 1.2 times local disk | 1.2 to 1.6 | [A fixed 0.25 to 0.5 s](checkpoints.md#what-remains): the mount, decompressing libraries, and waking up after requests |
| ROOT within 1.8 times local disk, and 2.5 if unseen | 2.5 and 3.4 | 3 CPU s of decompression for a job of 0.5 s, and the bound on waste, which costs a fifth |
| At most 1.5 times the LAN bytes for real programs | 1.62 for known SciPy programs; otherwise 1.02 to 1.47 | [Traces that hold unread files](trace-selection.md). The remedy cost more time than it saved. |
| An unseen 3 GB variant within 1.3 times a known one, and 1.6 at 10 ms | 1.41 and 1.70 | The bound on waste during the job's first third, and files that no trace holds |
| 3 GB in 190,000 files in 0.7 of the time and 256 MB | 0.86, and 323 to 367 MB without trace reports | [The kernel's work per file, and the paths of traces](cold-start-cpu.md) |
| Waste of at most the job's bytes plus 64 MB | [On average](checkpoints.md#review-of-the-bound-on-waste): 2 of 20 misleading histories exceeded it, by up to 5%. It does not hold behind Squid at a cold site. | Checkpoints are samples, and Squid delivers whole packs |
| ROOT without history at a warm proxy in 0.66 of the time | 0.73 to 0.82, before writes were buffered for such jobs | Blocks that are read back from the disk cache |
| Speculation costs under 10% on a slow link | [3% in one large file; −8% and 13% in two series of small files](speculation.md) | The proxy shares the link equally between a miss and hints |
| After a week, p99 within 10% of a clean history | Met in three of six cases; the median is 1.15 to 1.62 | [Traces with unread files, and 32 slots for 40 programs](trace-selection.md) |
| Publishing with start packs in 1.3 times the time without | [1.5](start-packs.md) | Its stages run one after another |
| A storm within 1.5 times its lower bound, and at most 3 s slower under a fault | 2.1 times, and 3.3 s with a fifth of the workers killed, both at 65a565b | [Early arrivals that run a variant without history](release-storm.md) |
| Peer exchange at most 5% slower than proxies alone | 13% for six workers with 4 cores, at proxies that are not saturated | [Its CPU time](peer-sets.md#against-proxies-alone) |
| Running jobs keep 95% of their CPU time in a storm | 94% on 8 cores, 88% on 4 | Includes the VMs' network overhead |

A known ROOT program now makes its site fetch about 20 MB across the WAN, against 1 MB with 0.2.0, and an R program 3 MB against 2. The probable cause is
that an untraced read of a traced file now allows guesses of packs.

Version 0.2.0 also missed these, which were not measured again: another site's history within 2 times local disk (2.0 to 4.7), Squid within 1.5 times a
Zenith proxy's WAN bytes (2 to 3.5), and under 25% of pushed bytes unused (22 to 34%).

## The targets of 0.5.0

The linked entries have the methods. "Loaded" means a shared machine, so that only counts and large differences hold.

| Met | Result |
|---|---|
| The bound on waste in every run | [Also without a Zenith proxy](watched-reads.md) |
| LAN bytes with the predecessor, if that has start packs: 5, 4 and 35 MB | [3.8, 3.1 and 33.3](deltas.md) for SciPy at a new prefix, a PyTorch rebuild and a ROOT patch release. ROOT needs 31 after a first release too. |
| A publish with deltas within 1.5 times | 1.0 to 1.3, but 1.55 for SciPy's patch releases at 100 ms from the origin |
| WAN bytes with the predecessor: 7.5, 6 and 52 MB | [3.3, 4.7 and 37](partial-packs.md) for those three pairs, in single runs |
| A small publish behind a large one within 2 s | [0.33 to 0.76 s instead of 24](upload-copies.md), behind 306 MB, loaded |
| A purge holds the commit lock for under 2 s | [Publishes took at most 0.2 s](purge.md#outside-the-commit-lock) at 5 million files, loaded |
| Publishing resumes within 30 s of the origin's loss | 20 to 21 s at 3 million files, in one run each, loaded |
| `rm` in 300 MB; at most 1.5 times the live bytes after compaction | 162 MB at 2 million files; 11 MiB for 10 |
| A cleanly stopped replica votes within 5 s | [0.2 s at 8 million files](clean-stop.md), in one run |
| 32 or 80 simultaneous workers behind a saturated proxy: twice a lone worker, 1.5 copies | [1.4 times and 1.17 copies](block-claims.md); [1.5 and 1.35](saturated-links.md); loaded |
| A proxy is killed: 1.1 times the WAN bytes | [No further bytes](separate-machines.md) on 40 machines |
| A fifth of the workers are paused: 2 s more | [Nothing more](saturated-links.md#separate-machines) for 2,016 mounts, in one run |
| At most 20% of the peers' bytes leave a rack | 13 to 15% with two racks |
| The last of 120 proxies has a push within 1.3 times the links' bound | [1.16 to 1.25](replica-balancing.md), or 2.1 to 2.5 with one overloaded replica |
| `zenith exec` adds at most 0.2 s | [For a small job](pilot-jobs.md). A job of 1.5 GB took 0.1 to 1.8 s longer, loaded. |
| Absent names and `isatty` under a fifth of an unseen start | [13%](real-programs.md#a-long-search-path) by the medians, and 25% in one run |

The missed ones:

| Target | Result | Bottleneck |
|---|---|---|
| 40 machines and 190,000 files: 1.5 times the bound within 60 s, 2.5 within 1 s | [5.3 and 5.8](separate-machines.md), in one run each; 0.4.0 had 5.2 and 6.7 | A push that the benchmark had prevented, the unseen variant, 100,000 to 180,000 requests of the preloader, untouched memory, and steal time |
| 190,000 files that the site ran: 1.8 times local disk, 12 CPU s, 300 MB | [2.0 times, 20 CPU s, 340 MB](dense-jobs.md), in one run | The kernel's inodes and pages, zstd, and six threads that hand work to each other |
| The same, unseen, reading 80% of the release: 3 times; under half of it: 4 times | 5.8 and 8.0 times | Absent names that no trace holds, and the packages that a job enters before the bound on waste lets them be loaded |
| The same without history at a cold site: twice the WAN's time | 2.4 times for one worker, loaded. Eight machines took [2.4 times at the median](separate-machines.md#was-70320816-slower). | The job advances little until the WAN has finished |
| A million files | [17 times local disk and 693 MB](dense-jobs.md#a-million-files), loaded | Its traces hardly helped; not examined |
| Real programs within 1.2 times local disk, and ROOT 1.8 | [1.2 to 2.0, and 3.9](real-programs.md). ROOT is a fifth slower than with 0.4.0, and PyTorch was too. | The exact bound on waste, since mapped files prove their use only by requests |
| LAN bytes of 1.4 times the touched pages | 2.8 for SciPy, and 2.1 after a repack | It needs exact pages and a new layout. [Sampling](exact-sampling.md) caused more misses. |
| `worker/prefetch` and `trace` no larger | About 6,700 lines against 5,194, and 4,840 against 4,484 | [Nearly every predictor has a measured gain](real-programs.md#no-predictor-could-be-deleted) |
| 18 MB of LAN bytes for SciPy's patch releases; 5 and 4 MB after a first release | [28; 7 and 7](deltas.md) | Recompiled code, and traces that name whole chunks. The cold worker's limit forces a rewrite of the sparsest blocks. |
| A cold worker with deltas within 1.1 times | 1.14 at 190,000 files, with overlapping ranges; 1.07 after 30 generated releases | Not profiled |
| WAN bytes: 27 MB for SciPy's patch releases, and 1.5 times the need at a cold site | [37; 1.1 to 1.63](partial-packs.md) | The worker's own 28 MB; whole packs before the trace arrives |
| A job 1 s after a patch release within 1.25 times one after 15 s | [1.6 for SciPy; 1.18 for ROOT](partial-packs.md), which is 0.6 to 0.8 s slower than with whole packs | SciPy's early job waits for 47 MB. ROOT misses blocks that whole packs had covered. |
| 300 scattered files in half the time, with 15 MB on the LAN | [16 and 19 MB, and 0.6 and 0.9 of the time](partial-packs.md#scattered-files), loaded | Serial round trips |
| Up to 5,000 simultaneous mounts within 3 times a lone worker | [2,016 took 1.6 times, but 3.9 times the links' bound](saturated-links.md#separate-machines). 5,000 were not run. | The lone worker got only one proxy's rate |
| A proxy is lost: 2 s more | About 10 s more at the median, on 40 machines and for 2,016 mounts | Half of the links' capacity in the second case; the first has no control |
| Peers cost nothing at an idle proxy | 0.90 against 0.75 s, with overlapping ranges | Peers send bytes that the proxy could |
| An unseen variant that arrives 3 s after its first job, within 1.2 times a seen one | [1.52](live-traces.md) | A follower cannot overtake the first job |
| A one-file publish within 2 s during every operation, at 100 million files | At 3 million: 2.5 s during ten imports and 5.9 s during a purge, loaded. 100 million were not run. | Not isolated |
| `cp --force` independent of its subtree; trace index updates in proportion to the change | Not built | New directory mtimes need the trees' difference |
| An export at the link's rate | [27 to 47 s for a SquashFS image of 1.5 GB](exports.md), loaded | Probably gzip |
| `.ci/run` in 15 minutes on 32 cores | Over 20 minutes | clang-tidy, two sanitizer builds and the tests of real time. [Unity builds](ci-determinism.md) were not built. |

Not measured: 20,000 files, and a worker whose other cores are busy.

## Not tried

- Proving the use of mapped pages [through `pagemap`](real-programs.md#checkpoints-in-mapped-files).
- Cancelling a replica's sync when the origin changes, which would halve a takeover.
- Exchanging traces between peers.
- The share of the real programs' gain that comes from the servers' traces, and not from the worker, was not separated.
