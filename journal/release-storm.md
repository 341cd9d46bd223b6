# The storm at full size: 3 GB on each machine

This entry has four series in order: 400 machines with 58d9ae8, [prototypes on 514d599](#prototypes-on-514d599), [the prefetch pipeline](#with-the-prefetch-pipeline),
and [the simpler peer policy](#with-the-simpler-peer-policy).

**Problem.** Earlier storms read at most 40 MB per worker. With 3 GB on 100 machines that arrived within 30 s at cold proxies, 0.1.0 had a p99 of
145 s, and of 41 s with peer exchange. The targets were a p99 within 1.5 times that of the machines' lower bound, and a third of 0.1.0's. **Both are missed.**

[The benchmark](../bench/README.md#a-release-storm) ran on virtual machines with Linux 7.3: workers of 4 vCPUs with one mount each, two proxies of 8 vCPUs,
a LAN round trip of 3 ms, and a WAN of 100 ms and 1 Gbit/s. Traffic passed through tunnels that use the machines' own cores, and core speeds vary by up to a factor of two.
Eight workers had run the first release, and nobody recorded or warmed anything. Jobs check every byte. **Each row is one run.** No job failed in any.

| Workers | Code | Release | p50, p99, max, s | p99 of the bound, s | Mount's CPU s | GB from the proxies |
|---|---|---|---|---|---|---|
| 100, all new | Just before 8e4a1fe | 2 | 11.7, 14.9, 15.1 | 4.7 | 30 | 11.2 |
| The same 100 | 0.1.0 with peers | 2 | 24.4, 39.2, 41.1 | | 25 | 1.4 |
| **400, of which 300 new** | **58d9ae8** | 2 | **10.6, 14.9, 17.1** | 4.4 | 28 | 17.9 |
| The same 400 | 0.1.0 with peers | 3 | 23.8, 33.9, 47.2 | | 21 | 1.5 |
| 50 | 58d9ae8 | 2 | 6.6, 11.9, 11.9 | | 15 | 4.4 |
| 100 | 58d9ae8 | 2 | 6.6, 11.1, 11.2 | | 15 | 4.6 |
| 100 | 58d9ae8, proxies alone | 3 | 30.9, 58.9, 61.8 | | 16 | 112 |
| 396 | 13bf995 | 2 | 9.7, **19.0**, 20.1 | | 19 | 12.0 |
| 100, twelve scipy programs | Just before 8e4a1fe | 2 | 1.7, 3.5, 4.2 | 2.0 | 0.9 | 3.2 |

The proxies had fetched 360 of their 369 MB before the first of the 400 arrived. p99 grew by 25% from 50 to 400 workers, where the target was 20%, but the
smaller storms ran on machines that had been used, as four sites at once. Two machines joined the storm of 13bf995 after their arrival times and displaced two results, so it has 396.

## The bottleneck is the worker's CPU

A slow worker's four cores are busy for 80 to 90% of its start. The median machine downloads 418 MB/s, and runs the job from warm local disk in 0.8 s.

**On a new virtual machine, half of that CPU time is the first use of memory,** which the host has yet to back: the job and the cache fill 4.2 GB of page cache.
Touching the memory minutes earlier did not help, because the guest returns free pages. Holding 12 GB until 1.5 s before the arrival (`--touch-memory-mb`) removed
those faults from the profile, and gave 16 CPU s and a p50 of 9.1 s. But p99 was still 13.3 s, on the fifth release and with ten times the hedges, which I did not explain. No 3 GB row above uses
it; the scipy row holds 3 GB. Without the faults, one machine spent 21% of its time on decoding and storing pages, 14% in the tunnel, 9% on receiving and verifying, and 3% on cache writes. It was idle for 34%.

**On used machines, the tail is the first arrivals.** They upload three times their download while their own job starts.

**Later releases are slower.** The job made 7,000 requests on release 2 and about 9,000 on release 4.

**Replay got worse between 58d9ae8 and 13bf995.** The four variants' median read misses rose from 142, 364, 201 and 308 to 274, 926, 1,482 and 840.
I suspect 0df5d01, since what a heuristic preloads for the predecessor's jobs may be missing from their traces. In one local run with 3,000 files,
turning off its preloading of directories reduced three successor jobs' FUSE reads from 571, 445 and 584 to 161, 196 and 440.

## Faults

100 workers, code 58d9ae8, with the fault 30 s into the window. The rows are from three sets of machines, so differences of 2 s mean little.

| Fault | Release | p50, p99, max, s |
|---|---|---|
| None | 3 | 7.9, 14.3, 14.5 |
| A proxy is killed | 3 | 7.1, 12.8, 13.1 |
| A proxy is paused | 3 | 8.1, 12.3, 13.1 |
| The replica is paused | 4 | 8.5, 13.7, 14.0 |
| Every fifth worker is paused | 4 | 8.4, 16.5, 16.5; the four slowest jobs had ended before the fault |
| None, but started jobs keep all cores busy | 4 | 7.8, 15.1, 16.3 |

**A paused proxy first gave a maximum of 33.8 s.** A new mount asked one proxy for the trace index, once. If that was the paused one, the job ran without a trace.
The request is now hedged.

Busy jobs got 92% of the CPU time that they asked for during the rest of the storm: 98% on machines that uploaded under 100 MB, and 90% on those that uploaded over 1.5 GB.
That misses the target of a slowdown under 5%. The tunnel does not share the upload threads' low priority; I did not separate its part.

With a peer port that refuses connections, 20 workers that arrived within 10 s had a p50 of 18.8 and 21.8 s and a maximum of 24.1 and 28.3 s. Alternating runs
without peer exchange had 17.9 and 21.3 s, and 24.1 and 27.3 s. I timed neither a port that drops packets nor unrelated jobs.

## What did not work

- **A window of 3 MiB at the peers, instead of 8,** was to shorten the queue ahead of a miss. p99 was 13.9 s against 11.1 s, on other machines.
- **The first lower bound flattered us.** Four bulk streams from one neighbour reached 24 to 343 MB/s, so Zenith seemed three times as fast as a plain download.
  Requests of 1 MiB to eight idle workers reach about four times that median. The earlier estimate of 10 to 15 s for this download was also too high.
- **Killing a paused mount, its job and its namespace at once** left one of 20 machines with a preload thread that waited for a locked page, and could not be killed.
  The benchmark now resumes such a mount.

## Prototypes on 514d599

The same setup, with workers of 4 and 8 vCPUs. Each row is one run, and "touched" means `--touch-memory-mb 12000`. Cells are p50 and the slowest job, in seconds.

| Workers | Code | 4 cores | 8 cores | Mount's CPU s |
|---|---|---|---|---|
| 60 and 30, in 60 s | 514d599, release 2 | 10.0, 20.1 | 6.3, 9.2 | 28 |
| | Release 3, touched | 7.5, 15.4 | 6.7, 16.6 | 13 |
| 30 and 30, in 40 s | 514d599, touched | 6.8, 17.5 | 6.1, 17.7 | 11, 14 |
| | Again | 8.1, 23.4 | 7.1, 21.6 | 13, 15 |
| | Replay that ignores the job's position, touched | 6.8, 9.5 | 5.1, 7.8 | 12, 14 |
| | Again | 6.9, 10.3 | 4.8, 10.7 | 13, 13 |
| | With shared buffers, `O_DIRECT` and two hash streams | 6.8, 9.3 | 5.1, 9.3 | 12, 14 |
| | That replay, untouched | 7.8, 11.3 | 4.8, 8.1 | 21, 22 |
| | With those CPU changes, untouched | 6.5, 10.9 | 4.7, 9.3 | 15, 19 |

The bound's p99 was 4.5 s. In the first row, the five slowest jobs ran the rarest variant, with 880 misses against 105, so blaming the CPU alone was wrong. One of its mounts
failed because its metrics port was in use; the benchmark now reserves that port. The CPU changes gained only on untouched memory. Touching it raised a worker's hedges from 30 to 75 to about 250.

| Real programs outside the corpus, 90 workers in 30 s | p50, p99 | Again on the warm mount |
|---|---|---|
| A large Python application, on its next minor release | 7.7, 12.6 | 4.5, 7.3 |
| The same later, with a proxy paused after 10 s; each new mount then took 1.6 s | 6.7, 10.7 | 4.4, 7.5 |
| A job of 23 MB, two major versions later | 0.7, 1.1 | 0.3, 0.4 |

## With the prefetch pipeline

Memory is untouched, and the history, of twelve workers, lacks the rarest of the four variants (`--omit-variant 3`). Each storm starts from a copy of that history.
[earlier-performance.md](earlier-performance.md#a-storm) has the final runs, and [peer-sets.md](peer-sets.md#windows-hedges-and-starting-peers) those that chose the peer rules.
These observations are from 30 workers with 4 cores and 30 with 8, on commits up to d79d4dc.

- **The tail is the variant that the site never ran.** On 8 cores it took 6.1 s at best and 8 to 10 s early in a storm, where the others take 4. It made 25,000 FUSE requests instead
  of 13,000, had about 280 misses, and ran for up to 2 s after its last download. Its reports did not help later jobs; e46194f addresses that.
- **Four cores are the limit of the other variants:** 3.5 are busy throughout.
- **A machine's first storm is its slowest.** The mount used 30 CPU s instead of 17, and p50 was 6.5 and 11.2 s instead of 4.7 and 7.1. Later storms find part of the memory still backed by the host.
- **Steal time sets single results.** The slowest job of several runs had 12 to 40 s of it.
- **Tuning the executor,** as the mean on 8 and 4 cores, from 5.7 and 7.7 s: a window of 64 MiB gave 5.4 and 7.1 s. An initial waste budget 600 MiB larger gave 5.7 and 7.7 s, and
  two jobs fetched almost nothing speculative for 6 s. I suspect the lookahead limit, which also blocks the urgent stream.
- **Some late arrivals replayed only at their job's pace** at 6d94997, and took 10 to 14 s. It did not recur in a logged run at 60bd69d, and I did not find the cause.
- **Peers against proxies alone,** with eight workers in 10 s, twice each: a mean of 5.7 and 5.5 s against 8.1 and 7.9 s. A blocked port and unrelated jobs were not timed again.
- **Jobs that go on computing** got 94% of the CPU time that they asked for on 8 cores, and 88% on 4, in one run. That includes steal time and the tunnels, and misses the target of 95%.
- **`--fast-decompression`** gained nothing on generated content in one run: p50 was 5.4 and 7.3 s against 4.6 and 7.0 s. Real programs were not tried.

**The final series is incomplete.** One attempt hung, because idle machines entered a storm's barriers early, and in the next the origin's disk filled up. So it has two
alternating pairs instead of three, few faults, and no storm of 50 new machines to compare with the 200. Its storms of 60 machines lasted 20 s instead of 60,
and ran beside the 200. With over 256 machines, the test network also delays the first packets between two of them.

**The target of 1.5 times the bound is missed:** 200 new machines had a p99 of 11.6 s, 2.1 times their bound's. The five slowest jobs ran the absent variant and arrived in the first 8 s; that variant's
mean was 8.4 s and the others' 5.6. The mounts used 30 CPU s. Killing a fifth of 60 workers raised the slowest job on 8 cores by 3.3 s, which misses the limit of 3 s, although that job had 24 s of steal
time. A paused proxy added 0.3 s. A killed proxy, a paused replica and paused workers were not run again.

## With the simpler peer policy

[earlier-performance.md](earlier-performance.md#a-storm) has five alternating runs at 51c636d, and [peer-sets.md](peer-sets.md#a-review-and-three-rules-deleted) the runs that chose the rules.
The slowest job on 8 cores took 9.7 to 10.9 s, and 16.6 and 18.4 s with 514d599.

**The first arrivals are limited by their own link.** On three of them, the median TCP round trip was 13 to 22 ms instead of 3, to peers and proxies alike, while about half of the cores
were idle. Each uploaded about twice what it downloaded. The variant without history waits for 200 to 500 demand fetches at that latency, so a
hundred serial misses cost it about 2 s. It was the tail under every peer rule.

| Check | Code | Result |
|---|---|---|
| Twelve SciPy programs by Zipf's law, 12 workers with 4 cores in 3 s | 993cbf0 with the backoff | Slowest 3.1 and 3.9 s; without peers 3.9 and 3.6 s |
| Every fifth of 30 workers with 8 cores paused in mid-window | Nearly 9aa65f1 | Slowest 10.2 s; 10.6 s in the run before, without a fault |

**Two benchmark failures cost most of the final series.** One of 200 machines had no network links. The origin waited for it for one barrier timeout and then went on, but the proxies had
the same timeout and had just exited. Later, two of 60 workers needed over 70 s, our timeout, to copy the release and run the job locally; we did not find out why. Each following barrier then waited for them again, and the
storm's finished results were never written. Now a machine waits as long as the origin answers, the later barriers count only the remaining machines, and results are written before the bounds are measured.

So these were **not measured** with this code: 200 machines, the lower bound, the growth of p99, 19ae344, a third run of 514d599, faults other than paused workers, and the CPU share of running jobs.
The report now shows steal time beside that share, which may explain the earlier 94%.
