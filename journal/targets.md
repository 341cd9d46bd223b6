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

The linked entries have the methods. Unless stated, a result is the median of three runs.

| Met | Result |
|---|---|
| The bound on waste in every run | [Also without a Zenith proxy](watched-reads.md) |
| LAN bytes with the predecessor, if that has start packs: 5, 4 and 35 MB | [3.8, 3.1 and 33.3](deltas.md) for SciPy at a new prefix, a PyTorch rebuild and a ROOT patch release |
| A cold worker after 30 releases with deltas, within 1.1 times | Bytes 0.97, time 1.07 (loaded machine, seven runs) |
| A small publish behind a large one within 2 s | [0.33 to 0.76 s instead of 24](upload-copies.md), behind 306 MB on a loaded machine. Not measured at 100 million files. |
| A cleanly stopped replica votes within 5 s | [0.2 s at 8 million files](clean-stop.md), in one run. It still needs one `stat` per object. |
| 32 simultaneous workers behind a saturated proxy: twice a lone worker, 1.5 copies | [1.4 times and 1.17 copies](block-claims.md), on a loaded machine |
| A proxy is killed or paused: 2 s more, 1.1 times the WAN bytes | [0.2 and 1.3 s, and no further bytes](siblings.md), for 12 workers of 78 MB |
| At most 20% of the peers' bytes leave a rack | 13 to 15% with two racks |
| The last of 120 proxies has a push within 1.3 times the links' bound | [1.16 to 1.25](replica-balancing.md), or 2.1 to 2.5 with one overloaded replica |
| `zenith exec` adds at most 0.2 s | [For a small job](pilot-jobs.md). A job of 1.5 GB took 0.1 to 1.8 s longer, on a loaded machine. |

The missed ones:

| Target | Result | Bottleneck |
|---|---|---|
| 190,000 files that the site ran: 1.8 times local disk, 12 CPU s, 300 MB | [2.2 times, 20 CPU s, 342 MB](bulk-subtrees.md) | The kernel's inodes and pages, zstd, and 47,500 preloaded absent names |
| The same, unseen, reading 80% of the release: 3 times; under half of it: 4 times | 5.2 and 8.0 times | Absent names that no trace holds, and the packages that a job enters before the bound on waste lets them be loaded |
| The same without history at a cold site: twice the WAN's time | 2.6 times | The job advances little until the WAN has finished |
| LAN bytes of 1.4 times the touched pages | [2.2 and 2.9](exact-sampling.md) for SciPy and PyTorch, in single runs | Whole blocks without a repack, and read-ahead around exact ranges. Sampling caused more misses, and was not adopted. |
| `worker/prefetch` and `trace` no larger | 6,504 lines against 5,194, and 4,820 against 4,484 | Real programs are tuned on the older predictors. Inheritance is still per file. |
| 18 MB of LAN bytes for SciPy's patch releases; all four pairs after a first release | [30.3](deltas.md); and 33 to 51 MB | Recompiled code, and traces that name whole chunks. Keeping a first release's layout costs a cold worker 27%. |
| A publish with deltas within 1.5 times | 1.7 for SciPy's patch releases, and 1.1 to 1.44 otherwise | The predecessor's download does not overlap the matching |
| A site's WAN bytes within 1.5 times its need | Pushes of 34 to 97 MB with the predecessor | Proxies cache whole packs, and untraced files have no deltas |
| 300 scattered files in half the time, with 15 MB on the LAN | [0.8 of the time](early-ranges.md). The LAN bytes are unchanged. | Serial round trips |
| Up to 5,000 simultaneous mounts within 3 times a lone worker | [80 real mounts took 2.2 and 5.7 times](block-claims.md), in two runs. The simulation gives 0.9 for that case, so its 1.6 for 5,000 is not trusted. | Waits for grants time out. Packet loss is suspected, and is not simulated. |
| Peers cost nothing at an idle proxy | 6 to 12% slower, with overlapping ranges | Not examined |
| An unseen variant that arrives 3 s after its first job, within 1.2 times a seen one | [1.55](live-traces.md) | A follower cannot overtake the first job |
| An export at the link's rate | [51 to 66 s for a SquashFS image of 1.5 GB](exports.md), on a loaded machine | Probably gzip |
| `.ci/run` in 15 minutes on 32 cores | 16 minutes with a warm ccache, and over 25 with a cold one | clang-tidy and then the fuzzers take 8 minutes, and the tests of real time 5.5. [Unity builds](ci-determinism.md) were not built. |

## Not tried

- Caching blocks instead of packs at a proxy, and deltas for untraced files.
- Loading a package at its `LOOKUP`, and storing a slice's directories as their blocks arrive.
- Exchanging traces and the first catalogs between peers.
- The share of the real programs' gain that comes from the servers' traces, and not from the worker, was not separated.
