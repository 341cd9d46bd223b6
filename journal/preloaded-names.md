# The cost of preloaded names

**The lookup threads and FUSE readers of a job of 190,000 files still take 5 to 6 CPU s, against a floor of 4.** Two small changes halved the readers' context switches.
They made no measurable difference to the start time. The number of requests is within a fifth of its floor.

## Method

`bench/run successor --pair synthetic --variants 3 --max-programs 1 --cores-per-worker 8 --lan-rtt-ms 2 --files 190000`, 15 s after the publish, under `perf`.
Unless stated, the machine was a loaded Intel VM with Linux 7.3, so trust counts over seconds.

That VM boots with 65,536 buckets for inodes and 131,072 for dentries. Walking their chains cost the lookup threads 1.5 s with a million cached inodes, and 2.7 s or more with five million.
It even made local disk slower than the mount. **CPU times by thread omit those samples.**

## The floor

A negative dentry comes only from the reply to a `LOOKUP`: a listing cannot carry one, and a notification only removes entries. A listing is cached only after an empty reply.
Each such request blocks a thread, so it costs one context switch at least.

| Requests for a seen job | Sent | Floor |
|---|---|---|
| Absent names | 52,600 | 47,500, those of the job |
| Listings | 21,900 | 21,200, one per directory |
| Ends of the listings that the job reads | 12,300 | The same |
| Directories that were opened before their parent was listed | 10,700 | 0 |
| The only file that is needed of a directory | 1,900 | The same |
| **All** | **99,400** | **82,900** |

The listings create 258,000 inodes, of which the job needs 213,000. With all lookup threads and one reader on one core, no request wakes another core, and the two take 1.8 and 2.2 CPU s.
That is the floor for this code. Most of it is work per inode, not per request.

## What was kept

| Change | By itself |
|---|---|
| At most two readers for the preload process's names | The readers switch 25,000 times instead of 69,000, and take 2.8 CPU s instead of 3.7 (single runs). Up to eight had woken each other, and slept on the inode table's mutex. |
| That mutex spins first; the tables of inode numbers are prefetched; a pinned tree's absent names are not hashed | Not timed alone. In the profile, `futex` fell from 0.28 s to 0.06 together with the first change, and the search for a number from 0.17 s to 0.13. |
| A listing's buffer fits its directory, and no `statx` follows the last reply | Not timed alone. It saves 21,000 system calls, and the kernel clears 4 KiB instead of 32 for 31,000 requests. |

Together, in four alternating runs, the readers took 2.6 to 3.2 CPU s instead of 3.4 to 4.2, and switched 27,000 to 35,000 times instead of 50,000 to 60,000.
An idle AMD EPYC VM with Linux 6.18 shows no gain beyond its noise, in three alternating runs:

| Median and range | 9d5e55f0 | 830fc951 |
|---|---|---|
| Seen, s | 3.73 (3.66 to 4.08) | 4.10 (3.85 to 4.52) |
| Its mount's CPU s | 19.4 (18.5 to 21.8) | 20.9 (19.0 to 21.4) |
| Unseen, s | 9.39 (8.81 to 9.79) | 9.00 (8.43 to 9.07) |
| Its mount's CPU s | 31.0 (28.8 to 31.3) | 29.4 (27.6 to 29.4) |

ROOT on four cores is unchanged: 3.6 to 3.7 s against 3.5 to 3.9, in three alternating medians of three.
The table's first row could be a loss, so the bound on readers was timed again on the Intel VM, with the new pipeline. Six alternating runs gave medians of 6.27 s and 23.1 CPU s with it, and 6.30 s and 24.0 without.

## Two cores for all names

[This patch](experiments/bound-lookup-cores.patch) binds the lookup threads and the readers to two cores, and turns polling off. A thread that blocks then mostly hands its core to another one.
The table counts how often those threads left a core to no thread of the mount or the job. On an otherwise idle VM, that halts the core, and the next wake-up waits for the host.

| Three alternating runs each | Halts after names | The mount's CPU s | Seconds |
|---|---|---|---|
| Two free readers | 48,000 to 53,000 | 21.8 to 22.8 | 5.0 to 5.7 |
| The same without polling | 54,000 to 66,000 | 20.3 to 21.9 | 4.2 to 5.5 |
| Bound to two cores, without polling | 11,000 to 15,000 | 20.1 to 21.2 | 4.5 to 5.4 |
| With the new pipeline: free | 40,000 to 46,000 | 22.6 to 25.8 | 4.3 to 5.7 |
| With the new pipeline: bound | 6,000 to 9,000 | 19.5 to 26.6 | 4.3 to 7.0 |

**It is not adopted.** It gained no time here, and all threads together halted only a fifth less often. Its hope is less steal time, which needs contended hosts to test.
It would also have to choose idle cores, and to keep the threads that a reader starts from inheriting its binding.

## Tried and dropped

| Option | Result |
|---|---|
| One core for all names | It saves 3 CPU s, but the job takes 6.9 s instead of 4.9. |
| Binding only the lookup threads, to two or three cores | A third to half fewer halts of those threads; CPU time within the noise. |
| One reader; four lookup threads | 6.1 and 5.5 s against 4.9, in single runs |
| Listing a slice's directories in path order | 8,500 lookups of directories instead of 10,700, or 2% of all requests. Parents are often in another slice or task. |
| No fast bins in `malloc`; fixed thresholds | The daemon's 1.3 s in `malloc` stay. Two runs seemed to save 20 MB, and four more did not. |
| Inodes only for the predicted entries of a listing | Not built. It would save a sixth of the inodes and 4 MB of their table, and cost a `LOOKUP` for each unpredicted file. |

## A job's own absent names

The unseen variant looks up 30,000 absent names itself. The kernel's tracepoints give these times for them:

| | Median, µs | 99%, µs | Sum, s |
|---|---|---|---|
| In the kernel's queue | 4 | 435 | 0.8 |
| In the daemon | 7 | 139 | 0.6 |
| From the reply until the job runs | 5 | 693 | 1.2 |

So a request is cheap, and the time goes to the few for which the reader or the job waits for a core. With `SCHED_IDLE` for the store threads, the sum was 1.5 s in two runs, against 2.5 to 3.1 in three.
That is unsafe, because a starved store holds page locks. Short time slices for readers (2.1 s), long ones for stores (2.6) and three or four store threads (1.6 to 3.0) were within the noise.
The remedy is to predict more of these names.

## The job's CPU time

On the Intel VM, the job takes 0.5 s more on the mount than on ext4, without the walks of hash chains:

| Cause | Seconds | Why it stays |
|---|---|---|
| The first read of a stored page moves it to the active list | 0.2 | A store marks its page as accessed. The local job's pages were active already. |
| inotify events | 0.2 | They are the [proof of use](watched-reads.md). |
| FUSE's revalidation, permission check and file structures | 0.1 | The kernel has no way around them. |

On the idle AMD VM, the difference is 1.2 to 1.5 s (2.9 to 3.3 against 1.7), as in the storm, although the host withheld under 0.1 s. **So steal time is not the cause, and 0.7 s or more are unexplained.**
The likely causes are sibling threads of a physical core, which the mount keeps busy, and pages that another core's L3 cache holds. The Intel VM shows neither siblings nor a split cache. No profile was taken on AMD.

## Memory

Of 341 MB at the peak, 173 are the daemon's heap, 24 the inode table and 23 the preload process's heap. The buffer pool has 46, which the benchmark counts in both processes.
The table's records are shared with the previous release during a reload, so their layout stays.

## `ls -lR` on format 2

It still [sends a request per entry](bugs/ls-fails-on-fusemount.md). These options were judged from the kernel's behaviour, and not built:

- `EOPNOTSUPP` for every caller's ACL stops `ls` from asking, but fails the permission checks of fuse-overlayfs.
- `ENOSYS` turns off all attributes for the life of the mount, which is what `--no-xattrs` does.
- With `FUSE_POSIX_ACL` the kernel caches the answer, but asks for it at the first open of each file by another user than its owner. That would add a request per file to every job.
