# A mount that survives its daemon

## Problem

When the last descriptor of `/dev/fuse` closes, every open file of every running job fails for good.
Jobs run for a day, so neither a crash nor an upgrade may close it.

## What has to survive

A prototype showed that keeping the descriptor is not enough. Without a record of the requests in
flight, readers hung; without the inode table, they got `ESTALE` and `SIGBUS`. With both in shared
memory, it survived 1,000 kills with a longest stall of 17 ms.

| Decision | Alternative | Why |
|---|---|---|
| A supervisor forks the worker | Save and restore state at an upgrade | That does not cover crashes. Here an upgrade *is* a kill, so there is one path, and it is the tested one. |
| The kernel reads requests straight into shared memory | Copy them there after `read` | A kill between the two would lose one. Only requests that go to a pool are copied. |
| The request loop uses `<linux/fuse.h>`; libfuse only mounts | libfuse's low-level API | libfuse ties the read size to a receive buffer of 1 MiB, and needs INIT replayed into each process. Directly, a buffer has 8 KiB and INIT leaves no state. |
| A record holds a name, a parent, a revision and a 128-bit key | Store the whole entry with its extents | About 80 bytes against an estimated 260, no serialization, and no stale extents when unchanged content is stored again. Each request walks the cached catalogs instead, and checks the key. |
| Indexes are rebuilt by each worker | Keep them in shared memory | Then every update is a single store, and no log or lock has to be recovered. |
| FORGET is never replayed | Replay everything | Counting a lookup twice leaks a node; forgetting twice frees one that is in use. |
| A switch keeps no state | Journal its phase | Before its one final store it has only invalidated caches. The next worker starts it again. |
| The control channel is an ioctl | A Unix socket | An abstract socket is invisible from other network namespaces and can be squatted; one in the cache directory is invisible from containers. The ioctl carries the caller's user ID and is replayed like any request. |

## Two traps, found by reading the kernel

An entry invalidation sleeps uninterruptibly on the directory's lock, which a lookup holds until it is
answered. If the worker is killed then, that thread never exits, so the supervisor would wait for
ever. Invalidations are therefore written by a child process that nobody has to wait for after a
kill. The fork makes a switch take about 10 ms on a busy machine. If supervisor and worker are both
killed at that moment, only `umount --force` ends the wait; no FUSE daemon can avoid that.

A copy to or from `/dev/fuse` fails if it must fault a page in while SIGKILL is pending, and the kernel
then fails the request with `EIO`. Each reader writes to its receive buffer before the first `read`.

A third trap, a replayed request whose node the kernel has forgotten, is in
[assumption-review.md](assumption-review.md).

## The supervisor's own death

A worker whose parent is gone executes the program again as the new supervisor, by the same handover
as an upgrade. An upgrade first runs the new program in a trial mode that parses the options and checks
the state's version, so a broken package leaves the old program serving.

## Results

`ZENITH_KILL_COUNT=1000 pytest tests/test_mount_recovery.py` kills the worker at random times while four
processes read, map and list, with their page cache dropped, and a publisher changes every file.

| Kernel | Kills | Switches | Checked rounds | Errors | Longest round |
|---|---|---|---|---|---|
| 7.3, machine shared with builds | 1,000 | 585 | 43,735 | 0 | 111 ms |
| 6.1 under emulation (`scripts/test-kernel`) | 1,000 | not recorded | not recorded | 0 | not recorded |

Under emulation a worker starts so slowly that many of the kills hit it before it serves.

The cost to a running job is one store per request. The supervisor adds 0.3 MB of private memory, and
3 ms of CPU time to mounting.

## Control commands are not replayed

Replaying every journaled request assumed that all are idempotent. `zenith switch` is not. In a long fault run, a worker died
between its reply and the release of the journal slot, and its successor switched a `--switch manual` mount again, to a revision
published meanwhile. A recovered control request now gets `ESTALE`: the kernel drops that if it already has a reply, and
otherwise the command sends its request again.
