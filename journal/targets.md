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

## Missed by the fixes of 0.5.0

| Target | Result | Bottleneck |
|---|---|---|
| An exact bound on waste without a slower start | A predicted job of 900 MB starts 14 to 27% later, on a loaded machine | [The bound](proven-use.md) makes a job request half of its bytes beyond 60 MB |
| `.ci/run` in 15 minutes on 32 cores | 16 minutes with a warm ccache, and 20 with a partly cold one | clang-tidy and then the fuzzers take 8 minutes, and the tests of real time 5.5. [Unity builds](ci-determinism.md) were not built. |

## Not tried

- An unseen job of 190,000 files takes 2.6 times as long as a known one. Its requests have not been logged, and it is now the largest gap.
- Interning the directories of trace paths would save about 35 MB for such a job.
- Fetching the untraced files of a package that an unordered job enters could save a quarter of its misses.
- The share of the real programs' gain that comes from the servers' traces, and not from the worker, was not separated.
