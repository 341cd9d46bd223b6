# The figures of 0.3.0 and 0.4.0

> This was the manual's page on performance. [docs/performance.md](../docs/performance.md) supersedes it.

The main job is a batch job that starts on a cold worker, on a new release, while its whole site does the same. Its start time runs
from its scheduled arrival, includes the mount, and ends when it has read its working set. Every byte is checked.

## Method

Runs on one machine are at commit 29f2602. They use a 32-core AMD EPYC VM, an emulated WAN of 100 ms and 1 Gbit/s, and a LAN of 0.3 ms.
Systems alternate. Up to four cases run at once on one disk, so compare only within a row.
A figure is the median of three runs in seconds, with the worst run in parentheses. "Local" is a local disk in the page cache,
0.1.0 is commit 19ae344, and 0.2.0 is 514d599. [bench/README.md](../bench/README.md) explains the commands, and
[the journal](targets.md) compares the figures with the project's targets.

## The cost of the fixes in 0.4.0

Three alternating runs of 0.3.0 (ea2043d) and 0.4.0 on an idle machine with 32 cores and Linux 6.18. Each figure is a median, with the range in
parentheses.

```sh
bench/run publishing generated --tree-files 100000
bench/run start --workers 4 --wan-rtt-ms 20
bench/run successor --pair synthetic --variants 3 --max-programs 1 --mean-file-size 50000 --lan-rtt-ms 2
```

That machine lacks `CAP_SYS_RESOURCE`, so its mounts of 0.4.0 answered each `open`. The last column shows this, from a separate
series at 55f651d. The middle one stands for all other mounts: it is a1e89c3, with `CanReclaimDeadlock` changed to return false.

| Case | 0.3.0 | 0.4.0 | 0.4.0, answering `open` |
|---|---|---|---|
| First publish, s | 2.47 (2.42–2.50) | 2.10 (2.09–2.14) | |
| Unchanged publish, s | 1.54 (1.50–1.59) | 1.54 (1.39–1.62) | |
| Publish of one file, ms | 21 (21–21) | 22 (22–24) | |
| Slowest job behind a cold proxy, s | 4.17 (4.17–4.25) | 4.64 (4.44–4.71) | 5.31 (5.26–5.54) |
| Slowest job behind a warm proxy, s | 2.85 (2.77–2.85) | 2.85 (2.75–2.97) | 3.87 (3.56–4.15) |
| Slowest job on a warm mount, s | 0.32 (0.29–0.34) | 0.26 (0.26–0.32) | 1.07 (1.03–1.20) |
| First job of 400 MB on a new release, s | 0.88 (0.84–0.91) | 0.97 (0.92–1.09) | 1.98 (1.95–2.05) |
| The same, if the site ran only other programs, s | 1.98 (1.79–2.04) | 2.10 (2.00–2.10) | 2.98 (2.86–3.02) |

## A new release

`bench/run successor --pair NAME --max-programs 6 --cores-per-worker 4 --lan-rtt-ms 0.3 --repeats 3`, on an otherwise idle machine. The site has run eight
programs on an older release with other versions of the language and its packages. Each figure is a sum over six of those programs, or over four others.
Each program is the first job on the new release. R tuned no constant.

| Release | The site ran | Local | 0.2.0 | Zenith | Times local | LAN MB: 0.2.0, Zenith |
|---|---|---|---|---|---|---|
| SciPy | These programs | 5.1 | 9.6 (10.4) | 8.0 (8.6) | 1.6 | 196, 317 |
| | Only others | 4.6 | 9.4 (10.0) | 7.4 (7.6) | 1.6 | 175, 257 |
| PyTorch | These programs | 10.8 | 16.9 (17.4) | 14.1 (15.1) | 1.3 | 468, 506 |
| | Only others | 7.2 | 11.4 (13.2) | 10.5 (11.4) | 1.5 | 297, 343 |
| R | These programs | 3.3 | 4.9 (5.2) | 4.4 (4.7) | 1.3 | 100, 124 |
| | Only others | 2.4 | 3.4 (3.6) | 3.1 (3.2) | 1.3 | 78, 99 |
| GCC | These programs | 6.1 | 8.2 (9.0) | 7.4 (8.1) | 1.2 | 158, 166 |
| | Only others | 5.5 | 8.2 (9.3) | 7.8 (8.3) | 1.4 | 109, 112 |
| ROOT | These programs | 7.0 | 22.6 (24.0) | 17.5 (20.0) | 2.5 | 1,600, 1,671 |
| | Only others | 2.6 | 11.8 (12.7) | 8.9 (9.3) | 3.4 | 1,085, 1,111 |

One generated job of 3 GB, with `--pair synthetic --variants 3 --max-programs 1`, and `--mean-file-size 150000` or `--files 190000`.
Pairs are for 0.2.0 and Zenith.

| Files | LAN round trip | The site ran | Local | 0.2.0 | Zenith | The mount's CPU s | LAN MB |
|---|---|---|---|---|---|---|---|
| 20,000 | 2 ms | This variant | 0.6 | 3.7 (6.1) | 2.7 (2.8) | 11.1, 8.2 | 1,158, 1,142 |
| | | Only others | 0.7 | 7.9 (8.5) | 3.8 (4.2) | 12.7, 9.7 | 1,224, 1,233 |
| | 10 ms | This variant | 0.7 | 4.2 (4.3) | 2.9 (4.2) | 9.5, 8.3 | 1,159, 1,142 |
| | | Only others | 0.6 | 14.0 (14.7) | 4.6 (4.9) | 13.2, 9.4 | 1,219, 1,230 |
| 190,000 | 2 ms | This variant | 1.8 | 7.7 (8.3) | 6.6 (6.9) | 19.4, 18.7 | 1,247, 1,225 |
| | | Only others | 1.8 | 24.2 (25.8) | 17.3 (18.8) | 42.6, 32.8 | 1,350, 1,373 |

## A cold site, beside CernVM-FS

`bench/run start --job NAME --state cold-proxy --lan-rtt-ms 0.3 --repeats 3 --cvmfs [--profile own]`. The proxy is empty, and nobody has run the release.
[CernVM-FS 2.15](file-bundles.md), at its commit 51d4dd55, runs behind Squid, and gets file bundles where Zenith gets a profile. 47c292e is
Zenith's first working version. The four jobs shared eight cores of a heavily loaded machine, so differences of about 10% are noise.

| | SciPy | PyTorch | ROOT | GCC |
|---|---|---|---|---|
| Local | 5.1 (7.2) | 3.3 (3.9) | 6.6 (7.5) | 9.4 (11.3) |
| **Zenith** | 12.1 (13.0) | 9.0 (9.8) | 19.8 (20.4) | 12.2 (12.9) |
| 0.1.0 | 12.6 (13.0) | 8.9 (9.8) | 18.3 (18.7) | 13.2 (13.9) |
| 47c292e | 32.9 (33.0) | 27.8 (27.9) | 58.1 (60.1) | 19.7 (21.8) |
| CernVM-FS | 279 (279) | 139 (141) | 77 (78) | 286 (287) |
| **Zenith with a profile,** without start packs | 7.7 (7.7) | 5.9 (6.0) | 11.9 (12.0) | 10.3 (11.0) |
| 0.1.0 with a profile | 7.8 (7.9) | 5.8 (5.9) | 11.1 (12.1) | 10.7 (11.9) |
| CernVM-FS with file bundles | 21.1 (21.1) | 13.6 (14.4) | 17.0 (17.5) | 25.7 (25.7) |
| WAN MB without a profile: Zenith, CernVM-FS | 242, 94 | 328, 139 | 528, 326 | 72, 29 |

## A simulated week

`bench/run week --lan-rtt-ms 0.3 --seed N` runs 105 publishes and 420 generated jobs of about 0.1 s, with scans and false reports. Each figure is the last
day's start time divided by that after a clean history, both relative to local disk, for seeds 1, 2 and 3. The p99 is the slowest of 30 jobs.

| Worker | p50 | p99 |
|---|---|---|
| Cold | 1.32, 1.15, 1.29 | 1.26, 0.39, 2.75 |
| Holds the predecessor | 1.23, 1.33, 1.62 | 0.91, 1.22, 0.92 |

After the week, the origin uses 213 to 255 MB of memory, the replica 85 to 127 and the proxy 71 to 83.

## A storm

`bench/run storm-origin`, `storm-proxy` and `storm-worker`. Each worker is a separate VM with untouched memory, and reads 3 GB in 20,000 files. The site has
two proxies, and has run three of the job's four variants on the predecessor. A worker's lower bound is a plain download of its job's bytes. The VMs' speeds
differ by up to a factor of two, and their network uses their own cores. No job failed.

**200 workers with 8 cores, in 60 s** from 15 s after the publish. This is one run at the earlier commit 65a565b, on VMs that had run nothing before, which
is their slowest state.

| p50 | p99 | Maximum | p99 of the lower bound | Ratio |
|---|---|---|---|---|
| 5.5 | **11.6** | 13.4 | 5.6 | 2.1 |

![Start time against arrival time: 200 workers with 8 cores](earlier-storm.png)

**60 workers in 20 s** from 6 s after the publish, half with 8 cores and half with 4, at commit 51c636d. Each row is one run, in this order. Cells are p50
and p99, which here is the slowest job. That was always one of the fourth variant. No worker uploaded more than three times its downloads.

| System | 8 cores | 4 cores | GB from the proxies |
|---|---|---|---|
| Zenith | 5.3, 10.9 | 9.8, 14.8 | 6.4 |
| 0.2.0 | 6.7, 18.4 | 10.2, 18.3 | 10.6 |
| Zenith | 4.7, 9.7 | 7.8, 13.4 | 7.2 |
| 0.2.0 | 7.3, 16.6 | 9.5, 18.7 | 9.6 |
| Zenith | 4.9, 9.7 | 8.4, 12.8 | 6.6 |

[The journal](release-storm.md) has faults, real programs and the growth with the number of workers, all from earlier commits.

The journal also has the costs of [starting the program](portable-binary.md), [transactions](transactions.md),
[start packs](start-packs.md), [large switches](walk-restart.md), [slow links](failure-model.md) and
[purges](purge.md), each measured when that feature was built.
