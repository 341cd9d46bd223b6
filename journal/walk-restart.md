# One system call, one revision

## Problem

A live directory keeps its inode across a switch, so a path walk that has followed the old
`current -> blue` continues in the new `blue`. The first release held lookups of changed links for 20 ms
([revision-switch.md](revision-switch.md)), which is less than one fetch. With cold catalogs behind a
100 ms link, 58 of 60 `open` calls returned a file, or `ENOENT`, that the path names in neither revision.

The kernel never says where a walk begins. An old walk that has reached `blue`, and a new `openat` on a
descriptor of `blue`, send the same requests and need different answers. Only `ESTALE` suits both: the
kernel then resolves the path again, but only once.

## Options

The figures of the first four rows are from a prototype.

| Option | Result |
|---|---|
| Hold the links until no request has come for 20 ms | 0 of 80 cold walks were wrong. Under steady requests it held the links for its whole cap of 4 s, and it cannot see a preempted walker. Kept only for anonymous callers. |
| One `ESTALE` per thread after the switch | 255 wrong results in 297 switches: a revalidation discards the error and repeats the lookup. |
| Repeat `ESTALE` until the restart is proven, but let the next switch proceed | 766 visible `ESTALE` in 467 switches. |
| Also make the next switch wait for restarted walks | 0 of 60. Open: 8 in 204 switches for walks that end at an added directory, one `ESTALE` on Linux 6.1, and state lost with the daemon. Chosen, and completed as below. |
| New, immutable inodes for changed directories | Not built. Replacing a directory's dentry detaches the mounts below it and breaks `getcwd`, and `..` or an absolute link leaves the old inodes anyway. |
| Wait before the commit until every thread has left its walk | Not built. It needs no restart, but one unrelated starved process (8 s in the prototype) would delay the switch and hold the links. Waiting after the commit costs only caching. |

## The design

Each thread has a lower bound on the switch in which its walk began. A request for an entry that has
changed since that bound gets `ESTALE`. Entries that changed since the lowest bound stay uncached. The
bound rises when the thread is seen asleep with no request pending, has used 20 ms of CPU time, or sends
a new request after the lookup that ended its walk. Wall-clock time does not count, so a slow walker
only makes the uncached period longer.

These points differ from the prototype.

| Point | Reason |
|---|---|
| A sequence number per thread, and no reset at a switch | With switches back to back, the list of old revisions never shrank. |
| "No request pending" comes from the request journal, which [records the requests](bugs/busy-jobs-postpone-switch.md) until the kernel's queue is read past the sample | The prototype took `wchan` and a 10 ms pause for that. `wchan` needs ptrace rights, and the pause depends on the daemon's speed. |
| A directory that the kernel knows restarts the walk in its `GETATTR` | An error in its revalidation would detach mounts. `fstat` and `fchdir` send the same request and are not repeated, so `/proc/TID/syscall` decides. The added-directory case gave 0 in 341 switches. |
| Nothing below an added directory is guarded | No old walk gets past it, so a new release is cached from its first access. |
| A switch that replaces no known link or directory starts no tracking | Most publishes only add. |
| The lowest bound and the restarted threads are records of the inode table | They survive a kill, and the shared layout keeps its version. |

## Results

`tests/test_path_walks.py` runs 24 operations in three processes while switches follow each other. All
runs shared 32 cores with other work, at a load of 30 to 120.

| Walkers | 19ae344, 12 switches | Now: switches, operations, failures |
|---|---|---|
| Free | 0 failures | 2,000; 531,648; 0 |
| Starved by three busy processes | 0 | 2,000; 442,536; 0 |
| `SCHED_IDLE` on a busy core | 4 | 2,000; 9,696; 0 |
| Cold, first workload | 0 | 2,000; 299,736; 0 |
| The same, starved, with a kill or reload after each switch | 0 | 2,000; 204,672; 0 |
| Cold, final workload | 2 | 1,000; 516,432; 0 |
| The same, starved, with a kill or reload after each switch | 5 | 1,000; 315,048; 0 |

The first cold workload passed on the faulty release, because publishing the next large tree took longer
than a cold walk. Now every second version is small. Under QEMU, all five scenarios passed
on Debian's Linux 5.10 (125 switches) and 6.1 (250). A run of 400 on 6.1 passed three scenarios before
its limit of 20 minutes.

A warm `stat` through a changed link took 60 to 180 us in the uncached period and 8 us after it. That
period lasted 2.5 s at a load of 90, because every runnable thread of the machine must get 20 ms.

## Which system call sent the GETATTR

A wider stress test (three starved walkers, 714 switches, 105,096 calls) found six `ESTALE` from
`inotify_add_watch` and four `statx` calls that found an added directory. The kernel repeats any call
after an `ESTALE` *during* its walk, but only some after one in the permission check that follows. And
`AT_EMPTY_PATH` had been taken to mean a descriptor, although it also allows a path.

| Case | Options | Chosen |
|---|---|---|
| `AT_EMPTY_PATH` | Read the path from the thread's memory: a page fault there can wait for this mount, or for any user's FUSE daemon. `stat` the descriptor: that can wait for NFS. Compare its path: wrong under bind mounts. | The call uses the descriptor if `/proc/TID/fdinfo` shows the request's inode number. |
| `inotify_add_watch`, `fanotify_mark` | Nothing tells the final check from one within the walk. | Never restarted in a `GETATTR`. A removed directory gets placeholder attributes, so a walk that continues is restarted by its next `LOOKUP`. |
| 32-bit programs | Their `open` has the number of the 64-bit `fstat`, and was never restarted at a directory. Found by reading. | A stack pointer below 4 GiB selects the i386 numbers. |

`fgetxattr` also checks permissions without a walk, and now counts as a descriptor call.

The stress test then gave no `ESTALE` and no wrong `statx` in 1,478 switches. Its calls without content
found the added directory far more often, 196 times in 518 switches against 5 beside it before. The first
guess was machine load. The cause is that a successful watch keeps the inode, so the directory counts as
known whenever it is added again. With each watch removed at once, it was 8 in 603.

## What remained inexact in 0.4.0

[Z38](bugs/Z38-walk-ends-at-added-directory.md) has the refusals that replaced the link gate and the timeouts.

- **Anonymous callers.** The kernel sends thread ID 0 for a caller outside the daemon's PID namespace, so
  a restart cannot be attributed. The link gate remains for them, and now waits for their requests in
  flight and for 200 ms of silence. Cold walks are right, and starved ones gave 0 failures in 56 switches.
  `SCHED_IDLE` walkers that stalled for seconds gave 35 in 208 operations. `zenith mount` warns if it
  is not in the host's PID namespace.
- A call that ends at an added directory without a `GETATTR`, such as `open` with `O_PATH`, is restarted
  at the parent, with the exceptions in [Z38](bugs/Z38-walk-ends-at-added-directory.md).
- Where `/proc/TID/syscall` is unreadable, as for a user's own mount under Yama, a `stat` of a directory
  whose attributes alone changed is not restarted. Every call at an added or removed directory is, so an
  `fstat` or a watch may get `ESTALE`. The alternative would be a listing of neither revision.
- Two timeouts bound the damage of a stuck thread. One uninterruptible sleep of 10 s outside the mount
  counts as idle, and a switch waits at most 60 s for a restarted walk, which may then see `ESTALE`.
- Overlayfs above the live tree passed `ESTALE` on in the prototype, with any mechanism. A pinned tree
  is the right lower directory.

## Linux 6.19 to 7.1

These kernels ignore an entry invalidation unless the name is a positive dentry. Absent names therefore
get a timeout of 1 s there, and a switch that adds such a name waits that long.

The first attempt detected them by behaviour, on the guess that they look up the name to invalidate.
Booting Debian's 7.0.13 showed that they do not, so the version decides. It also showed a second fault:
they take no directory lock for a name that they lack, so the switch's barrier did nothing, and a
listing in flight stayed cached for good (6.19.6, 7.0.13 and 7.1.3; not 7.1.13). There the switch now
waits until the requests in changed directories are answered and their threads have moved on. Its first
version waited 10 s for each thread that had gone on to a slow read, and matched no pending request. Both
errors showed only on the real kernels, which now pass the 27 mount and switch tests that were run there.

## Removing a walked tree

Three things grew with the tree: the plan held every notification, one lock of the inode table covered
all frees, and invalidating the top directory first made the kernel drop everything under its parent's
lock. The plan now holds node IDs, notifications go in batches with children first, and frees release
the lock every 16,384 nodes. The three were not measured separately.

| 1,787,200 entries, side by side at a load of about 100 | Slowest job start | Peak memory | Switch |
|---|---|---|---|
| 19ae344 | 8.63 s | 448 MiB | 19.4 s |
| Now | 0.12 s | 214 MiB | 27.9 s |

Two more runs gave 0.07 and 0.17 s, 211 and 215 MiB, and 27 s. The walk alone leaves 174 MiB. The switch is
slower, probably because the kernel now drops the files one by one. Invalidating directories before their
files should win that back, but one huge directory would again lock its parent for seconds.

## Exhausted negative caching

Records of absent names were reclaimed only by a switch, so after 264,000 lookups by one user, 5,000
`stat` calls on one absent name made 5,000 requests. The daemon now drops all such names whenever the
table is half full, and the same calls make 1. An LRU order is not available, because the kernel
reports no hit.

## Replay of answered requests

An `open` through a link failed once in the test that kills the mount daemon. Its error was not recorded,
and 10,800 further kills did not reproduce it. Reading the code gave one possible cause: a daemon that is
killed just after a reply leaves the request in the journal, and its replay can end the sender's next,
restarted walk early, so that a second switch exposes `ESTALE`. Recovery now asks the kernel whether it
still waits for each request, by replying to an `INTERRUPT` of it, and drops the others.
