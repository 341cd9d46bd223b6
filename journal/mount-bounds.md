# The bounds of a mount's memory

**Problem.** A mount lives for months and serves hundreds of jobs, but its inode table only grew, and its downloads had no share of the budget.

## The inode table

Node IDs are offsets in shared memory, so no record can move. Every release since 0.1.0 follows the records as a chain, and a reload may go back to one of them.

| Option | Result |
|---|---|
| Pages of one record size, with a hole for each free page | Not built. A drop keeps up to a quarter of the inodes, scattered, and each would keep its page. An earlier version would loop at a hole. |
| Fixed records with chained names | Not built. It needs a new layout, and so a new mount on every worker. |
| Merged gaps, first fit, and truncation at the end | Chosen. The chain stays valid after every store. Memory below the last record in use is reused, but not returned. |

A drop takes from milliseconds to half a minute, while a walk adds up to 50 MB per second. So a threshold alone bounds nothing, and lookups of new names wait at one and a half times it. They resume after the drop even if it has freed nothing, since all inodes may be in use.

## Downloads

| Option | Result |
|---|---|
| A limit on the bytes of active `READ`s | Not built. In an outage those hold no memory, and would block cached reads. |
| A constant limit on the window | Not built. It misses the responses that wait for verification or for their reads. |
| Count every response buffer, and limit the window to the rest | Chosen. 256 readers of 3 MiB took 260 MiB instead of 377. |

Requests that wait at a proxy have no buffer yet and do not count, so that they cannot block others. Their responses can exceed the limit if they all arrive at once.

## 256 jobs and ten million files

One mount, a proxy and an origin shared six cores of a busy machine with 256 pinned jobs. All jobs started at once. Each read its own incompressible file of 3 MiB, and then
ran `du -a` on its own 40,000 empty files, with names of 8 to 40 bytes. Those trees were copies of eight, made by `zenith cp`, so they shared their catalogs. Memory is the heap plus the shared memory of the mount's cgroup, sampled every 50 ms. One run each:

| Limit | Peak, MiB | Time, s | The daemon's CPU s | Killed processes | Wrong counts |
|---|---|---|---|---|---|
| None | 1,234 | 313 | 253 | 0 | 0 |
| 256 MiB | 192 | 133 | 137 | 0 | 0 |

Without a limit, the starts took 300 MiB. The peak came during the drop at 8 million inodes, which took about 35 s, and is 300 MiB plus 122 bytes per inode. After the drop, the shared memory fell from 877 to 202 MiB.
The manual had said 100 bytes, and had left out the inode numbers.

## A job of 190,000 files

The job stayed at 240 MB while it ran, including 30 MB of inodes. Its report then took another 65 to 80 MB, much of it for a string per path, which the older encoding sorts. Published profiles were likewise
decoded into a string per step, twice. Both now work on the path table. The job was generated, with files of 5 KB, and its trace was known. Two runs each:

| | Before | After |
|---|---|---|
| Heap and shared memory at the peak, MB | 305 to 319 | 277 to 285 |
| The sum of peak RSS, which counts the buffer pool twice, MB | 377 to 378 | 348 to 357 |
| Peak RSS of a daemon that loads eight profiles of that size, MB | 326 to 335 | 222 to 223 |

A fixed `M_MMAP_THRESHOLD` of 4 MiB alone gave 258 MB for the profiles, and nothing for the job. Unseen variants and peer exchange were not measured again.

## Several large jobs under 256 MiB

**Open.** Eight jobs each read their own traced release of 100,000 files. The kernel killed the daemon up to three times per run, and the jobs survived. Sampled allocations at a peak of 154 MiB:
traces 40, building a report 38, recorders 25, catalogs 20, and the steps of dense subtrees 10. Reports, the decoding of a bundle and those steps have no share, and recorders and traces are charged for the size of their vectors, not the capacity.

| Attempt, one run each on a busy machine | Kills | Heap and shared memory at the peak, MiB |
|---|---|---|
| None | 3 | 246 |
| `M_MMAP_THRESHOLD` of 512 KiB | 1 | 234 |
| A recorder is also charged four times its size for its report | 0 | 202 |
| Both | 2 | 229 |

Neither was kept. The second ends a trace at a fifth of today's size, and the last row shows that it is not enough.
