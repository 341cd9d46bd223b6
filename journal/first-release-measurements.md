# Measurements of the first release

> Its figures are superseded by [docs/performance.md](../docs/performance.md).

These are the figures, methods and missed targets of 0.1.0 (commit 19ae344), as they were published with it.

## Job start

Seconds from a worker's arrival, mount included, until its job is done, with every byte checked. The WAN has 1 Gbit/s and
real packet delay. [bench/README.md](../bench/README.md) describes the jobs.

This section and the next were measured at commit `1d5bfb5`, on VMs with 32 vCPUs of an AMD EPYC. No job failed. **A † marks a figure
from commit `4829f02` or older that was not measured again.** Cells are the median of three runs, with the worst in
brackets. CPU-bound times vary by about 25% between runs, and sometimes by more. `baseline` is [commit 47c292e](baseline.md), which has no speculation.

### Side by side with CernVM-FS

A cold worker and a cold proxy at 100 ms. The systems alternated on one shared VM, four jobs at a time, in two series.

| Load average | System | scipy | torch | root | gcc |
|---|---|---|---|---|---|
| 0 to 6 | Local disk | 4.4 (4.5) | 3.0 (3.3) | 5.9 (6.1) | 7.6 (7.6) |
| | Zenith | 9.6 (11.9) | 8.6 (9.1) | 16.5 (16.6) | 11.3 (12.7) |
| | CernVM-FS 2.12 with Squid 5.7 | 263 (278) | 140 (140) | 79.0 (79.2) | 269 (285) |
| 17 to 83 | Local disk | 4.4 (4.4) | 3.4 (3.5) | 5.8 (6.4) | 8.3 (9.0) |
| | Zenith | 11.5 (13.2) | 8.8 (9.8) | 17.0 (21.1) | 11.7 (12.8) |
| | `baseline` | 32.1 (36.8) | 28.5 (29.9) | 59.2 (63.1) | 19.9 (23.3) |
| | CernVM-FS | 276 (278) | 141 (142) | 80.1 (80.3) | 283 (286) |

By the geometric mean, Zenith is **15.0** times faster than CernVM-FS in the first series (single runs: 14.0, 15.1, 20.6) and **14.4**
in the second (15.2, 13.7, 13.3). The ratio follows the speed of the cores, because CernVM-FS mostly waits for the WAN. That speed
varied on this VM even without load: scipy took 2.0 to 4.5 s on local disk. CernVM-FS's first series against Zenith's times on the
idle VM below gives 18, and 25 with a profile, but that compares two machines.

```sh
bench/run start --job scipy --state cold-proxy --repeats 3 --local --zenith build/zenith \
    --zenith baseline=../baseline/build/zenith --cvmfs      # likewise torch, root and gcc
```

### On an idle machine

Zenith, with local disk, and `baseline` alternated on an otherwise idle VM, six measurements at a time. CernVM-FS ran
**separately**, one to three times, on a busy VM, which inflates its times where there is no WAN delay.

| Worker and proxy | System | scipy | torch | root | gcc |
|---|---|---|---|---|---|
| Both cold, 100 ms | Local disk | 2.9 (2.9) | 1.9 (2.0) | 3.6 (3.7) | 7.1 (8.2) |
| | **Zenith, with a profile** | **5.6** (5.7) | **4.6** (4.7) | **7.9** (8.2) | **9.4** (10.0) |
| | **Zenith** | **8.6** (10.1) | **7.1** (8.2) | **13.4** (15.0) | **10.0** (10.9) |
| | Zenith through Squid (busy VM, load average 45) | 14.3 (14.9) | 12.5 (13.3) | 24.9 (25.5) | 13.3 (14.0) |
| | `baseline` | 27.7 (28.1) | 23.8 (24.3) | 50.9 (51.1) | 16.6 (18.5) |
| Both cold, 20 ms | Zenith | 7.2 (7.5) | 6.4 (6.7) | 12.3 (13.4) | 8.6 (9.4) |
| | `baseline` | 11.4 (11.5) | 9.0 (9.2) | 20.4 (21.0) | 9.9 (10.5) |
| | CernVM-FS † | 68.8 (69.3) | 36.6 (36.7) | 28.1 (28.2) | 70.1 (71.8) |
| Both cold, 0 ms | Zenith | 6.6 (6.9) | 5.3 (6.2) | 10.8 (11.1) | 8.3 (8.8) |
| | `baseline` | 9.4 (9.4) | 7.3 (7.5) | 16.2 (18.1) | 9.9 (11.3) |
| | CernVM-FS † | 17.8 | 14.1 | 15.5 | 15.0 |
| Warm proxy | Zenith, with a profile | 4.1 (4.2) | 2.5 (2.8) | 4.7 (5.5) | 6.8 (7.6) |
| | Zenith | 5.3 (5.9) | 3.9 (5.2) | 7.5 (7.8) | 8.4 (8.5) |
| | `baseline` | 6.9 (7.1) | 4.4 (4.5) | 10.4 (11.1) | 8.6 (8.6) |
| | CernVM-FS † | 14.3 | 10.3 | 16.3 | 12.5 |
| Warm proxy, one core | Zenith | 4.3 (6.2) | 3.2 (3.5) | 8.2 (11.4) | 9.9 (10.0) |
| | `baseline` | 5.1 (5.1) | 4.1 (4.1) | 9.2 (10.5) | 8.0 (9.2) |
| Warm mount | Zenith | 3.4 (3.7) | 2.3 (2.5) | 3.8 (3.8) | 7.6 (7.8) |
| | `baseline` | 3.2 (3.9) | 2.1 (2.2) | 3.8 (3.9) | 6.3 (8.8) |
| | CernVM-FS † | 6.2 | 3.4 | 5.7 | 6.9 |

```sh
bench/run suite --parallel 6 results.jsonl --repeats 3 --local --zenith build/zenith \
    --zenith baseline=../baseline/build/zenith --cvmfs      # run --case storm without --parallel
bench/run suite --case wan-100 results.jsonl --state cold-proxy --repeats 3 --zenith-squid build/zenith
bench/run report results.jsonl
bench/run roofline --mean-file-size 150000
```

### Targets

Each ratio to local disk uses the local disk runs of its own case on the idle VM, and lists the jobs in the order above.
Those runs vary too: gcc's medians range from 6.7 to 8.6 s, so its ratios near or below 1 are noise.

| Target | Measured | Result |
|---|---|---|
| Cold, 100 ms: 15 times faster than CernVM-FS (geometric mean) | 15.0 side by side; 14.4 on a busy machine | At the limit; **missed** under load |
| The same: at most 3 times local disk | 2.98, 3.6, 3.7, 1.4 | **missed** by torch and root; scipy is at the limit |
| With a profile: at most 1.3 times local disk | 2.0, 2.0, 2.0, 1.30 | **missed**; gcc is at the limit |
| Warm proxy: at most 1.25 times local disk | 1.8, 1.7, 2.0, 1.03; with a profile 1.37, 1.25, 1.34, 0.80 | **missed**, but for gcc |
| Warm mount: at most 1.05 times local disk | 1.06, 1.10, 0.97, 0.90 | **missed** by scipy and torch, within the noise |
| Warm open, read and close: half of ext4's rate | At a load average of 12: 90% (100,000/s; worst 95,000) on 1 thread, 87% (705,000/s; worst 658,000) on 8; CernVM-FS † 9,800 and 32,000/s | met |
| Warm `find`: at most 1.5 times ext4 | 0.84 (0.36 s); CernVM-FS † 12 s | met |
| 3 GB in 20,000 files: 3 times faster than CernVM-FS | † 3.7, side by side on a busy VM: 15.5 (20.7) s against 56.7 (61.2) | met |
| The same: at most 1.5 times the roofline † of 1.41 s | 5.0; 3.7 with a profile | **missed** |
| 32 mounts, scipy, cold, 20 ms: p99 8 times better than CernVM-FS | † 5.0, side by side on a busy VM: 15.0 (16.2) s against 75.0 (77.2) | **missed** |
| WAN bytes, LAN bytes, client memory | See [speculation](#speculation-and-profiles) | met on these four jobs; gcc's WAN bytes **missed** if the proxy's start counts |
| The 30th release | See [publishing](#publishing) | WAN bytes **missed** |

What limits them ([cold start](cold-start.md) and [preloading](preloading.md) have the analyses):

- **Cold, no profile.** A program asks for one thing at a time, so each miss that speculation did not predict costs a
  round trip and a pack. The manifest, the first catalogs and the first pack alone are four to six serial fetches, or 0.6 to 0.9 s.
  Torch and root nearly fill the link while they load their large files, and torch reads only a third of the packs that it needs.
- **Cold, with a profile.** The link is nearly full from the first pack on. The transfer alone takes 1.7 s for scipy and torch
  and 3.5 s for root, which is more than the target's whole margin, and the job can overlap only part of it.
- **Warm proxy.** Every first lookup or read that was not preloaded into the kernel's caches is a FUSE request that the job waits
  for. With a profile, scipy still makes about 3,500: `isatty` calls, which the kernel always forwards, and lookups and
  listings, since a profile records neither absent names nor listings. Nothing is preloaded on one core. There, gcc is no faster
  than `baseline`: its runs above took 7.2 to 10.0 s, and five more on the busy VM 7.1 to 8.5 s.
- **3 GB.** The roofline is the CPU time of reading, receiving, hashing, caching, decompressing and filling the page cache,
  divided by 4 cores. The job is serial, and the client uses 13.3 (27.4) CPU s.
- **32 mounts.** The jobs and clients need 214 CPU s on 32 vCPUs, which leaves no idle core for preloading. On the idle VM p99 is
  10.0 (10.9) s, against 15.0 (16.3) for `baseline` and 3.9 (4.0) on local disk. Zenith's proxy used 5.5 CPU s. Four Squid processes
  used 43 CPU s, and made 2.8 WAN requests per object against Zenith's one (†).

### Against `baseline`, on new seeds

p99 in seconds of 16 cold workers with partly overlapping jobs, behind a cold proxy at 100 ms. The generated trees have seeds
that no earlier run used. The two builds alternated on the idle VM, both trees at once; these are all the runs.

| Seed | `baseline` | Zenith | Ratio of the medians | LAN MB: `baseline`, Zenith |
|---|---|---|---|---|
| 9201 | 5.7, 6.0, 6.1 | 2.6, 2.5, 2.8 | 2.3 | 360, 402 |
| 9202 | 6.1, 6.2, 6.2 | 2.7, 2.5, 2.7 | 2.3 | 641, 670 |

```sh
bench/run start --seed 9201 --files 5000 --tree-files 20000 --variants 8 --workers 16 --window 2 --state cold-proxy \
    --repeats 3 --zenith build/zenith --zenith baseline=../baseline/build/zenith
```

### Other workloads

From the same `bench/run suite` on the idle VM: a cold proxy at 100 ms, then a warm proxy, with a cold worker in both. Worst runs
are shown where they exceed the median by more than 15%, except for local disk. CernVM-FS ran once, on a busy VM.

| Workload | Local disk | Zenith | `baseline` | CernVM-FS † | WAN MB: Zenith, CernVM-FS † |
|---|---|---|---|---|---|
| R with ggplot2 (not tuned on) | 1.6 | 4.4, 1.8 | 12.0, 2.0 | 23.5, 3.2 | 170, 38 |
| Java (not tuned on) | 0.9 | 3.4, 1.3 (1.5) | 7.2, 1.6 | 6.7, 2.3 | 117, 38 |
| 3 GB in 20,000 files, 4 cores | 0.8 | -, 7.1 (13.5); with a profile 5.2 | † -, 23.9 | see above | |
| 3 GB in 190,000 files, 4 cores | 2.1 | -, 22.2 | † -, 43.2 | not run | |
| 5,000 files of a release of 100,000 | 0.07 | 5.0, 0.9 | † 11.3, 1.4 (1.6) | 533, 6.7 | 143, 34 |
| The same with a wrong profile | | 5.0, 1.4 (1.8) | | | 321 |
| 32 such jobs, all different, on one mount | 0.2 | 5.8, 1.8 | † 7.8, 2.5 | 640, 60 | 525, 328 |
| 300 scattered small files | 0.03 | 15.3, 0.6 (0.7) | † 43.1, 0.8 (1.2) | 33.9, 1.0 | 559, 16 |
| Sparse mmap of 12 large libraries | 0.06 | 12.4, 4.4 | † 43.9, 6.4 (8.1) | 40.9, 11.5 | 593, 422 |
| scipy, with the previous release cached | | 5.4, - | † 15.4, - | 227, - | 104, 38 |
| scipy, with the previous release's profile | | 5.6, - | | | 223 |
| root, with a cache of 100 MB | | 12.2, 5.9 | † 51.4, 12.1 | 90.5, 31.3 | 579, 326 |
| `find` over 175,765 entries | 0.4 | 5.0, 2.7 | † 34.1, 4.7 (6.0) | 21.2, 14.5 | 10, 15 |
| `tar` of the scipy libraries | 0.9 | 7.5, 3.5 | † 34.3, 9.8 (14.3) | not run | 247 |
| One file of 343 MB | 0.09 | 1.9, 0.4 | † 9.5, 1.1 | 8.6, 2.5 | 87, 89 |

Small or scattered jobs pay for whole packs and for speculation: R moves 4.5 times CernVM-FS's WAN bytes, once per site, Java 3.1
times and scattered reads 35 times. On a busy machine, the 190,000 files [gain nothing from preloading](preloading.md#on-a-full-machine).

`bench/run verify` shows that the mounted corpus (9 GB) equals its source in content and metadata, that mounting and `find`
fetch no pack, and that 32 cold mounts fetch each pack over the WAN once.

## Speculation and profiles

What [prefetching](../docs/prefetch.md) costs in bytes, with a cold proxy at 100 ms. "Off" ran on the busy VM, the others on the idle one.
Load changes the bytes by a few percent, and adds up to 12% to the requests. The limits are three times CernVM-FS's WAN bytes, and its LAN bytes.

| Job | WAN MB: off, default, profile (limit) | LAN MB: off, default, profile (limit) | LAN requests: off, default, profile | Peak client MB |
|---|---|---|---|---|
| scipy | 200, 248, 202 (283) | 83, 91, 83 (97) | 1,627, 1,737, 800 | 149 (153) |
| torch | 201, 335, 204 (417) | 65, 73, 66 (141) | 1,213, 1,235, 666 | 149 (151) |
| root | 411, 579, 415 (977) | 281, 295, 281 (329) | 3,652, 2,897, 1,821 | 172 (178) |
| gcc | 56, 73, 56 (88) | 23, 27, 24 (31) | 558, 569, 354 | 136 (136) |

Every byte limit is met, with two reservations:

- WAN bytes are counted from the first arrival, one second after the proxy starts, so they omit the 15 MB with which it warms its
  connections. Charged to one job, those put gcc at its limit, and in the worst run on the busy VM **over it**, at 91 MB.
- Behind Squid, whole packs and a cold site's speculation also cross the LAN, which **misses** that limit: 243, 332, 537 and 69 MB.

The memory limit of 256 MB is met. The highest peaks in any run were 243 MB for the sparse mmap, 216 MB for 190,000 files, 200 MB for root
with a profile and 195 MB for 32 jobs on one mount.

```sh
bench/run start --job scipy --state cold-proxy --zenith build/zenith --zenith 'zenith/off=build/zenith --no-prefetch'
bench/run start --job scipy --state cold-proxy --zenith build/zenith --profile own
```

## Publishing

Zenith and CernVM-FS 2.12 alternate on the same 8 vCPUs of a shared AMD EPYC VM. The three runs, listed in order, saw
load averages from 35 to 170, so compare within a run. Zenith's time includes the origin's verification and flushing.
CernVM-FS reads the source in place and does not flush, which favors it.

| Measure | Zenith | CernVM-FS | Target |
|---|---|---|---|
| The corpus (9.2 GB, 176,000 entries), s | 18, 65, 51 | 135, 328, 232 | 4x: **met**, 7.4, 5.0, 4.6 |
| Its CPU time, origin included, s | 131, 160, 153 | 686, 718, 704 | |
| Its stored size, MB | 2,309 | 2,171 | At most 1.2x: **met**, 1.06 |
| Its catalogs, bytes per entry | 52 | | At most 70: **met** |
| 1 million files of 440 bytes on average, s | 7.9, 44, 9.4 | 227, 486, 282 | 10x: **met**, 29, 11, 30 |
| One file added to the corpus, ms | 60, 85, 77 | 131, 154, 133 | 10x: **missed**, about 2; see below |
| The unchanged corpus again, s | 6.6, 23, 18; uploads nothing | | |
| Publisher's peak memory, MB | 510; about 1,000 with 32 threads | | At most 2 GB: **met** |

The one-file figure of CernVM-FS is only its storage and signing steps. Its whole `cvmfs_server` transaction took 1.18 s in
an earlier, separate measurement, 14 to 20 times Zenith's time.

Single commands, timed from process start to exit on 32 shared vCPUs of an AMD EPYC (load average 14 to 30). The origin runs on
loopback without replicas, and holds a Debian `/usr` (190,000 entries, 9.4 GiB) and a directory of 300,000 files.

| `zenith ...` | Runs | Median (range), ms |
|---|---|---|
| `--version`: the start of the process. An empty program linked against libcurl takes 15 | 100 | 25 (18 to 30) |
| `publish` of one file into a small directory | 50 | 48 (38 to 62) |
| `publish` of one file into `usr/include/boost` | 50 | 60 (49 to 71) |
| `publish` with 2,000 `--symlink` options | 3 | 89 (81 to 144) |
| `cp` of `usr` | 50 | 42 (29 to 53) |
| `rm` of 4,000 scattered files of the 300,000 | 3 | 817 (577 to 846) |
| `diff` of that revision | 3 | 248 (212 to 256) |
| `ls -R` of `usr` | 3 | 478 (416 to 488) |
| The same with a round trip of 100 ms | 3 | 6,110 (6,078 to 6,138) |
| `cat` of 3,000 headers | 3 | 129 (123 to 147) |
| `cat` of a file of 1 GiB | 3 | 692 (679 to 725) |

The 30th generated release, published after its 29 predecessors, against the same release alone, at commit `1d5bfb5` (100 ms,
1 Gbit/s, 32 shared vCPUs at a load average of 62 to 89; the median of three runs, and the worst):

| Measure | Alone | 30th | Target |
|---|---|---|---|
| Cold start, s | 5.2 (5.2) | 5.9 (6.5) | At most 1.3x: **met**, 1.13 |
| LAN MB | 95 | 105 | **met**, 1.10 |
| WAN MB | 101 | 135 | **missed**, 1.33: the storage limit leaves no room to store more content again |
| All 30 releases stored, MB (before commit `4829f02`) | | 650 | At most 1.5x the distinct content (about 445): **met**, 1.46 |

```sh
bench/run publishing corpus --cvmfs --repeats 3
bench/run publishing generated --tree-files 1000000 --mean-file-size 500 --cvmfs --repeats 3
bench/run publishing history --release 30
bench/run start --job synthetic --release 30 --history    # and without --history
```

## Replica sync and garbage collection

Measured on 32 vCPUs of an AMD EPYC. The WAN has 100 ms and 1 Gbit/s, of which headers leave 91% for the payload.

| Measure | Result | Target |
|---|---|---|
| First sync of the corpus (2.2 GB stored), idle machine, six runs | 21.3 to 22.8 s, median 21.5 s | |
| The same with CernVM-FS 2.12 (2.2 GB stored), one run on a busy machine | 697 s, or 32 times as long | 20 times: met |
| Share of the link | median 83%, range 79 to 84% | 80%: met in five runs of six |
| First sync of 1 million files of 1 KB (362 MB stored), busy machine | 6.3 s, 46% of the link; too short to hide the start and the tail | |
| One-file publish, confirmed by a replica across the WAN | 0.35 s at the root, 0.57 s inside a release | |
| Peak memory at 22 million distinct entries, copied to 920 million | sync 214 MB; `gc` at most 243 MB; `check` at most 613 MB | 2 GB: met |
| Time on that tree, over loopback | sync 25 s; `gc` 10 s; `check` 18 s | |
| A month: 1,500 publishes of 1,000 files, daily `gc`, a reader comparing 370,000 files | 747 MB stored, 1.28 times the distinct retained content; no wrong byte | 1.5 times: met |

```sh
bench/run replica-sync corpus --repeats 6 --cvmfs
bench/run replica-sync generated --tree-files 1000000 --mean-file-size 1000
bench/run scale
bench/run month
```

The memory of these operations grows with the number of distinct objects, by about 50 to 150 bytes each, and not with
entries or bytes. Extrapolated to 900 million distinct files in 10 million objects, that is at most about 1.5 GB more.

## Tree size

`bench/run scale` publishes generated trees with files of 200 bytes on average, so that metadata dominates. The
largest tree is **made by copying** the 22 million distinct entries 40 times with `zenith cp`. Each cell is the
median, and in brackets the maximum, over 15 random deep paths. The origin has no replicas and runs on loopback.
One run on a shared VM (32 vCPUs of an AMD EPYC, load average from 35 to over 100), which inflates the times.

| Entries | 112,189 | 22,440,403 | 920,056,523 (copied) | Target |
|---|---|---|---|---|
| Publish one file, ms | 67 (123) | 97 (158) | 117 (176) | At most 2x from the first column to the second: **met**, 1.4x |
| Its new metadata, KB | 41 (68) | 94 (146) | 116 (168) | 256 KiB: **met** |
| Metadata to mount and open one file, KB | 41 (66) | 93 (145) | 111 (224) | 1 MB: **met** |
| `cp` of the whole tree | | 66 ms (89), 4 KB | | Constant time: **met** |

The third column was measured later, when the first took 93 ms.

| Operation on the 22 million distinct entries | Time | Peak memory (target: 2 GB, **met**) |
|---|---|---|
| Publish, from a tar stream | 415 s | Publisher 987 MB, origin 382 MB |
| Start of the origin after `kill -9` | 0.2 s | 66 MB |
| Rebuild of a deleted deduplication index, in the background | 179 s | 242 MB |
| `gc`, with the copies | 10 s | 243 MB |
| `check`, with the copies | 18 s | 244 MB |
| First sync of a replica, with the copies | 25 s | 214 MB |

The origin's own tables grow by an estimated 500 bytes per catalog and 150 per pack of a publish in progress, and by one
byte per 16 keys of the index. Extrapolated to one publish of 900 million distinct files and 14 TB, that is about
1 GB more.

**One file, against CernVM-FS** (target: 10x faster): **missed** side by side. Zenith took 89 to 105 ms, durably.
The peer's storage step alone, without its transaction and without flushing, took 181 to 211 ms on a tree of 20,000
files (`bench/run publishing generated --tree-files 20000 --mean-file-size 2000 --cvmfs --repeats 3`, load average
above 100). Its complete publish of one file took 1.18 s in an earlier run on the corpus.

**The deduplication index alone at 100 million keys** (`build/release/zenith-index-bench DIRECTORY 100000000`, from the
page cache, every answer checked):

| Inserts/s | Hits/s, 1 and 8 threads | Misses/s, 1 and 8 threads | Open | Disk | Peak memory |
|---|---|---|---|---|---|
| 1,550,000 | 68,000 and 497,000 | 129,000 and 740,000 | 0.02 s | 6.4 GB | 112 MB |

## The mount

On an idle VM with 8 vCPUs of an AMD EPYC and Linux 7.3, unless marked.
[journal/fuse-requests.md](fuse-requests.md) has the alternatives.

| Measurement | Result | How |
|---|---|---|
| Requests to the daemon for a warm open, read, `stat`, listing or absent name | 0 | `build/release/worker_test --gtest_filter='*WarmAccess*'` |
| Time off the CPU in a warm start of the scipy job, from Python's 1,979 `isatty` calls | 0.09 s of 3.0 s | wall time minus the job's CPU time |
| `du` of 5,900 requests on a new mount with a warm disk cache | 0.53 s; 0.74 s with `--no-core-sharing` | `du -s` of the scipy environment |
| Listing a directory of a million entries, cold | 1.9 s, 96 MB | `ls -f` |
| The daemon's peak memory once the kernel caches all of them | 157 MB | `du` |
| 1,000 kills of the worker during 786 switches (busy 32-vCPU VM) | no error; longest round of reads 0.16 s | `ZENITH_KILL_COUNT=1000 pytest -rP tests/test_mount_recovery.py` |

## Proxy

Cache hits over loopback, on an idle VM with 32 vCPUs of an AMD EPYC; the range of three runs. Requests are ranges with a
mean of 128 KiB. nginx 1.22 serves static files with cached descriptors.

| Case | Zenith | nginx | Squid 5.7 | Target |
|---|---|---|---|---|
| GB/s on one core | 3.2 to 3.4 | 2.7 to 3.0 | 0.21 to 0.25 | At least nginx: met |
| CPU s per GB on one core | 0.29 to 0.31 | 0.31 to 0.34 | 3.9 to 4.8 | A tenth of Squid: met on these requests |
| GB/s on 4 and on 8 cores | 10.6 to 11.1; 20.5 to 21.1 | | | Near-linear: 6.3 times one core |
| GB/s on 8 cores with 10,000 connections | 19.7 to 20.1 | 20.6 to 22.6 | | At least nginx: **missed** by 4 to 11% |
| p99 of a manifest poll meanwhile, ms | 67 to 86 | 39 to 44 | | No errors; 52 MB of memory |

The proxy spends 87% of its time in the kernel. In the 32-mount storm, where requests average 52 KB and the cache is cold,
it uses a sixth of Squid's CPU time per GB, which **misses** the tenth.

Over a WAN of 100 ms and 1 Gbit/s, a miss on a 2 MiB pack takes 133 to 151 ms on a pooled connection, also after 12 s idle, and
a median of 176 to 191 ms while hints move 844 to 864 Mbit/s. A proxy's first miss after its start takes 259 to 270 ms. These are three
runs at commit `1d5bfb5` on a busy VM. A miss on a new connection took 942 ms (commit `4829f02` or older).

With the proxy's link capped at a twenty-third of the demand of 64 mounts, p99 is 5.4 to 6.7 s with peer exchange and 123
to 124 s without (two runs on a busy machine; target 5 times better: met).

```sh
bench/run proxy-load --cores 1 --cores 4 --cores 8
bench/run proxy-load --cores 8 --connections 10000 --server zenith --server nginx
bench/run wan-miss
bench/run start --files 600 --mean-file-size 150000 --workers 64 --window 5 --wan-rtt-ms 20 --lan-mbit 112 \
    --state cold-proxy --zenith build/zenith --zenith 'zenith/peers=build/zenith --peer-listen 0.0.0.0:0'
```

## Storms on separate machines

One site, with the commands and the kind of machines of the [grid-scale run](#grid-scale-run): real mounts with their own caches, cold
proxies, and one replica 100 ms away. Workers arrive within 60 s. Each runs one of eight partly overlapping jobs without a
profile, which reads and checks 2,500 files (about 24 MB, 11 MB on the LAN). No job failed. Each row is one run.

**Proxies alone,** at commits from `9e7c55f` to `ece5aec`; not repeated since:

| Workers | Proxies | Case | p50 s | p99 s | Max s | WAN MB | From the proxies, GB |
|---|---|---|---|---|---|---|---|
| 1 | 8 | The lower bound; three runs | 1.77 to 2.02 | | | 16 to 18 | 0.01 |
| 108 | 4 | | 0.74 | 1.43 | 1.56 | 18 | 1.1 |
| 1,008 | 8 | | 0.77 | 1.66 | 2.15 | 18 | 10.7 |
| 5,130 | 8 | | 0.86 | 1.65 | 2.48 | 18 | 54.6 |
| 5,130 | 8 | A proxy killed after 30 s | 0.78 | 1.52 | 1.84 | 18 | 54.5 |
| 5,130 | 8 | A proxy paused after 30 s | 1.60 | 2.38 | 2.96 | 18 | 54.5 |
| 5,130 | 8 | A proxy cut off after about 28 s | 1.66 | 2.37 | 2.89 | 18 | 54.6 |
| 5,130 | 8 | A larger job: 7,500 files, 46 MB on the LAN | 7.88 | 16.2 | 28.4 | 62 | 237 |
| 1,008 | 1 | | 0.70 | 1.43 | 1.96 | 18 | 10.7 |

![Start time against worker count](first-release-storm.png)

**Peer exchange,** at commit `ccd0a73` (the last row just before it), with 36 mounts on each machine of 4 vCPUs. Add
`--zenith 'build/zenith --peer-listen 0.0.0.0:0'` to `bench/run workers`. The job has `--seed 3 --release 3`, and the larger one
`--seed 1 --release 1 --files 7500 --tree-files 15000`.

| Workers | Proxies | Case | p50 s | p99 s | Max s | WAN MB | From the proxies; from peers, GB | CPU of the busiest proxy machine |
|---|---|---|---|---|---|---|---|---|
| 5,040 | 2 | | 1.10 | 1.99 | 2.28 | 18 | 0.06; 54 | 18% |
| 5,040 | 2 | A proxy killed after 30 s | 0.93 | 1.67 | 2.75 | 29 | 0.07; 54 | 21% |
| 5,040 | 2 | A larger job: 7,500 files, 38 MB on the LAN | 3.09 | 7.90 | 11.1 | 65 | 0.11; 194 | 23% |
| 1,008 | 1 | Its link capped at 71 Mbit/s, a twentieth of the demand | 0.86 | 4.47 | 5.00 | 18 | 0.02; 11 | 18% of 2 vCPUs |

- p99 within 1.5 times a lone worker: **met** for the small job; the first workers fill the proxies for the rest.
- The larger jobs **miss** it, judging by their fastest starts of 2.0 and 1.1 s. Without peers, the proxies sent up to 500 MB/s each, and
  these machines carry about 550. With peers, jobs compete for the worker machines, of which the median used 50% of its CPU.
- On the capped link, only workers of the first 3 s took over 2.5 s. They wait for the first copy, which needs 2 s in each direction.
- A failed proxy adds at most 2 s to p99: **met**, 0.7 s. Every new mount needs about a second to detect a silent one.
- At most 1.05 WAN fetches per object: **met**, 21 fetches as for a lone worker. A failed proxy's objects are fetched again.

## From a publish to the last worker

The time until the last live mount of the [grid-scale runs](#grid-scale-run) shows a small publish (about 15 changed entries).
The times include a sampling interval of 0.5 s. The machines' clocks agree to within tens of milliseconds.

| From | Mounts | Publishes | p50 | Maximum | Target |
|---|---|---|---|---|---|
| The confirmation | 5,130 | 19 | 1.18 s | 1.75 s | 2 s: met |
| The start of `zenith publish` | 5,130 | 19 | 1.8 s | 2.8 s | |
| The confirmation, in the 20 s after a replica was cut off | 330 to 1,880 | 13 | 1.0 s | 1.09 s | 2 s: met |

Two cases that these runs did not show can exceed the target: a replica that goes silent between sending a manifest and its catalogs
costs 3 s, and a mount without a Zenith proxy detects a silent replica only by its own timeout.

## Grid-scale run

Commit `1d5bfb5` on 307 virtual machines (AMD EPYC; Linux 7.3, and 6.18 on 11): an origin, a publisher, three replicas and 17 proxies with 4 vCPUs
each, and 285 workers with 2 vCPUs and 18 mounts each. The machines are joined by tunnels that use their cores, with an MTU of
60,000 and a LAN round trip of about 3 ms; their speeds differ by up to a factor of two.

The tree has 2.1 million files, and a small publish starts every 4.5 s. About 20 s after a new release is confirmed, 5,130 new
mounts with empty caches arrive within 60 s at empty proxies. Each runs one of eight partly overlapping jobs, which reads and
checks 2,500 files of that release. **Replica 1 is cut off from about second 5 to 65, a proxy of site A is dead from 15 to 65, and the
origin from 25 to 55.** Every mount records a [history](../docs/guarantees.md) until second 100.

| Site | Mounts | Proxies | Round trip to replica 1, 2, 3, ms | Mbit/s to each | p99 start in the three runs, s |
|---|---|---|---|---|---|
| A | 2,520 | 8 | 20, 90, 160 | 2,000 | 3.5, 2.0, 1.9 |
| B | 1,350 | 4 | 100, 40, 180 | 1,000 | 3.2, 2.2, 2.0 |
| C | 810 | 3 | 100, 200, 250 | 500 | 2.9, 2.3, 1.8 |
| D | 450 | 2 | 280, 300, 150 | 200 | 4.2, 2.3, 2.5 |

The origin is beside replica 1, and 80 and 150 ms from the others. The runs use seeds and releases 5, 6 and 7.

| All sites | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| MB read per mount | 40 | 21 | 24 |
| Start time with the mount: p50, p99, maximum, s | 1.41, 3.38, 5.20 | 0.95, 2.15, 3.17 | 0.88, 1.92, 3.16 |
| Objects over the WAN to the proxies, MB | 197 | 191 | 191 |
| From the proxies over the LAN, GB | 100 | 70 | 67 |
| Failed jobs, failed reads, **violations** | 0, 0, **0** | 0, 0, **0** | 0, 0, **0** |

Each history has about 740,000 probes, 7,400 pinned jobs and 56,000 switches. One to four path walks per run crossed a
switch of the live tree and missed a path that had moved, which the guarantees allow. A full audit of a server takes a minute, so
`FULL_AUDIT_INTERVAL_S` in `tests/history/auditor.py` was raised to an hour: later audits checked only each manifest's new objects.

| Busiest machine in any run | Origin | Replica | Proxy | Worker |
|---|---|---|---|---|
| CPU over the 60 s, with tunnels, recorders and steal time | 5% | 5% | 51% | 65% |
| Other | 7 MB sent | 142 MB sent | 8.5 GB sent, 12,600 connections | 1.3 GB of memory |

Bytes sent are counted from the first arrival, so they omit the release's replication and most of the proxies' warm-up.

**Scaled down:** a job reads tens of MB and not 3 GB, and the files outside the release have a mean of 2 KB and not 15 KB. No link stays
saturated, so these runs test request rates, connections and failover, not bandwidth. [journal/grid-scale.md](grid-scale.md)
has every run.

```sh
build/release/zenith-bench generate - --seed 901 --files 520000 --mean-file-size 2000 |
    zenith publish $ORIGIN - --path /software-1 --key publisher.key               # four such parts
export PYTHONPATH=tests; JOB='--seed 5 --release 5 --files 2500 --tree-files 5000 --variants 8'
python3 -m history audit $URL $DIRECTORY --name $NAME --areas 1 --trust root.pub --events audit.jsonl    # each server
python3 -m history publish $ORIGIN --key publisher.key --area 0 --source source --interval 4 --events publish.jsonl
bench/run publish $ORIGIN --key publisher.key $JOB
bench/run workers $REPLICAS --trust root.pub --proxy $PROXIES $JOB --workers 18 --window 60 --machine-index $INDEX \
    --start-time $START --linger 45 --output workers.json --observer "python3 -m history read --name $NAME --areas 1 \
    --threads 1 --batch-interval 0.5 --probes-per-batch 1 --job-interval 50 --events read.jsonl"       # each worker machine
bench/run merge */workers.json --workers 5130
python3 -m history check . --clock-skew 0.1    # after `history event` has added the faults and routes
```
