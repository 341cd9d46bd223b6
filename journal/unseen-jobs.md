# What the bound on waste allows an unseen job

This continues [dense-jobs.md](dense-jobs.md), with the same job: `bench/run successor --pair synthetic --variants 3 --files 190000 --scenario unseen --cores-per-worker 8 --lan-rtt-ms 2`.
The mount logged each request and slice, and the job each operation during which it slept. The machine had a load of 25 to 230 on 32 cores, and equal runs took 8.7 to 20.8 s.
So the decisions rest on counts, which repeat within a few percent, and on [a simulation](experiments/package_budget.py).

## Where it waits

One run each at 92560db4, at the lowest load.

| | Seen | Unseen |
|---|---|---|
| The job, s | 3.7 | 8.5 |
| Without a wait | 2.4 | 2.2 |
| Absent names: count, s | 139, 0.0 | 28,900, 1.7 |
| Reads that wait for a block, s | 0.2 | 2.7, of which 0.8 in ten waits of over 40 ms, such as for the WAN |
| Reads that overtake the stores: count, s | 590, 0.2 | 4,250, 0.9 |
| Reads with a checkpoint, including their copying: checkpoints, s | 930, 0.8 | 4,330, 0.8 |
| The preloader's lookups; its listing requests | 60,000; 33,000 | 94,000; 48,000 |
| Stored pages, GB | 3.1 | 3.7 |

- **The first half of the job takes 6.1 s, and the second 2.4.** About 115 of 850 packages, with a third of the bytes, are loaded only when the job enters them. They take 5 s.
- **No page is stored twice.** Whole pages make 3.1 GB of a seen job's content. The other 0.6 GB are files and packages that this job omits.
- **No name is looked up twice.** The preloader looks up the absent names of both traces, of which the job uses a quarter, and it lists every directory instead of half of them.
  The job's own 28,900 are in no trace, because the benchmark draws them at random.
- One such job alone, without a live trace, is as far behind a seen one, so following a live trace does not explain the tail. Equal jobs that start together have equal waits.

## The limit

A job that has used the fraction u of a release may have fetched 2u + 0.05 of it. If nothing tells which package is next, it misses the integral of (0.95 - 2u) / (1 - u) up to
u = 0.475: **27% of its bytes must be loaded on entry.** Unread files in fetched blocks raise that, and popular packages lower it. The job loaded 34% of its stored bytes so.
With 110 entries of two round trips, 400 MB at 500 MB/s and 28,900 lookups of 21 µs, an unseen job needs 1.9 s more than a seen one. So 1.3 times a seen job is out of reach within the bound.
3 times local disk is not, but it needs entries near this limit, and they take 40 ms each instead of 12.

## Changes

| Change | Why | Its gain |
|---|---|---|
| The order of a trace has a waste ratio of 0.95 instead of 0.85 | ROOT uses about 60% of what it fetches. At 0.85 its budget then hardly grows. | ROOT's pages that were loaded after a miss: 167 to 146 MB, as the mean of 12 runs each. Its time did not improve. The unseen job, simulated: 1,434 to 1,337 MB on entry. |
| A dense job hints its directory without waiting for a miss on the WAN | The site has the traced packs and lacks the others, so it seemed warm. This also removed a stream. | The waits for the WAN end after 2.0 s instead of 3.0, in one run each. Their sum did not change. |
| [Libraries that a subtree load has skipped are read ahead](bugs/skipped-libraries-lack-read-ahead.md) | | Two libraries had taken 1.2 s at 10 ms |

## Fewer bytes on entry, and no time: withdrawn

5291a26c had two more changes, which are now [a patch](experiments/package_ranking.patch).

| Change | Why | Its gain |
|---|---|---|
| The first 60% of the packages prove every block, and the rest only what needs no checkpoint | An unproven block holds its cost forever, and a late proof is useless | Simulated: 1,337 to 1,194 MB on entry, and 105 entries instead of 118 |
| Packages are ranked by the rate at which the traces enter them, and an entry counts as 4 MiB instead of 8 | A package holds its cost until the job enters it. The old weights spanned only a factor of 5. | Simulated: 1,194 to 1,010 MB, but 114 entries |
| Both, with the higher ratio | | Measured: 1,210 to 950 MB on entry, with 107 entries instead of 105 and 4,400 checkpoints instead of 4,100 |

With 20,000 files of 150 KB and `--seed 2`, 1,400 MB on entry became 1,100, for 7,800 checkpoints instead of 6,600. That job took 4.8 s instead of 4.2, in one run each under load.
**On an idle machine, with `--tree-files 400000 --seed 2`, the commit was 3% slower than its parent:** 12.35 s (12.05 to 12.40) against 11.95 (11.54 to 11.99), in three alternating
runs, with 1,833 and 1,822 MB on the LAN. The wrong guess was that the bytes on entry decide the time. The ranking adds entries, and the proofs add checkpoints, but we did not separate them.
That run included the three changes that remain, which were not timed by themselves.

## No gain

| Option | Result |
|---|---|
| [Small files of all packages first, large files on entry](experiments/small_files_first.patch) | The steps on entry fell from 99,000 to 71,000, but not their bytes, and more packages had a wait. A job reaches a library about 2 ms after its entry, so nothing overlaps. A variant of the simulation agreed. |
| No untraced files for a dense job | 677 misses instead of 270, and the same LAN bytes |
| Holding other fetches back while an entered package loads, or beyond 3 or 6 MB in flight | At 2 Gbit/s and 10 ms, the entered packages took 8.9 s against 9.1 and 9.9. With 3 MB, the job entered packages whose slices still waited. |
| At most 32 or 12 MiB of packages in progress | No change, and 1,530 MB on entry |

In that slow setting the link was idle half of the time. An entered slice of 0.9 MB sometimes took 60 to 100 ms on an idle link, while its neighbours took 20. The machine uses BBR, and we suspect
that a connection keeps the rate that it measured beside 20 others. That was not verified.

## ROOT

`--pair root --lan-rtt-ms 0.3 --cores-per-worker 4`, with the time between each request of the job and its reply. One run each of the first program:

| Seconds | With the bound | Without |
|---|---|---|
| The job | 3.45 | 2.97 |
| Waiting for blocks that nothing had predicted | 0.46 | 0.48 |
| Overtaking the replay | 0.38 | 0.10 |
| Checkpoints | 0.10 | 0.02 |

**So the proof costs 0.08 s, and a cheaper one has little to gain.** Since the probes, the bound costs a seventh of the time and not half, most of it as lookahead. The largest single wait, 0.12 s in
every run, is one small file, whose time is that of the WAN. Proving every block from the start loaded a seventh less after misses, for 200 to 400 more checkpoints and no measurable time. A reserve of
48 MiB instead of 144 changed nothing that was larger than the noise.

Seconds under load, as sums of the programs' medians of two or three alternating runs. "After" is 5291a26c, which includes the executor's new stages. The LAN bytes differ by under 2%.
No difference is larger than that between equal runs. 0.4.0 was not timed.

| Before, after | Seen | Unseen |
|---|---|---|
| ROOT, two programs | 5.0, 5.2 | 4.2, 4.4 |
| SciPy, two programs | 2.4, 2.4 | 4.5, 4.9 |
| PyTorch, one program | 3.0, 3.1 | 4.7, 4.1 |

## What remains

- A job that follows a live trace gets only the absent names that its source had to request. The source's other names came from learned traces, which the follower hardly replays. That would
  explain why late arrivals in a storm still waited in `stat`. It is from reading the code, and is not fixed.
- The fetches of an entered package queue behind all earlier speculation in `PeerScheduler`. A priority between demand and speculation needs a storm to judge it.
