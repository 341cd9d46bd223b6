# The storm of 190,000 files on 40 machines

The series are in order, and [the final one](#the-current-code-against-040) has the current figures.

**Question.** With per-directory traces, watches, block claims and live traces, is the slowest of 40 separate workers within 1.5 times its lower bound when they
arrive within 60 s, and within 2.5 times when they arrive within 1 s? With 0.4.0 it was 5.2 and 6.7 times. One machine cannot answer that: each worker needs eight cores and 4 GB of page cache.

Virtual machines with 8 cores, Linux 7.3 and untouched memory: two proxies, a LAN of 2 ms, and a WAN of 100 ms and 1 Gbit/s. Traffic passes through tunnels that use the
machines' cores. The history, of eight workers, lacks the rarest of four variants. Each row is one run, and jobs check every byte.

| Code | Arrivals | p50, s | Slowest, s | Mount's CPU s | Remark |
|---|---|---|---|---|---|
| 0.4.0, on other machines | 60 s | 8.8 | 22.1 | 40 | |
| f5b528cb | 20 s, 8 workers, no history | 26.0 | 32.2 | 53 | 0.4.0 took 53.0 and 67.8 s |
| f5b528cb | 60 s | 13.7 | 35.3 | 54 | The slowest job had 184 s of steal time, and the next 98 s. The bound's p99 was 8.3 s. |
| f5b528cb | 1 s | About 19 | About 37 | | Read from the mounts' counters, because the run was ended before it wrote its results |
| 70320816, on other machines | 20 s, 8 workers, no history | 40.7 | 48.8 | 55 | Slower; the [peer rules](saturated-links.md#a-cold-site) were not shown to be the cause |
| 70320816 | 60 s | 10.8 | 33.2 | 40 | 5.3 times the bound of 6.3 s, which only 20 machines measured |
| 70320816 | 1 s | 19.6 | 36.2 | 49 | 5.8 times the bound. The slowest job had 185 s of steal time. |
| 70320816 | 4 s, one proxy killed after 2 s | 30.2 | 44.5 | 50 | 268 MB on the WAN, against 273 without a fault. No control with that window. |

**The gains on one machine did not carry over.** That benchmark runs one job at a time, and hid three costs:

- A mount served 95,000 to 185,000 requests, nearly all from its own preloader: absent names and listings. On these machines, waking a thread on another core is expensive.
- Once live traces of other variants existed, a seen variant preloaded their absent names too, and its misses rose from about 50 to up to 650.
- Jobs of the unseen variant stored up to 6.3 GB of pages for a release of 3.7 GB.

With 70320816, the most common variants make 100,000 requests again, and late arrivals without steal time take 6 to 9 s. But **no push had begun when the storms started,** 15 s after
the publish, so the early jobs waited for the WAN. With f5b528cb the proxies had 274 of 311 MB by then. The variant without history, and one other, still make 180,000 requests.

In the first series, one machine that was too slow to measure its bound held a barrier for 400 s, which cost the other planned storms.

## Was 70320816 slower?

Its series and that of f5b528cb ran on different machines, so only one set of machines could tell. Eight workers ran e6e365af, which has [two fixes](partial-packs.md), and then f5b528cb, once each.
Cells are p50 and the slowest job, in seconds.

| Code | No history, within 20 s | The next release, within 1 s | WAN MB before that storm, of all |
|---|---|---|---|
| e6e365af | 26.6, 38.1 | 9.3, 15.7 | 257 of 259 |
| f5b528cb | 30.6, 37.9 | 9.3, 16.5 | 263 of 263 |

The push works, and neither a loss nor a gain shows. The 40 machines were not run again, so their rows for 70320816 include a missing push.

## Where a mount's time goes on those machines

**Question,** written before the run. A mount takes 20 CPU s for this job on one machine, and 40 to 50 on separate ones. Which functions account for the difference, and is the current code
slower there than 0.4.0? The suspects, memory that the host has yet to back and the tunnels, do not exist on one machine. Eight workers and three servers suffice.

**Answer: the host's page faults, wake-ups and steal time, and 92560db4 is level with 0.4.0.** `perf` sampled all cores during one job each. Cells are CPU seconds.

| Job | Seconds | Store threads; of that, first use of memory | Lookup threads | FUSE readers | Tunnel | Idle | Requests |
|---|---|---|---|---|---|---|---|
| Seen | 8.6 | 15.3; 8.3 | 4.3 | 3.6 | 3.1 | 14.9 | 108,000 |
| Unseen, with 8 s of steal time | 18.5 | 18.6; 9.2 | 7.5 | 8.4 | 5.6 | 74.6 | 203,000 |
| Unseen, with 65 s of steal time | 29.9 | 25.2; 12.1 | 18.9 | 15.0 | 9.2 | 113.9 | 203,000 |

A seen job is limited by CPU time. The unseen one leaves over half of the machine idle. On a contended host, its lookup threads and readers spend half of their time on wake-ups and on the lock of
FUSE's input queue. In its last 3 s only the job runs, probably on its absent names.

Each row below is one run with arrivals within 1 s, in this order. **No experiment gained more than the noise,** so none was kept.

| Code | p50, s | The unseen job, s | Median steal time, s |
|---|---|---|---|
| 92560db4 | 9.3 | 18.5 | 6.7 |
| 0.4.0 | 10.2 | 19.7 | 7.3 |
| 12 GB touched before the arrival | 8.8 | 16.0 | 4.6 |
| `--poll-time 0` | 7.6 | 14.8 | 1.6 |
| Unchanged | 7.3 | 14.8 | 1.6 |
| A prefetch window of 72 MiB instead of 24 | 8.0 | 16.5 | 3.3 |
| The package that a job has entered is fetched as demand | 6.9 | 16.0 | 4.4 |
| Unchanged | 8.0 | 15.5 | 2.9 |
| Both of those | 10.1 | 16.6 | 10.9 |
| The unseen job has no peers | 10.2 | 21.5 | 15.0 |

So my guess was wrong that an entered package queues behind the lookahead at the peers. With arrivals within 20 s, 92560db4 took 9.2 and 29.9 s, and 0.4.0 8.8 and 24.1 s with less than half of the
steal time. Without history they took 29.1 and 58.2 s at the median.

**Inherited traces arrive 9 s after the publish.** In one storm that began after 8 s instead of 15, the two jobs that arrived after 8.8 s took 9 and 10 s. The six earlier ones took 18 to 25 s, and
replayed no trace, because a job does not look for its release in the index again. That is not fixed.

**The bound's local run** used a copy on disk, which half of the machines had not finished after 100 s. With 32 processes that copy into tmpfs, all bounds take 40 s. The job is slower there, 2.2 to 2.6 s against
1.9 to 2.4 on the same four machines, so a bound that it sets is about 15% too generous.

## The current code against 0.4.0

**Question,** written before the run. On the same 40 machines, in three alternating runs each, is the current code faster than 0.4.0 for arrivals within 60 s and within 1 s, and how far is each from the
lower bound? What does a killed proxy cost, against a control with the same arrivals? Every earlier comparison with 0.4.0 was between different machines, whose speeds differ by up to a factor of two.

**Answer: a typical job is 10 to 20% faster, and the slowest is not reliably so.** The code is 53bd5f6e, and [the manual](../docs/performance.md) has the method. The rows are in the order of the runs.
Each system had a history storm of its own, and a discarded storm of 0.4.0 came first (20.4 and 35.5 s), since 32 machines were new. No job failed.

| System | Arrivals, s | p50, s | p90 | Slowest | Its steal time | Slowest with under 20 s of steal time | Unseen variant, median | Median steal time | GB from the proxies |
|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 60 | 12.1 | 21.1 | 28.7 | 113 | 19.0 | 15.4 | 8 | 3.3 |
| 0.5.0 | 60 | 10.0 | 15.6 | 23.1 | 68 | 15.5 | 11.5 | 11 | 3.7 |
| 0.5.0 | 1 | 10.8 | 16.9 | 22.2 | 97 | 15.6 | 15.6 | 8 | 1.7 |
| 0.4.0 | 1 | 15.4 | 23.1 | 91.7 | 180 | 23.1 | 21.6 | 19 | 6.2 |
| 0.5.0 | 60 | 10.6 | 16.4 | 54.6 | 212 | 16.9 | 12.7 | 10 | 2.6 |
| 0.4.0 | 60 | 12.3 | 21.4 | 39.5 | 82 | 22.0 | 21.4 | 6 | 3.3 |
| 0.4.0 | 1 | 12.0 | 24.8 | 29.2 | 34 | 25.3 | 24.8 | 9 | 7.0 |
| 0.5.0 | 1 | 9.8 | 16.8 | 21.9 | 62 | 16.8 | 16.8 | 6 | 1.8 |
| 0.4.0 | 60 | 10.0 | 21.5 | 30.0 | 58 | 21.5 | 22.9 | 8 | 2.5 |
| 0.5.0 | 60 | 9.1 | 18.8 | 45.5 | 164 | 14.4 | 12.6 | 7 | 6.2 |
| 0.4.0 | 1 | 12.1 | 21.4 | 30.5 | 55 | 21.6 | 23.7 | 17 | 7.5 |
| 0.5.0 | 1 | 11.1 | 17.9 | 19.6 | 46 | 17.0 | 17.0 | 16 | 1.7 |

The bounds of 39 machines were 2.1 to 6.7 s, with a median of 3.0. The download sets the high ones, and local runs took 2.1 to 3.4 s. One machine was dropped as a straggler.
One had Linux 6.18, where 0.4.0 answers each `open`; that is the job of 91.7 s, and the next took 26.5.

**Within 60 s, the slowest job of 0.5.0 is slower than that of 0.4.0, and steal time is only a part of the cause.** It was the same machine in all three runs, on a contended host. But it also ran
the second variant, which the site had seen, with 600 to 1,300 misses instead of about 60. In each run, two of that variant's 13 jobs did so, all of which arrived between 21 and 30 s, and one took 15 s without steal time.
With 0.4.0, two to seven jobs of the same variant had about 550 misses, from 30 s on. No job of 0.5.0 did in the storms of 1 s, and the two that I examined had received no live trace.

**Question,** written before the run: do traces that the origin learns during the storm mislead those jobs? One more storm of 60 s with `--no-trace-reports` answers that.

**They probably do.** In that one run, no job of a seen variant had over 117 misses, and the contended machine took 22.6 s. The other figures were 9.4, 17.9 and 28.9 s. The unseen variant
then took 17.9 s at the median instead of 12, so learning is still a gain. My guess, which I did not test, is that a replayed job's report keeps the order of its packages but not of their files, and that a later
job of that variant follows that report. It is not fixed.

The histories, of eight workers at a cold site, took 36.7 and 43.9 s with 0.5.0, and 47.8 and 52.0 s with 0.4.0, in one run each.

## A killed proxy

The same machines and code, with arrivals within 4 s, and the fault after 2 s. The rows are in the order of the runs, and no job failed.

| Fault | p50, s | p90 | Slowest | Unseen variant, median | Median steal time | WAN MB during the storm |
|---|---|---|---|---|---|---|
| Killed | 11.3 | 18.0 | 25.9 | 16.5 | 15 | 5 |
| None | 10.4 | 16.5 | 22.8 | 16.3 | 13 | 7 |
| None | 13.0 | 19.4 | 33.5 | 20.4 | 22 | 7 |
| Killed | 11.1 | 21.4 | 28.6 | 22.0 | 16 | 7 |
| Killed | 14.1 | 21.9 | 24.3 | 23.5 | 17 | 5 |
| None | 10.5 | 19.7 | 27.2 | 19.7 | 10 | 7 |

The bytes with a fault are the survivor's. The loss costs about 1 s at the median, which is less than the spread of the controls. The earlier 10 s came from a run without a push and without a control.
