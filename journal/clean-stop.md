# Voting after a graceful restart

**Problem.** A restarted replica voted only after reading every catalog, on two threads (Z6). `/health` passed after 5 s, so a rolling restart left no voter:
an estimated 2 to 7 minutes per replica at 900 million files, and hours on rotating disks.

| Option | Outcome |
|---|---|
| Trust the complete set after a graceful stop | Reopens Z6: a pack that is deleted or overwritten while the replica is down goes unnoticed. Not built. |
| Compare only the ctimes of the 256 directories | Constant time, but misses a write into an existing file. Not built. |
| **Also compare each file's ctime with the time of the stop** | One `stat` per object on 16 threads, and no read. Any difference leads to the full check. |
| Fail `/health` until the replica votes | A load balancer would drop every replica while the origin is down. `/health/voter` is separate instead. |

The time of the stop is the ctime of a new file, so it comes from the same clock as the others. The record is written only if the watcher has missed and
reported nothing and no object has a corruption mark. The catalogs are still read after the start, in the background, to find decay.

With 8 million files in 12,505 objects and 8 ms added to each `open`, three replicas were restarted in turn. Each served after 0.2 s, and the next publish was
confirmed in 0.2 s (one run; `stat` had no added delay).

The cost still grows with the number of objects, about two million at full size. With cold inodes on a rotating disk, that misses 5 s.
