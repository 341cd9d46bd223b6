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
