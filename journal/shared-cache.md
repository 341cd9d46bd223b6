# One cache for all mounts of a user

## Problem

Each mount locked one of 16 subdirectories, with a `--cache-size` of its own. A model that tried 0.4.0 as a site's administrator found that ten
mounts took 401 MB under a limit of 100, and stored identical content ten times. A seventeenth pilot did not start. Repositories also
overwrote each other's log of revisions, and two of the same name deleted each other's record of a tag.

The cache is on the main job's critical path, so a single mount must not pay for sharing. And a stopped mount must not block another.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| A cache manager process, as CernVM-FS has | One more process to supervise, upgrade and outlive a pilot. Its pause would stop every mount. |
| An index in shared memory | It needs a lock that a stopped process can hold, and a truncated file raises SIGBUS. |
| A subdirectory per process, with eviction across them | Their segments have no common order except by the wall clock, and the number of directories only grows. |
| **One sequence of segments, each with one writer** | Each process indexes all entries, and simultaneous writers can store a block twice. |

## Decisions

- **A writer holds the `flock` of one segment, and never waits for it.** If that is taken, it tries the next number. It continues an unlocked
  segment that has room, or each short pilot would add one. It leaves its segment once an eighth of the capacity is newer, because an entry is
  evicted with its segment.
- **Any process evicts the lowest number.** All see the same sequence, so they agree without a protocol.
- **Changes are announced in a table of 2,048 slots in the lock file.** A batch of writes costs one more `pread` and `pwrite`. Listing the
  directory instead would cost a call to the broker per batch, and inotify has 128 instances per user. The table is a hint; the check that runs
  every 5 s finds what it loses. It also tells an eviction from an administrator's `rm`, which `zenith prefetch` reports.
- **The directory's lock is shared.** Released versions take it exclusively, so they move to the next subdirectory, and the files keep their format.
- **Only other processes' new keys advance the renewal of catalogs.** If their copies counted too, idle mounts could renew in turn for ever.
- **A process with little memory forgets old entries instead of deleting them.**
- **Voiding a segment's verifications takes constant time.** It scanned the index, which another process's every append would have caused.

## A single mount

`bench/run start`, before and after 20cad841, alternately five times each, at a load average of 160 on 32 cores. That shows no difference, but could
hide a small one.

| Case | Median and range before, s | After | The mount's CPU s, before and after |
|---|---|---|---|
| Cold proxy | 4.76 (4.14 to 5.24) | 4.72 (4.56 to 7.64) | 1.86, 1.93 |
| Warm proxy | 2.07 (2.01 to 2.48) | 1.82 (1.01 to 4.26) | 1.58, 1.63 |
| Warm mount | 0.42 (0.35 to 0.69) | 0.52 (0.36 to 0.99) | 0.03, 0.04 |

Seven further runs each had priority on 8 cores, and a LAN of 0.3 ms and 10 Gbit/s. The ranges overlap; the mounting takes 10 to 20 ms longer.

| Case | Median and range before, s | After | The mount's CPU s, before and after |
|---|---|---|---|
| Cold proxy | 3.73 (3.65 to 3.84) | 3.80 (3.73 to 4.09) | 2.48, 2.47 |
| Warm proxy | 0.76 (0.68 to 0.84) | 0.80 (0.70 to 0.95) | 2.10, 1.99 |
| Warm mount | 0.36 (0.31 to 0.76) | 0.38 (0.31 to 0.43) | 0.04, 0.05 |

## The records of revisions

Six classes recorded revisions, and `RevisionTracker`, `TagFollower` and the client reconciled them. `MountStateStore` now owns the copies and the
rules. The proposed single record was not built: released versions read these files and that shared memory after a downgrade, so their formats
stay, and the change deleted few lines. Each repository has a directory; the first keeps the released location.

## What failed

- The first version read the table at every check of the directory. The test with a hung disk showed that the check then waited for the disk,
  which it never did before. An idle mount now compares the table's modification time first.
- The smallest `--cache-size` applied at first. A review showed that one small pilot then emptied what other mounts had prefetched. Each process now
  announces its limit as a lock on the byte at that offset, which ends with it, and the largest applies.
- The concurrent test once found a corrupt entry. A slow process can create an evicted number again, and a reader then paired the old index with the
  new data, or the reverse. Verification made that a miss. Opening now checks that the first file is still linked, nothing is truncated, and nothing
  is appended to files that do not match.
- A starting mount compared its revision with the floor's present number. Another mount of the same cache could raise that meanwhile, and the
  new one was refused. It now compares with the number from before its start.

## Configuration and metrics

The source in fstab selects the repository's file, because the mount point's name would leave the source without a meaning. `zenith metrics` is a
process of its own that asks each mount through the control channel. Electing one mount to serve the others' metrics would lose all of them with it.
