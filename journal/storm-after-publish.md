# The storm that follows a publish, on separate machines

## 5,000 mounts

**Question,** written before the run. When 5,000 real mounts at one site start 2 s after a publish, with peer exchange and two proxies, does any job fail or stall, and what does a proxy that is paused at the
peak cost? The trackers' messages, the index requests and the connections grow with the number of mounts, and one machine carries about 125 of them. So 40 machines are the fewest that answer it.

## 40 machines

**Question,** written before the run. On the same 40 machines, how long does the job of 190,000 files take 2 s and 15 s after a publish, with the new prefetching and with 92560db4, and where does its time go?
Each worker needs eight cores, and wake-ups cost more on separate virtual machines than on one.
