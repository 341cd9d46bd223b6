# Durability, completeness and garbage collection

**Problem.** A manifest may be written only when everything it reaches is durable. Checking that must cost in
proportion to the change, also for a `cp` of a huge subtree, and stay right across crashes and garbage collection.

## Making objects durable

| Option | Outcome |
|---|---|
| `fsync` and rename inside each `Put` | The origin writes the catalogs of a path one after another, so each level costs a serial flush. Not built. |
| One `syncfs` per commit | Waits for every other writer on the file system, and reports errors only on recent kernels. Not built. |
| **Stage, flush on 32 threads, rename, and flush the changed directories in parallel** | Four serial flushes per commit: objects, their directories, the manifest, its directory. |

Two details came from asking what a second failure does. A background flush can fail after `Put` has returned, and a
single sticky error would be consumed by whichever caller syncs first; each caller therefore compares a count of lost
objects. And a killed process leaves renames that are visible but not durable, so the next process flushes every
directory once.

## Knowing what is complete

| Option | Outcome |
|---|---|
| Write bottom-up, so that presence implies completeness | Uploads arrive in any order, and a pack can have the bytes of a catalog. |
| Diff against the previous manifest | Misses a subtree that is copied from elsewhere or revived from an old revision. |
| LMDB | A damaged file can crash the process through its mapping. |
| **A checksummed append-only log, held in memory** | Losing a record is harmless, so appends need no flush. Only removals are flushed. |

A backup taken while the server runs can hold a newer log than objects. The log is therefore dropped when the directory
turns out to be a copy. Catalogs are recorded only when a whole commit succeeds, so a resumed sync fetches nothing
twice but reads its local catalogs again. Recording each subtree as it finishes would save that, at the price of a
post-order walk.

## Garbage collection

Holding a lock for the whole mark would stop publishing for as long as it takes to read every catalog. The collector
marks without it, and takes the lock for 64 deletions at a time, each time after marking the manifests and leases that
are new. It removes unmarked catalogs from the complete set, durably, before the first deletion. Otherwise a release
that is published again would be taken as complete.

An object's mtime alone is the wrong clock for the grace period: a year-old pack would vanish the moment that its
revision expires. Replaced manifests are kept as further roots instead. The mtime protects only uploads.

I first meant to tolerate absent catalogs below replaced manifests. That is unsafe: a later commit may fetch such a
catalog, the walker would skip it as visited, and its children would be deleted. Every read error now stops the run.

A replayed month (`bench/run month`: 1,500 publishes, 709 revisions retained) stores 747 MB for 583 MB of distinct
content, 1.28 times as much. Dead space inside live packs is only 18 MB of that, so rewriting packs was not built.

## Serving

Each object is hashed before it is sent, at most once a minute. A request for an absent object is passed upstream,
since the server cannot tell whether the object is reachable without a walk. As a side effect, a lagging replica can
serve objects of a revision that it has not synced yet.

## The grace period and clock steps

The first version dated replaced manifests by the wall clock. In a fault run, a step of +30 s cancelled a grace period of
10 s, and the origin deleted objects of a manifest that it had served 0.7 s earlier. They are now dated by the monotonic
clock. No boot id is needed: a time from an earlier boot, read as one of this boot, is later than the true time.

Retention had a similar gap: a revision that was current for 100 days expired at once if its successor was committed with
the clock set back. A time that does not ascend now expires nothing; the next one that does decides.

With the origin's clock 400 days ahead, `gc` still expired every untagged revision. Options:

| Option | Outcome |
|---|---|
| Measure from the newest publish time | Rejected: one publish after the step defeats it, and an idle repository never expires anything |
| The origin's start time plus its monotonic uptime | Rejected: misses a boot with a wrong clock, and a start before NTP has synchronized blocks expiry until the next restart |
| The median of the nodes' clocks | Rejected: `gc` usually runs on the origin's machine, whose clock would count twice |
| The earliest clock of the origin, its replicas and the machine that runs `gc` | Chosen: stateless, and `/status` already has the times. A clock that is behind costs only space, and `gc` names it |

A single machine without replicas has only one clock, and is not protected. Nor is a publish time that is too early but still
ascends. The tests in `tests/history/test_retention.py` that simulated elapsed days by a step of the origin's clock alone now
step the clock of `gc` too.

[Z59](bugs/Z59-slow-clock-expires-revisions.md) later replaced all of this by the origin's cumulative run time.
