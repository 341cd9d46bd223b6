# Filling the kernel's caches ahead of a job

> Superseded by [page-cache-stores.md](page-cache-stores.md), which replaced `POSIX_FADV_WILLNEED` with `FUSE_NOTIFY_STORE`, and by
> [prefetch-pipeline.md](prefetch-pipeline.md).

**Problem.** With a profile and a warm proxy, the jobs fetched almost nothing on demand and still took 1.5 to 1.8 times as long
as on local disk. They slept 6,000 to 10,000 times for a FUSE request, and their own user time rose by 0.3 to 1.3 s as well. The
daemon's profile was flat: apart from zstd, its largest entries were the scheduler's.

Times are medians of three alternating runs on an otherwise idle VM (32 vCPUs of an AMD EPYC, Linux 7.3), or both of two runs.
`large` is 3 GB in 20,000 generated files and `small` 0.9 GB in 60,000, both on 4 cores. Differences under 10% are noise.

## Mechanism

| Decision | Alternative | Why |
|---|---|---|
| A process opens the files and calls `POSIX_FADV_WILLNEED` | `FUSE_NOTIFY_STORE` | A notification creates no dentry, and a reused node ID would get another file's bytes. These reads take the one verified path. |
| A process | A thread | A thread that waits for its own mount keeps a killed worker from exiting. |
| It uses a clone from `open_tree`, closed after 200 ms without work | The mount point | An open file makes `umount` fail. The worker makes the clone, usually while the job waits for it, because even `open_tree` holds the mount for an instant. |
| It is forked when the worker starts | At first use | A late fork would keep a copy of the caches. |
| A list is sent once its blocks are local | Preloading reads that fetch | Those would split the merged requests and count as demand. |
| One process | Two to six | Two gave 4.8 and 5.1 s on `large` against 4.9 and 5.2, and 3.8 and 3.9 on `small` against 3.8 and 4.0. |
| None on one core | | scipy 3.8 and 4.2 s with it against 3.7 and 4.2; root 5.7 and 6.1 against 5.8 and 6.0. |

## Seeing the job's progress

A preloaded read never reaches the predictors. So some content, the checkpoints, is fetched but not preloaded: the first range of
every 4 MiB or 128 ranges of a profile, and one guessed block in eight. A read of a checkpoint counts as a read of its group.

That estimate is noisy. When directory read-ahead preloaded from the start, a few lucky checkpoints made it trusted, and scipy
fetched 96 to 108 MB. It now preloads only after 4 MiB of hits that it has seen.

## What it gains alone

| Seconds | scipy | torch | root | `large` | `small` |
|---|---|---|---|---|---|
| Local disk | 2.4 | 1.7 | 3.3 | | |
| No profile, without preloading | 4.5 | 3.1 | 6.5 | 8.5, 13.0 | 9.0, 9.2 |
| No profile, with it | 4.3 | 3.1 | 5.5 | 6.0, 10.6 | 5.2, 5.3 |
| Profile, before this work | 3.7 | 2.6 | 5.8 | 6.2, 6.7 | 8.5, 9.0 |
| Profile, with it and the [larger block cache](miss-latency.md#second-attempt) | 3.5 | 2.2 | 3.9 | 4.8, 5.1 | 3.8, 3.9 |

With a profile, scipy sleeps 3,500 times instead of 9,600, and root 2,500 instead of 10,300. Scipy's remaining requests are
2,100 `isatty` ioctls, which the kernel always forwards, 1,000 lookups and 480 listings. A profile records neither absent names
nor listings; that is the next thing to try.

## Listings

Listing a directory after a few lookups in it saves the real jobs 600 to 1,600 sleeps but no measurable time (scipy 4.55 s either
way, five runs). It is kept for `small`: 5.6 s against 6.1.

During a tree walk the process lists subdirectories, from the last to the first, while the job goes from the first to the last.
Over three environments, `find` takes 0.98 s against 1.65, and `du` 1.44 against 2.45, for 0.5 s more CPU time each.

## On a full machine

32 mounts that start scipy at once on 32 vCPUs, without a profile; the mean time in each of three rounds:

| Before this work | No preloading | Always | Only while a core is idle |
|---|---|---|---|
| 7.8, 7.1, 7.2 | 7.4, 6.8, 7.0 | 7.6, 7.3, 7.4 | **7.4, 7.0, 7.1** |

So guesses are dropped while the machine is full. That needs more than 16 runnable threads, because a lone `small` job, which gains
most, can fill four cores with the mount's own threads. Machines with fewer than 16 cores were not measured.
The first version dropped a list after its checkpoints were chosen. Those then stood for blocks that the job had not read, and scipy
fetched 102 MB. Ignoring groups with visible reads fixed that, but cost `small` 60% more LAN requests. The decision now comes first.

**An open problem.** At a load average of 20 to 30, 190,000 files without a profile gained nothing: 30.7 s against 29.5, and later
48.0 against 47.2, with 45% more client CPU time. The job sleeps half as often, but core sharing pauses during preloading, and the
scheduler tops the profile. So the likely cause is the cost of waking other cores on that VM. This job was not run on the idle one.

## Tried and dropped

| Option | Result |
|---|---|
| Preloading the other small files of each block that is read | 1,500 to 1,800 fewer sleeps for gcc and scipy, but 0.3 s more CPU time and no measurable gain (scipy 4.9 s against 5.1, torch 3.5 against 3.4) |
| Preloading sequential streams | The kernel's read-ahead already overlaps them. One file of 343 MB took 0.65 s against 0.33 when read-around handled it. |
| Leaving decompression to the preloading reads, not the decoder threads | `small` 5.5 and 5.8 s against 5.2 and 5.3 |
| All lookups of a list before its reads; 96 pending reads instead of 24 | `large` with a profile 4.8 s in all cases; `small` 3.8 and 3.7 against 3.8 to 4.8 |
| Decoder threads ahead of a preloaded profile | `large` 5.5 s against 4.8, and 15.3 CPU s against 11.9 |
| Larger malloc thresholds | `large` 6.2 s against 6.7 without a profile; no change with one, or on any other job |
| Listing a directory again after further lookups | The first version did so by mistake: 12,000 READDIRPLUS requests for `small` against 9,300 |

## Memory

A job of 190,000 files with a profile peaked at 286 MB, and at 279 before this work, against a limit of 256. The worker now calls
`malloc_trim` once a second while its heap exceeds 144 MiB. That job then peaked at 216 MB at a warm proxy and 236 at a cold one,
and without a profile at 202 instead of 222, at the same speed (single runs).
