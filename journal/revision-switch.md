# Switching the live tree while the kernel caches everything

> Its drain of path walks is superseded by [walk-restart.md](walk-restart.md).

## Problem

Warm access is fast only if the kernel keeps entries, attributes, listings and pages with no timeout.
A switch must then replace all that differs, and no program may see the new revision and afterwards
the old one.

## Options

The first four rows come from a prototype on in-memory trees.

| Option | Result |
|---|---|
| Change the revision, then invalidate | 45,884 violations in 103 switches. |
| Mount the new revision over the old | Needs root and Linux 6.5, and leaves working directories and containers on the old revision. Not built. |
| Invalidate with `FUSE_EXPIRE_ONLY`, or with `FUSE_NOTIFY_INC_EPOCH` | The first revived a removed directory; the second detached bind mounts. |
| Two phases: answer from the old revision with zero timeouts while invalidating, then change the revision | One stale directory attribute in about 8,800 switches, and 1,919 mixed walks through links in 2,895. Chosen; both races are treated below. |

## What to invalidate: the kernel's names, not the tree's differences

The obvious plan is a diff of the two trees. It has two faults. It downloads every changed catalog,
though a worker has seen almost none of them. And it needs the old revision, which may have been
garbage-collected under a `--switch manual` mount, which could then never move again.

So the inode table records every name that the kernel may cache, absent names included, and the
plan looks up only those in the new tree. The old tree serves only to skip equal subtrees, and only
from the local cache. The kernel never reports that it has dropped an absent name, so those records
are bounded at 262,144, and a switch clears them all once half of that is reached.

The plan runs twice: once to fetch the catalogs, and once with caching suspended. Its cost follows the
names that the kernel knows in the changed directories. With a million of them in one directory,
adding a name took 4.8 s and removing the directory 8.9 s. Skipping the shards that both revisions
share would shorten the first.

## The rules, and the test that fails without each

Each rule was removed in turn, and the tests of `revision_switcher_test.cc` were run on Linux 7.3.

| Rule removed | Fails |
|---|---|
| Replies during a switch are not cacheable | `ReadersNeverSeeAnOlderRevisionThanOneAlreadySeen` |
| The listing cookie names the directory's version | `ListingFinishesInTheRevisionInWhichItBegan` and three others |
| A listing begun during a switch is invalidated before its end | `NothingThatIsReadDuringSwitchStaysCached` |
| A listing that ends at a page boundary is not cached | `OldListingIsNotCutShortByNewOneThatEndsAtPageBoundary` |
| A barrier on each changed directory's lock | `ReplyInFlightReachesTheKernelBeforeTheInvalidation` |
| Removed directories are invalidated inside | `DirectoryOpenedBeforeItsRemovalListsItsLastEntries` |
| Lookups of changed links are held for 20 ms | `WalkThroughChangedLinksStaysInOneRevision` |
| Chained links are held in stages | the same test |
| Changed directories settle before their attributes are cached | `DirectoryAttributesAreNeverOlderThanTheLiveRevision` |

The same runs showed a failure that no removal explained: Linux 7.3 refuses notifications until INIT
is answered, so a switch right after mounting failed in 2 of 100 runs. The request loop now answers
INIT before anything else starts.

## The stale attribute

The search began with replies in flight, and found nothing: the kernel's attribute version discards
them correctly. The cause is in how a *new* reply is stored. The kernel first marks the inode's
attributes valid and then writes the fields, and `stat` reads them with no lock. A thread that
arrives in between gets the old mtime, marked valid. Nothing stale stays cached, which is why it was
so rare.

The fix is to keep a changed directory's attributes uncacheable until the new values are known to be
stored. A delay would only make the race rarer. A second request from the same thread proves that the
first reply was processed; one reply may lose against a late one from the old revision, so the third
is cacheable. That costs two extra requests per changed directory.

With eight threads calling `fstat`, in runs of 997 switches that stop at the first violation: 12 of 40
runs failed without the rule, and 0 of 39 with it.

## A truncated listing, found by reading the kernel

A reader in the middle of an old listing searches the kernel's cache of the new one for its cookie.
If that cache ends exactly at a page boundary, the search reports the end of the directory instead of
asking the daemon. A test with 126 new names reproduced it at once. The cookie now carries the fill of
the cache's last page, and such listings of the live tree stay uncached after a switch. That affects
about one in a hundred of the directories with more than a page of names.

## Walks through links

A walk that reads the old `current -> v1` and goes on after the switch may find `v1` gone. In the
prototype, holding lookups of changed links for 20 ms before the switch gave 0 such walks in 1,852
switches; answering `ESTALE` to restart the walk did not help.

Holding all changed links at once makes chains worse: a walk past `libz.so` is held at `libz.so.1` and
resumes in the new tree. Restarting held walks with `ESTALE` was considered and dropped, because the
kernel retries only once and other threads that wait for the same name are not restarted. Links are
instead ordered by whose target leads to whom, and held in up to four stages.

The drain is time-based. The kernel does not tell a file system where a walk begins or ends, so a
walk that stalls for longer than the drain, on a fetch or for a core, can still straddle a switch.
Pinned mounts have no such limit. [walk-restart.md](walk-restart.md) describes what replaced the drain.

A directory that a switch has replaced with a link needs no drain. Operations inside it answer
`ESTALE`, and the kernel repeats the walk.

## Pinned trees

The kernel keeps a pinned tree after its last job ends, so memory would grow with every revision.
Invalidating a tree that is in use detaches what is mounted inside it and breaks `getcwd` at its root.
The first release looked for users in `/proc`, which misses other PID namespaces. Now a reconfiguration
of the mount makes the kernel prune all unused dentries, once more than 32 trees have been looked up.

That also emptied the page cache, and any user could cause it with `stat` on 34 revisions: another
user's file lost 32 of 32 MiB.

| Option | Result |
|---|---|
| Drop only at the limit of the inode table | Not built. Unused trees would grow to 800 MB on a worker with ample memory, and `find` would still empty the page cache. |
| `FUSE_NOTIFY_PRUNE` of single inodes | Not built. It needs Linux 6.18, so it would be a second mechanism. |
| At most one drop for 32 published revisions | Chosen. A user can cause no drop that ordinary jobs would not. Alone, it leaves the loss of the page cache at each of those. |
| Hold the files that have cached pages open during a drop | Chosen, also for the drop at the table's limit. 0 of 6 MB were read again, against all. |
| Hold them by file handle instead of by path | Not built. It sends no lookup, but needs root, so the list would have to pass through the broker. |

The kernel reports no use of its pages, so "cached" means sent since the inode was created. A held file
keeps its tree, which is why a pinned tree with less than 64 KiB is not held. A drop still costs
everybody the names of files that nobody has read, and the absent names.

## Which revision a shared inode is read from

Revisions share the inode of an unchanged file, and a `READ` names only the inode. It used to be read from
the revision of its last lookup. After a repack, one `stat` on the live tree therefore made 20 of a pinned
job's 20 cached files fail in an outage. And if that revision expired, only the 64 newest others were
tried, which missed an old tag.

| Option | Result |
|---|---|
| One inode per layout | Not built. A repack would cost the page cache and change inode numbers. |
| Stay with the first lookup | Not built. It fails in the opposite order, and when two jobs have cached different ranges. |
| Find the caller's revision in `/proc/TID/mountinfo` | Not built. It costs a file read per request, and misses `.zenith/revisions/N` and other PID namespaces. |
| Try others only after a failure | Alone, a cached read would wait for the network's timeout. Kept as the last step, since a proxy may have the job's blocks. |
| Prefer any revision whose blocks are cached | Chosen. |

Searching on every miss would slow down cold reads by the number of known revisions. So each inode keeps a
digest of its blocks' locations, which is cleared when two lookups disagree. Only a read whose entry does
not match it searches. The candidates follow from the inode table, and so survive a restart: the pinned
trees in which the kernel knows the file's directory, and the last 64 live revisions.

### After a new mount

In two fault runs, jobs waited for 120 s in the last phase, with all servers down and the mounts started
again. We suspected the eviction of catalogs by write batches, unfinished direct writes, the fetch state
machine and the per-user queues. None was the cause. A model repeated the last phases alone, and compared
the cache of a waiting mount with the origin's catalogs. One block of 269 bytes was absent. Its four files
were unchanged, but the last publish had moved them into that block. A job had read them through an earlier
revision, so the kernel served them in the last one too, and nothing fetched the new block. The new mount's
inode table no longer knew the earlier revision, although its blocks were on the disk. The previous release
has the same fault.

| Option | Result |
|---|---|
| Fetch the new blocks of every file that the kernel has cached | Not built. After a repack, each worker would download its working set again. |
| Search the adopted manifest's revision index | Not built. That index is rarely cached, and caching it costs every worker a fetch per publish. |
| Record only the root hashes of earlier revisions | Not built. Whoever could write to the cache could then forge content. |
| Record the signed manifests of the last 256 revisions in use, and search them during an outage | Chosen: `RevisionLog`. It costs one unsynced write per revision, and at a mount's start one verification per record, in the background. A model's review showed that a `stat` of old revisions replaced the records of recent ones, so adopted revisions have their own slots. |

The search runs before the fetch while no replica answers, and otherwise after a fetch has failed. A search
only after the failure would cost each file a timeout.
