# One memory budget

## Problem

Every cache and window of a mount had its own constant, about 450 MiB in all. With six jobs of 20,000 files under a cgroup limit of 256 MiB,
the kernel killed the daemon, and the jobs took 15.0 s against 6.1 s without a limit. Under 64 MiB on Linux 6.1, the kills never ended.

## Decision

`content/memory_budget.h` lists each user of memory with its full size. One factor scales all of them. It comes from the lowest limit of the
cgroup and its ancestors, and is read once, when the daemon starts.

Rejected on paper: following the limit at run time. Each cache would need a way to shrink, also in the preload process, for an event that
`zenith reload` covers. A daemon that is killed after its limit was lowered restarts with the right budget.

## Steps

The six jobs, on a machine at a load of 30 to 60, so differences under a third are noise. Each figure is one run.

| Step | No limit | 256 MiB | 128 MiB |
|---|---|---|---|
| Scaled caches, with the replay of 514d599 | 3.7 s | 8.8 s | |
| The new replay, with a quarter of the limit as its lookahead | 5.0 s | 14.1 and 17.6 s | Killed, with 110 MB of heap |
| Queued steps bounded too; an eighth of the limit | 4.1 and 4.5 s | 9.1 s | |
| **A sixteenth** | | 7.4 s | 18.3 s, not killed |
| A thirty-second | | 8.3 s | |
| A sixteenth, and one malloc arena | | 10.5 s, and no less heap | |

- We guessed that a quarter of the limit could hold pages ahead of the jobs. The cgroup also holds the pages that the jobs have read, their
  inodes and the disk cache's writes, so the jobs requested 760 MB again after 910 MB had been stored.
- A queued step holds its entry, and with it a whole decoded catalog that the cache has long evicted. No share covered that.

With the final read path on a quiet machine, the jobs take 5.4 to 6.3 s under 256 MiB against 2.1 to 2.3 s without a limit, so **the aim of twice the time is
missed.** They make 80,000 reads instead of 28,000, mostly of pages that reclaim evicted before their use. A lookahead of an eighth, a quarter or half of the
limit gave 5.9, 6.3 and 6.9 s, and the full catalog cache 5.5 s. Not tried: dropping the pages that a job has passed.

A walk of 1.3 million entries under 128 MiB was killed twice in one of several runs, with 102 MB of slab from directories that the preload process had listed
ahead of it. A mount whose shares are reduced no longer does that.

## The slowdown had three causes

Each figure is one run under 256 MiB at a load of 40 to 80, so only the READ count is reliable. Without a limit it is 23,000 to 32,000.

| Step | READs |
|---|---|
| Before | 74,000 to 80,000 |
| Prefetching only to the disk cache, so that the job's own read brings the page in | 124,000, and slower even without a limit |
| The full trace share | 59,000 to 63,000 |
| That, and each page stored twice | 48,000 |
| Twice the shares of traces, the windows and the preload process, with one store | 69,000 |
| **Both** | 34,000 to 35,000 |
| Both, and twice the lookahead; direct cache writes only; two malloc arenas | 34,000; 40,000; 41,000 |

- We had blamed reclaim alone. But the trace share held four of the six jobs' traces, and the other two jobs set the time. Shrinking one share
  at a time on a mount without a limit showed that.
- A store is a page's first access and the job's read its second, which activates it. So the inactive list, at times 9 MB, held the pages that were
  still needed, and the active list the used ones. A second store activates a page at once, and reclaim then takes the oldest. It costs about 1 s of CPU per GB.
- With four preload threads and a window of 7 MB, the jobs overtook the stores. Shares now have weights, and these three shrink last.
- Moving the preload process to another cgroup was rejected on paper: it would escape the administrator's limit.

Five runs at a load of 80 to 160 then took 2.5, 1.9, 1.5, 1.3 and 1.7 times as long as without a limit; a quiet machine was not available.
Under 128 MiB the READs fell from 120,000 to 81,000. The heuristics' history of all jobs now has a share too, and a job beyond it loses its history.

## Mounts without privileges

A mount by `fusermount3` cannot reconfigure its superblock. Invalidating entries was rejected on paper, because that detaches the mounts on them, such as a
container's `/etc/hosts`, and marks running programs as deleted. `FUSE_NOTIFY_PRUNE` drops only unused inodes, but needs Linux 6.18.

## The endless loop

The daemon sets `PR_SET_IO_FLUSHER`, so that its reclaim never waits for a page that it has yet to read. The preload process inherited the flag,
and then could not reclaim the inodes that its own lookups create. Clearing the flag needs `CAP_SYS_RESOURCE`, so the process now forks before
the daemon drops its privileges, clears the flag, and drops its own. Under 64 MiB on Linux 6.1 that gave no kill, with 42 MiB of reclaimable slab.

## The inode table

The table had its own limit of 8 million inodes, checked once a second and enforced at most every 30 s. It now gets a quarter of the limit, at
200 bytes per inode. The request threads check it, and growth by a quarter of it starts the next drop. A walk of 1.8 million entries and their removal
under 256 MiB then left the daemon at 56 MiB, with no kill, and jobs started within 0.11 s during the switch.

- Counting inodes was not enough: with names of 250 bytes, the daemon was killed in a loop under 128 MiB. Long names now count as several inodes.
- Records have one free list per size, so absent names of every length filled each list in turn. They no longer grow a table that has reached its size.
  A published tree whose parts have very different name lengths could still do that. Merging free records was rejected on paper, because a replayed
  request may name a freed record. It was [built later](mount-bounds.md#the-inode-table).

## Listing ahead under a limit

A walk of 1.3 million entries under 128 MiB was intermittently killed for lack of memory. The inodes of directories that are listed ahead count against the mount's cgroup, and grew faster than reclaim freed them. A mount whose shares are reduced now lists no directories ahead. Three reruns of that walk passed; the cost in walk time under a limit is not measured. A model's review noted that a few lookups in a directory list it too, with up to 32 times their inodes, so that is off as well. No kill was reproduced on that path.
