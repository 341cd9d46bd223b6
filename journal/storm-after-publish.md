# The storm that follows a publish, on separate machines

## 5,000 mounts

**Question,** written before the run. When 5,000 real mounts at one site start 2 s after a publish, with peer exchange and two proxies, does any job fail or stall, and what does a proxy that is paused at the
peak cost? The trackers' messages, the index requests and the connections grow with the number of mounts, and one machine carries about 125 of them. So 40 machines are the fewest that answer it.

**No job failed or stalled, and the pause cost nothing measurable.** The code is 1952a336. Each of 40 machines with 8 vCPUs ran 125 mounts with `bench/run workers --files 2500 --tree-files 6000 --variants 4 --seed 7`,
with caches in memory and raised inotify limits. A job reads about 38 MB, checks every byte, and receives 9.5 MB. The two proxies had 8 vCPUs each, the LAN 2 ms, and the WAN 100 ms and 1 Gbit/s.
Each row is one run on a new release, whose publish ended 1.3 to 2.0 s before the first arrival.

| Arrivals | Fault | Half, 90%, 99%, last, s | Mounted: half, 99%, s | CPU s per machine | MB from the proxies |
|---|---|---|---|---|---|
| Within 60 s | None | 0.40, 0.78, 1.79, 3.04 | 0.06, 0.37 | 125 | 660 of 47,800 |
| Within 60 s | A proxy is paused after 30 s | 0.44, 0.87, 1.68, 2.68 | 0.09, 0.40 | 118 | 560 of 46,800 |
| Within 15 s | A proxy is paused after 7.5 s | 1.65, 4.34, 12.0, 18.5 | 0.25, 3.12 | 107 | 380 of 49,900 |

- The last jobs were those of the machines with the most steal time: 177 to 248 s in the first two rows, against a median of about 35 s.
- The third row measures the workers' machines, which needed 107 of the 120 CPU s that its window offers. The pause and that overload were not separated.
- A proxy held up to 12,000 descriptors, under a limit of 20,000, and used under 100 MB and, within 60 s, under half a core. A mount used at most 117 MB.
- These releases are small, so their traces are inherited at once. The runs test the number of mounts, and not the delay of the inheritance.

## 40 machines

**Question,** written before the run. On the same 40 machines, how long does the job of 190,000 files take 2 s and 15 s after a publish, with the new prefetching and with 92560db4, and where does its time go?
Each worker needs eight cores, and wake-ups cost more on separate virtual machines than on one.

**Answer: the storm 2 s after a publish takes 9 s instead of 22 at the median, as long as a later one. Nothing else became measurably faster.**

The method is that of [the first table](where-the-time-goes.md), with `--seed 5`. "96" is 9a1bbf78, whose fetch window has 96 MiB with peer exchange. "24" is the same with the window that was kept, as in a5b7627a.
The runs of 92560db4 alternated with those of "96", and "24" then alternated with "96". No job failed. Cells are the seconds until half, 90% and the last of the jobs had ended.

| Storm | 92560db4 | 96 | 24 |
|---|---|---|---|
| Within 1 s, 2 s after the publish | 22.4, 25.9, 28.8; 21.2, 24.0, 34.7; 25.2, 28.1, 39.2 | 8.2, 16.2, 46.6; 9.5, 19.1, 35.3; 8.6, 18.3, 42.9; 9.1, 19.3, 24.0; 7.9, 16.1, 23.9 | 9.2, 19.3, 27.8; 9.8, 18.1, 26.7; 8.1, 16.4, 28.0 |
| Within 1 s, after 15 s | 9.3, 18.0, 22.2; 7.9, 14.8, 20.1; 8.6, 16.6, 19.4 | 9.3, 18.8, 35.4; 8.8, 22.7, 33.5; 8.3, 16.4, 23.5 | Not run |
| Within 60 s, after 15 s | 6.6, 13.8, 59.6 | 7.3, 19.1, 36.3 | Not run |
| Within 1 s, at the publish's end | Not run | 22.2, 32.0, 38.7; 19.0, 28.2, 36.8; 16.7, 26.6, 32.0 | Not run |

**After 15 s, the last job was slower with "96" in all three runs.** Its steal time was 104 to 188 s, against 20 to 76. 92560db4 had up to 271 s in other storms, so this may be the hosts, but that was not shown.

### Where the time goes

**The limit is 2.5 s on the median machine, and 6.8 s on the slowest** of the 39 that measured it: the longer of the job on warm local disk (1.7 to 3.6 s) and a plain download (155 to 724 MB/s).
Each column is one run, and all but the first are of "96". [The results](experiments/time_accounting/results-9a1bbf78) have every worker. Single requests were not timed in these storms; [preloaded-names.md](preloaded-names.md) has that for one machine.

| Half, 90%, last; seconds | 92560db4, after 2 s | After 2 s | After 15 s | Within 60 s |
|---|---|---|---|---|
| Mounted | 0.0, 0.1, 0.1 | 0.0, 0.1, 0.2 | 0.1, 0.1, 0.2 | 0.1, 0.2, 1.1 |
| A tenth read | 6.6, 7.2, 7.9 | 2.0, 5.7, 7.1 | 1.7, 5.3, 6.7 | 1.4, 3.4, 5.9 |
| Half read | 16.3, 18.3, 19.4 | 5.2, 13.9, 23.0 | 4.9, 16.6, 18.3 | 4.3, 11.2, 17.3 |
| **Finished** | **22.4, 25.9, 28.8** | **8.6, 18.3, 42.9** | **8.8, 22.7, 33.5** | **7.3, 19.1, 36.3** |
| Long tail | 2.9 | 24.6 | 10.8 | 17.2 |
| **Means of the first 90%** | | | | |
| The job on a core; waiting for one | 5.5; 0.7 | 3.8; 0.7 | 4.0; 0.8 | 3.8; 0.7 |
| Waiting in `read`; in `stat` | 12.9; 2.8 | 4.2; 0.3 | 4.4; 0.7 | 3.4; 0.4 |
| The cores: busy, stolen, idle or waiting for the disk | 36%, 8%, 57% | 54%, 14%, 32% | 51%, 20%, 29% | 52%, 19%, 29% |
| CPU s of the daemon; of the preload process | 26.1; 18.2 | 15.0; 12.9 | 15.6; 14.1 | 13.9; 13.3 |
| MB received; sent | 1,362; 1,360 | 1,197; 1,083 | 1,205; 1,058 | 1,191; 268 |
| The cache disk was busy, s | 1.6 | 1.1 | 1.3 | 0.8 |

**Why the last ones were last.** Those with over 30 s had 150 to 230 s of steal time, which is over half of their cores. The unseen variant follows, with twice the time of a seen one: 8 s in `read` and 4 s in `stat`.
A seen job's machine is busy for 40 CPU s, of which the tunnel and the sampling take 9. That alone needs 5 s of eight cores.

### Steps and wrong guesses

| Step | Half, 90%, last | Lesson |
|---|---|---|
| The predecessor's traces and a faster inheritance (1952a336), on other machines | 15.2, 22.2, 32.6 | One machine had shown almost no loss. Here the WAN idled for 6 s, so the origin now [lists a push](early-jobs.md#the-push). |
| With that push and the new pipeline (9aa16530), after 2 s | 8.8, 19.1, 50.1 | Two to six or more seen jobs per storm [lost their replay](bugs/seen-job-loses-its-lookahead.md). |
| The same after 15 s, without `ProofQuota`, the cap on the position and the higher waste ratio | 8.6, 19.4, 23.4 | I had suspected those, but five jobs still lost it. |
| The same with lookups [bound to two cores](experiments/bound-lookup-cores.patch) instead | 9.3, 23.4, 24.7 | No gain. |

### The window

Three adjacent pairs of storms gave medians of 9.4, 9.6 and 7.0 s with a window that followed the slower stage, and 7.5, 7.4 and 6.9 s with a constant 96 MiB. So I replaced the former, and took the gain for a fifth.
The series above then gave 8.6 s for "96" and 9.2 s for "24", with overlapping ranges and the same p90. "96" takes 510 to 540 MB instead of 430, where the manual promises 300. So the window has 24 MiB again.
Commit 9a1bbf78 has the larger one, which may be worth half a second if that memory is acceptable.

## Missed targets

| Target | Result | What stands in the way |
|---|---|---|
| At the moment of adoption, at most 2 s more | 8 to 14 s more on 40 machines; 2.0 to 2.2 s on one | In two runs with the proxies' status recorded, one proxy finished its half of the push in seconds. The other advanced by under 1 MB in its first 3 to 5 s, and needed 11 to 13 s. A push has background priority, so the jobs' misses probably starve it; the scheduler was not examined. |
| 90% within twice the slowest limit, 13.6 s | 18 s | The unseen variant, and steal time |
| Within 60 s, the median within twice its limit, 5 s | 7.3 s | The mount's 27 CPU s |
| Unseen within 1.3 times seen | About 2 times | [The bound on waste and its absent names](unseen-jobs.md#the-limit) cost at least 1.9 s. |
| One worker within 1.8 and 3 times local disk | 2.6 and 4.8 times, 2 s after the publish | [The pipeline's roofline](preload-pipeline.md#roofline); packages that load on entry |
| 12 CPU s; 300 MB | 21 s; 355 MB | Content needs 8 s, and [names](preloaded-names.md) at least 4. |
| Six jobs under 256 MiB within twice the time | 1.9 to 2.8 times | Reclaim evicts unread pages first. |
| A million files within 3 times local disk | 2.4 to 2.8 times on a loaded machine, where local disk took 9 to 10 s | Not timed on an idle machine, nor after an inheritance |
| Real programs no slower than with 0.4.0 | Level with 0.5.0, with up to a quarter more CPU time in the mount | 0.4.0 was not timed. No cheaper proof was built, since [checkpoints cost 0.08 s](unseen-jobs.md#root). |

The job's extra CPU time is [explained on one processor only](preloaded-names.md#the-jobs-cpu-time). Context switches were counted on one machine, and not in the storms.

## The stalled push

**Question,** written before the run. Is [the fast link that counts as slow](bugs/fast-link-counts-as-slow.md) what stalled one proxy's push in the storms at adoption, and does its fix end that? On one machine,
storms of the same job never stalled, even with the push delayed by 2 s. So this needs the jitter of separate machines; 16 workers are enough to run all four variants.

**Answer: the logs show the cause, but these storms did not stall with either program.** The method is that above, with the storm at the publish's end. "Before" is 4ff370ce, and "after" is that with the
estimator of 91c05ebf. Every storm began from the same saved servers. No job failed.

| Program | Half, 90%, last, s |
|---|---|
| Before | 8.7, 16.5, 21.0; 10.4, 23.0, 23.6; 9.5, 14.6, 16.1; 8.6, 15.0, 15.6; 9.1, 15.8, 16.9; 9.1, 17.1, 17.9 |
| After, alternating with the last two of those | 9.9, 17.2, 17.7; 8.4, 17.3, 18.1; 8.8, 22.6, 26.6 |

- In two of the six storms before, the second proxy's estimate fell to 8.2 and 4.9 MB/s as the storm began. A link is slow below about 6.7. In the second, a higher sample followed a second later.
- In one storm after, it fell to 4.3 MB/s for 0.4 s. The wait for the storm's first byte had completed a sample from 37 s earlier, so the old samples are now dropped before that. This last change has only its unit test.
- So a storm at the publish's end takes as long as a later one, unless the link is misjudged. That this caused the three stalls on 40 machines fits their rate and their single proxy, but they have no such log.
