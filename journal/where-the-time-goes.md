# Where a storm's time goes, at 92560db4

> [storm-after-publish.md](storm-after-publish.md) has the table after the changes that this one led to.

Models made these measurements.

**Method.** `bench/run storm-*` with `--files 190000 --mean-file-size 15600`: each job reads 3 GB and checks every byte. There were 40 workers of 8 cores,
two proxies and peer exchange, on separate, shared AMD EPYC virtual machines with Linux 7.3 and `--touch-memory-mb 8000`. The LAN had 2 ms, and the WAN 100 ms and 1 Gbit/s.
Traffic passes through tunnels that use the machines' cores. Eight workers had run three of the four variants on the previous release, so four workers ran an *unseen* one.
[experiments/time_accounting](experiments/time_accounting) samples each machine and the job's thread; its `results/` has every worker. **Each storm is one run, and no job failed.**
The job has the full size, but the site does not: the target is 5,000 workers.

## The time and the limit

**The limit is 3.5 s** for the slowest machine, and 2.6 s for the median one. It is the longer of the job on warm local disk (2.3 to 3.0 s) and a plain download of its
985 MB of compressed files (283 to 598 MB/s), measured on seven of the machines. The WAN needs 1.9 s for the release's 231 new MB.

Cells are the seconds from a worker's arrival until half of the workers, 90% and the last had finished that phase.

| Storm | Mounted | A tenth read | Half read | **Finished** | Long tail | Last / limit |
|---|---|---|---|---|---|---|
| `spread`: within 60 s, from 15 s after the publish | 0.1, 0.4, 1.3 | 1.8, 2.8, 8.5 | 5.0, 8.1, 19.6 | **7.8, 12.7, 35.0** | 22.3 | 10 |
| `burst`: within 1 s, 15 s after the publish | 0.1, 0.1, 0.1 | 1.9, 3.0, 5.7 | 5.5, 8.5, 13.8 | **9.1, 13.6, 18.1** | 4.5 | 5.2 |
| `paused`: the same, and one proxy is paused after 0.5 s | 0.1, 0.3, 0.4 | 2.9, 3.9, 6.2 | 6.9, 12.4, 15.5 | **10.5, 17.9, 20.7** | 2.8 | 5.9 |
| `early`: within 1 s, **2 s after the publish** | 0.1, 0.1, 0.1 | 5.8, 6.5, 7.9 | 18.1, 19.0, 25.8 | **24.8, 27.6, 32.9** | 5.3 | 9.4 |

## What the first 90% did

Means per worker, in seconds. A job has one thread.

| | `spread` | `burst` | `paused` | `early` |
|---|---|---|---|---|
| The job, in all | 8.2 | 9.4 | 10.9 | 24.8 |
| On a core (2.6 in all on local disk) | 4.0 | 4.2 | 4.2 | 6.5 |
| Waiting for a core | 0.6 | 0.7 | 0.8 | 0.8 |
| Waiting in `read` | 2.9 | 3.8 | 4.9 | 12.6 |
| Waiting in `stat`, which in this job asks for absent names | 0.3 | 0.6 | 0.6 | 4.0 |
| Mounting, and waiting in `open` and listings | 0.3 | 0.2 | 0.3 | 1.0 |
| The machine's cores: busy, stolen by the host, idle or waiting for the disk | 55%, 11%, 34% | 55%, 11%, 34% | 50%, 12%, 38% | 37%, 7%, 56% |
| CPU s of the mount daemon; of the preload process | 13.4; 12.9 | 15.3; 13.3 | 15.9; 14.0 | 29.0; 20.4 |
| MB received; sent to peers | 1,092; 224 | 1,105; 1,000 | 1,106; 1,010 | 1,249; 1,265 |
| Seconds that those received bytes need at the median download rate | 2.3 | 2.3 | 2.3 | 2.7 |
| The cache disk was busy, behind the job | 1.2 | 1.5 | 1.5 | 1.7 |

Each proxy used at most a quarter of its four cores. A mount's peak memory was 340 to 490 MB.

## Why the last ones were last

1. **`early`: everybody waited, because nobody had a trace.** No job replayed an inherited trace, not even in its last second, although the WAN had little to do.
   Jobs had 400 to 1,600 misses instead of 100, and most stored 4 GB of pages to read 2.7. The benchmark's default delay of 15 s hides this, but it is the main job. On one machine, the origin needed 9 to 13 s on one thread to inherit the traces, and a job asks for them only once.
2. **More work: the unseen variant.** Its four jobs were the last four in `burst` and `paused`, and three of the last four in `spread`. They cause 200,000 requests instead of
   110,000. In `burst` each waited 8.6 s in `read` and 2.9 s in `stat`, while half of its cores were idle. Late arrivals in `spread` had a live trace and few misses, and still waited 2.8 s or more in `stat`.
3. **A slower machine.** Among the 36 seen jobs, start time follows steal time (r = 0.92 to 0.96). In `spread`, the 23 with under 5 s of it had a median of 6.7 s. The job of 35 s was
   an unseen one with 139 s of steal time, and spent 15 s in `stat`. Steal time appears where threads wake each other often, so fewer round trips should shrink it; that is a guess.
4. **The paused proxy** cost 1.4 s at the median and 2.6 s at the end, and at most 5 MB more on the WAN.

No seen job had many times the usual misses, so these runs do not support the idea that traces learned in the same storm mislead later jobs.

**Why a seen job sleeps.** In `spread` it has 70 misses, yet sleeps 2.9 s in `read`. I suspected checkpoints, but on one machine 76% of that time went to reads that overtook the preloader, and 13% to
checkpoints. **Not explained:** a job needs 1.4 s more on its core than on local disk.

## One machine

[targets.md](targets.md) has the figures for one worker.
