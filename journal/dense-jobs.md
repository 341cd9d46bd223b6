# Where a job of 190,000 files waits

This continues [bulk-subtrees.md](bulk-subtrees.md), with the same jobs.

## Method

An earlier form of [experiments/timed_job.cc](experiments/timed_job.cc), which also hashed the content, ran the plans and added up the operations during which it slept.
One run each on an idle
VM with 32 cores, 8 for the worker, at 4a5ce678. Repeated runs on such a VM differ by up to 10%.

| Waits: count, seconds | Seen | Unseen | Local |
|---|---|---|---|
| Absent names | 156, 0.04 | 37,191, 3.6 | |
| The first name and the first read of a package | 21, 0.13 | 367, 0.8 | |
| Other small files | 419, 0.29 | 4,553, 1.6 | |
| Files over 256 KiB | 111, 0.46 | 329, 1.6 | |
| Operations without a wait | 2.6 s | 2.8 s | 1.7 s |
| All, with the mount | 3.7 s | 10.6 s | 1.8 s |

**The roofline of a seen job is CPU time.** Decompressing and storing take 5.4 s, the kernel's inodes and names about 3, and receiving, hashing and
caching about 2. With the job, that is 1.6 s on 8 cores. The other 9 s are spread over six threads, and `perf` shows no function of Zenith above 0.25 s.

**An unseen job is limited by round trips.** The bound on waste leaves 1.3 to 1.5 GB to be loaded on entry. Such a slice has its blocks after a median of 9 ms,
and its names after 4, so the link and not the lookups delay it. An absent name takes 21 µs while the mount is otherwise idle, but 90 on average: it queues
behind the preloader's requests, and the 2.5% that take over 0.4 ms are a third of the time. There is about one of those per package, whose catalog was evicted
between its preloading and its use.

## Changes

| Change | Its own gain |
|---|---|
| The model of the page cache takes 17 bytes per 64 pages, and holds 200,000 files instead of 56,000 | A job that also got a live trace had stored 5.0 to 6.3 GB of a release of 3.7 GB. A unit test shows the capacity; that job was not run again with only this change. |
| No `statx` for a name whose inode the listing has just created. The daemon tells the lookup thread, because a cached listing creates none. | `perf` attributed about 0.7 CPU s to those calls. The gain is within the noise of a run. |
| Two bytes per name of each listed directory answer absent names without the catalog | Not timed by itself. The waits that it addresses took about 1 s. |
| A dense job reserves 48 MiB of its budget instead of 144, and gets no continuation of a trace's order | 138 and 144 packages with a wait instead of 147; 125 with both |
| Without history: hints of 32 times the used bytes instead of 16, and loads ahead from an eighth of the release instead of half | The WAN ran at 115 MB/s instead of 70 to 100, and 388 packages had a wait instead of 640. 25.9 s instead of 30.3, in one run each on a loaded machine. |
| Hints include large libraries from the start | Before, about 50 MB of packs were missed by them. Not timed by itself. |

A second variant that the site had run was as slow as an unseen one, which the benchmark had hidden by measuring only the first. Its report had inferred the
listings of other traces, so the origin took it for a scan and removed its absent names.

## A million files

`bench/run successor --pair synthetic --files 1000000 --mean-file-size 3000`, seen, in one run at a load of 70 to 150, with the trees and caches in tmpfs. The job ended
after 175 s (10 on local disk), and the mount used 128 CPU s and 693 MB. The times mean little, but the counts show that its two inherited traces hardly helped: it waited
for all 249,893 absent names, for 30,835 listings and for the first read of 1,513 packages. [sampled-traces.md](sampled-traces.md) has the cause. The candidates were a truncation of the report at 8 MiB,
the origin's rule for scans, and watches that are forgotten before their files are read.

## No gain

One run each of the unseen job, against 10.6 s. All results lay between 9.5 and 12.1 s, and rose with the run's CPU time, which suggests noise from the host.

- Holding back other slices while an entered package loads, and loading its large files last.
- Looking up absent names after the stores' names, in tasks of their own.
- Slices of 1 MiB, 5 store threads, 4 lookup threads, store threads at nice 10 or `SCHED_IDLE`.
- Polling for 1 ms, which cost 4 CPU s.

## Rejected on paper

| Option | Why |
|---|---|
| Predicting absent names from a suffix that a job appends to present ones | It fits the benchmark's probes and few real programs, and needs five lookups for each one that it saves |
| A spinning thread that keeps the job's core from halting | It trades CPU time for a cost of virtual machines, and in another cgroup it is not preempted at once |
| Loading only small files ahead | The libraries that then load on entry exceed the small files that no longer do |
