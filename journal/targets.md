# The speed targets of 0.3.0, and why some are missed

[earlier-performance.md](earlier-performance.md) has the figures and their method. Ratios are to 0.2.0 (514d599) unless stated. A figure that is not on that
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

The linked entries have the methods. Figures from [the manual](../docs/performance.md) are medians of three runs at 53bd5f6e, alternating with 0.4.0.
"Loaded" means a shared machine, so that only counts and large differences hold.

| Met | Result |
|---|---|
| The bound on waste in every run | [Also without a Zenith proxy](watched-reads.md) |
| LAN bytes with the predecessor, if that has start packs: 5, 4 and 35 MB | [3.9, 3.2 and 33.3](../docs/performance.md#small-updates) for SciPy at a new prefix, a PyTorch rebuild and a ROOT patch release. ROOT needs [31 after a first release](deltas.md) too. |
| A publish with deltas within 1.5 times | 1.0 to 1.3, but 1.55 for SciPy's patch releases at 100 ms from the origin |
| WAN bytes with the predecessor: 7.5, 6 and 52 MB | [3.2, 4.9 and 35](../docs/performance.md#small-updates) for those three pairs |
| A small publish behind a large one within 2 s | [0.33 to 0.76 s instead of 24](upload-copies.md), behind 306 MB, loaded |
| A purge holds the commit lock for under 2 s | [At most 1.2 s](origin-at-scale.md#101-million-files) at 101 million files and 14,500 revisions, in one run, loaded |
| Publishing resumes within 30 s of the origin's loss | [12 to 14 s](origin-at-scale.md#101-million-files) at 101 million files, in one run each, loaded |
| A one-file publish's p99 within 2 s during imports, a purge, `rm`, `gc` and a rolling restart, at 100 million files | [0.45 to 1.3 s](origin-at-scale.md#101-million-files), in one run, loaded |
| `rm` in 300 MB; at most 1.5 times the live bytes after compaction | 167 MB at 101 million files; 11 MiB for 10 |
| A cleanly stopped replica votes within 5 s | [Three restarts in 3.2 s](origin-at-scale.md#101-million-files) at 101 million files, in one run |
| 32 or 80 simultaneous workers behind a saturated proxy: twice a lone worker, 1.5 copies | [1.8 times, 2.0 in the worst run, and 1.09 copies](../docs/performance.md#workers-that-start-at-once); [1.5 and 1.35](saturated-links.md), loaded |
| A proxy is killed: 2 s more, and 1.1 times the WAN bytes | [0.8 s more at the median, 2.0 at p90 and none for the slowest job; no further bytes](separate-machines.md#a-killed-proxy), on 40 machines, in three runs with controls whose own spread is larger |
| A fifth of the workers are paused: 2 s more | [Nothing more](saturated-links.md#separate-machines) for 2,016 mounts, in one run |
| At most 20% of the peers' bytes leave a rack | 13 to 15% with two racks |
| The last of 120 proxies has a push within 1.3 times the links' bound | [1.16 to 1.25](replica-balancing.md), or, with one overloaded replica, 2.1 to 2.5 in two runs and 4.3 to 7.1 in later, loaded ones |
| `zenith exec` adds at most 0.2 s | [At most 0.04 s by the medians](pilot-jobs.md#measurements), for jobs of 4 MB to 1.6 GB, loaded |
| A worker whose other seven cores are busy is no slower than with 0.4.0 | [20.2 s against 22.5](../docs/performance.md#one-worker-reads-3-gb), or 19.7 (18.6 to 22.8) if 0.4.0 does not answer `open`. Both take ten times local disk. |
| The unseen job in a release of 400,000 files moves at most 1.3 times the LAN bytes of 0.4.0 | 1.12 |
| Absent names and `isatty` under a fifth of an unseen start | [13%](real-programs.md#a-long-search-path) by the medians, and 25% in one run |

The missed ones:

| Target | Result | Bottleneck |
|---|---|---|
| 40 machines and 190,000 files: 1.5 times the bound within 60 s, 2.5 within 1 s | [6.8 and 3.3](separate-machines.md#the-current-code-against-040); 0.4.0 has 4.5 and 4.6 on the same machines. Medians of three runs. The median job is 17% and 11% faster. | Steal time, the first use of memory, the unseen variant, and within 60 s jobs with many misses, probably from traces of the same storm |
| 190,000 files that the site ran: 1.8 times local disk, 12 CPU s, 300 MB | [2.3 times, 22 CPU s, 332 MB](../docs/performance.md#one-worker-reads-3-gb) | [The kernel's inodes and pages, zstd, and six threads that hand work to each other](dense-jobs.md) |
| The same, unseen, reading 80% of the release: 3 times; under half of it: 4 times | 4.9 and 7.2 times | Absent names that no trace holds, and the packages that a job enters before the bound on waste lets them be loaded |
| The same without history at a cold site: twice the WAN's time | 2.4 times for one worker. Eight machines took [2.4 times at the median](separate-machines.md#was-70320816-slower). | The job advances little until the WAN has finished |
| 20,000 files: seen in 0.8 of the time of 0.4.0; unseen within 1.3 times seen | 1.15 of a 0.4.0 that does not answer `open`, so slower; 1.6 times. Unseen takes 1.11 of that version's time, with 5% more LAN bytes. | Not profiled. The mount uses 0.7 and 2.1 CPU s more. |
| A million files | 17 times local disk and 693 MB, loaded. [Sampled traces](sampled-traces.md) then halved its waits; not timed on an idle machine. | The mount's CPU time; reports of replayed jobs become further, worse traces |
| Real programs within 1.2 times local disk, and ROOT 1.8 | [1.2 to 2.0; ROOT 2.8, and 5.0 if unseen](../docs/performance.md#real-programs). ROOT is 8 to 20% faster than with 0.4.0, and the others are level. | A fixed 0.2 to 1.3 s per program. [ROOT's budget](mapped-pages.md#times) holds blocks that it reads much later. |
| LAN bytes of 1.4 times the touched pages | 2.8 for SciPy, and 2.1 after a repack | It needs exact pages and a new layout. [Sampling](exact-sampling.md) caused more misses. |
| `worker/prefetch` and `trace` no larger | About 7,200 lines against 5,000, and 4,900 against 4,500 | [Nearly every predictor has a measured gain](real-programs.md#no-predictor-could-be-deleted) |
| 18 MB of LAN bytes for SciPy's patch releases; 5 and 4 MB after a first release | [28; 7 and 7](deltas.md) | Recompiled code, and traces that name whole chunks. The cold worker's limit forces a rewrite of the sparsest blocks. |
| A cold worker with deltas within 1.1 times | 1.14 at 190,000 files, with overlapping ranges; 1.07 after 30 generated releases | Not profiled |
| WAN bytes: 27 MB for SciPy's patch releases, and 1.5 times the need at a cold site | [33](../docs/performance.md#small-updates); [1.1 to 1.63](partial-packs.md) | The worker's own 28 MB; whole packs before the trace arrives |
| A job 1 s after a patch release within 1.25 times one after 15 s | [1.6 for SciPy; 1.18 for ROOT](partial-packs.md), which is 0.6 to 0.8 s slower than with whole packs | SciPy's early job waits for 47 MB. ROOT misses blocks that whole packs had covered. |
| 300 scattered files in half the time, with 15 MB on the LAN | [16 and 19 MB, and 0.6 and 0.9 of the time](partial-packs.md#scattered-files), loaded | Serial round trips |
| Up to 5,000 simultaneous mounts within 3 times a lone worker | [2,016 took 1.6 times, but 3.9 times the links' bound](saturated-links.md#separate-machines). 5,000 were not run. | The lone worker got only one proxy's rate, as it does [below about 60 Mbit/s](saturated-links.md#the-lone-worker) |
| A proxy is paused: 2 s more | 9.6 s more at the median for 2,016 mounts, in one run. Not run on the 40 machines. | Half of the links' capacity was gone |
| Peers cost nothing at an idle proxy | 0.73 against 0.68 s; nothing at a cold proxy | Peers send bytes that the proxy could |
| An unseen variant that arrives 3 s after its first job, within 1.2 times a seen one | [1.52](live-traces.md) | A follower cannot overtake the first job |
| An export at the link's rate | [1.1 times its time for a store, 1.2 to 1.3 for a tree and 1.6 for an image](exports.md#the-links-rate), at 1 Gbit/s, loaded | Probably the writing that follows the last 64 packs, which arrive together |
| A one-file publish within 2 s during `cp --allow overwrite` | [p99 3.3 and 6.3 s in two runs, and at most 8 s](origin-at-scale.md#101-million-files), for a release of 2 million files, loaded | The origin compares the trees under the commit lock |
| `cp --force` independent of its subtree; trace index updates in proportion to the change | [Not built](origin-at-scale.md#not-built): 149 s for 2 million files; 70 ms for a full index | New directory mtimes need the trees' difference; the index is stored as one file |
| `.ci/run` in 15 minutes on 32 cores | Over 20 minutes | clang-tidy, two sanitizer builds and the tests of real time. [Unity builds](ci-determinism.md) were not built. |

The final series also found these, for which no target exists:

- **A profile at a cold site had become slower.** At 92560db4, ROOT took 14 to 16 s, against 10 with 0.4.0 and 12 with CernVM-FS's file bundles: hinted ranges left 620 WAN requests instead of 259.
  With 427e82f2 it takes 11.2 s against 9.7, and SciPy 7.1 against 6.4.
- **Publishing had become slower,** by 11 CPU s for 237,500 files, until [68b443cf](attribute-lookups.md).
- **A pinned job of 190,000 files on a warm mount takes 9.7 s after any publish,** twice as long as on a cold worker with a trace. It looks up its directories and absent names again.
  0.4.0 took 9.1 s without answering `open`. The first guess, an overflow of the model of the page cache, was wrong: four times its size gave 6.0 s against 6.8, in single runs.

## Noticed and left alone

[The known issues](../docs/known-issues.md) have what users can meet. These are not in them:

- A proxy ignores `Content-Range`. Workers detect the wrong bytes, and have the pack replaced.
- A store export that resumes after a purge keeps the packs of its first attempt until `--prune`. Found by reading.
- `publish --if-changed` exits with 0 for an unchanged image even if the revision that holds it is unconfirmed. Found by reading.
- After a real job of 260,000 files, the origin held a trace of 175,000 two minutes later. It was seen once, and not examined.
- The CSI plugin accepts a second publish of a target with another repository.
- A job that names a revision which a store lacks starts, and then gets `EIO`.
- An imported top directory can get the time of the import as its mtime.
- A mount's `replay_count` never decreases, so every later job counts as sharing its traces.
- `UpstreamBalancerTest` assumes that a response takes under 0.6 s. At a load of over 500 on 32 cores, 9 of 72 runs failed or timed out. At least one was such a delay; a test with a stopped clock, since replaced, may have caused the three timeouts.
- Six jobs under a memory limit of 256 MiB take [1.9 to 3.7 times](fault-sweep.md) their time without it, as with 0.4.0.

## Not tried

- Keeping the traces of a storm's first jobs from misleading its later ones, and looking for inherited traces again after a job's start.
- Sharing unchanged directories between pinned revisions.
- Exchanging traces between peers.
- The share of the real programs' gain that comes from the servers' traces, and not from the worker, was not separated.
