# The origin at scale

**Problem.** Three costs grew with the repository or with a publish, and delayed everybody's publishes.

| Cost | Change | Rejected |
|---|---|---|
| An empty origin took over 99.9% of its copy from one replica, because a fetcher prefers one source | Each object goes to the replica with the fewest bytes in flight. After a failure, the ordinary fetcher takes that object. | Striping every sync: a stalled replica would hold up a takeover for 5 s, where the ordinary fetcher hedges. |
| One thread rebuilt the deduplication index | Eight threads index the next 32 catalogs of each level. The walk still marks a catalog after those below it, so it resumes after a stop. | |
| A commit walked its new catalogs under the lock, and hashed the packs again beyond 262,144 objects | The verifier has read them all already. It checks their presence before the lock, and passes the commit the graph of catalogs. A purge or any corruption mark voids that. | A larger cache of verifications keeps the walk under the lock. Adding the catalogs to the complete set early would break its meaning for purges and `gc`. |
| After any concurrent commit, the search for broken symlinks read the whole new tree under the lock | A walk before the lock lists the links that lead to no file of their own tree, and the commit resolves only those. A tree that replaces another is still compared under the lock. | An index of links in the catalogs needs a new format. |

The first run of `bench/run origin-scale` found the last one: on an overloaded machine, each of ten imports of a million files held the lock for up to 19 s, and publishes failed.
The commit of 300,000 files after a concurrent one now takes 0.031 to 0.040 s instead of 0.19 to 0.24 s (three alternating runs on a loaded machine).

## What still delayed a small publish

With 3 million files and a load of 60 to 90, a one-file publish's p99 was 2.5 s during ten imports, 5.9 s during a purge and 20 s at a takeover. The servers' logs and profiles showed these causes.
The figures are single runs on eight cores of a shared machine.

| Cause | Change | Before | After |
|---|---|---|---|
| A purge rewrites one root catalog per retained revision. The replicas fetched those after its commit, and the origin hashed each replaced catalog and checked each pack once per catalog under the lock. | Each round of the purge is [copied like an upload](upload-copies.md). A commit checks a pack once, and a replaced catalog's hash is its name. | 0.7 s under the lock and a sync of 1.2 s, for 600 revisions; p99 1.9 s | 0.1 s and under 0.15 s; p99 0.4 s |
| A replica decoded all catalogs of an import in its sync, which grows with the import. | It decodes them while it copies, and the commit takes their references from a cache. It still checks each file, so a purge or `gc` in between is harmless. | p99 2.1 s | 1.2 s, together with the next row |
| The benchmark's ten importers took the servers' cores. | They run at the lowest priority, since they stand for other machines. | | |
| A replica's sync from the lost origin held its synchronizer for the fetcher's 20 s. | A new origin's epoch cancels it. | 20 s in five of six takeovers | 12 to 14 s in all six |
| The purge's sweep marked, under its lock, everything that was committed during its first walk. | Three more walks precede the lock. | Found by reading; not measured | |
| A `cp` searched its tree for symlinks under the lock, if another commit had preceded it. | It is searched before, like a put. The commit uses that only for an equal tree. | 2.0 s for 2 million files; p99 2.8 s | p99 1.0 s, in a repository of 20 million |
| `rm` replaced the client's whole catalog cache from 32 threads. | The search for symlinks has a cache of 8 MiB. | 385 MB at 101 million files | 167 MB |

The guess had been that the imports wait for the index's flushes, or for the links. No sync took over 0.4 s, and the profile was flat: the cores were simply full.
Marking a purge's catalogs as complete before its commit was rejected, as for large commits above.

## 101 million files

`bench/run origin-scale --files 101000000`, once, with the code of the first five rows. The servers, links and publishers shared eight cores of a machine whose load was 150 to 270.
The origin and two replicas were on a tmpfs, and the standby and one replica on a disk. The index had 101.2 million keys, the repository 6.6 GB, and the origin at most 735 MB of memory during the imports.
The run took 50 minutes, 28 GiB of tmpfs and 20 GiB of disk. No publish failed, and all 16,733 confirmed files were there at the end.

| During | Seconds | One-file publishes | p50 s | p99 s | Slowest s |
|---|---|---|---|---|---|
| Nothing, before the imports | | 90 | 0.13 | 0.16 | 0.16 |
| Ten teams import five releases of 2 million files each | 883 | 6,253 | 0.37 | 1.0 | 1.6 |
| One team's next release | 83 | 596 | 0.34 | 1.3 | 1.6 |
| `cp` of a release, before its fix | 2.9 | 59 | 0.43 | **2.8** | 2.8 |
| `cp --allow overwrite` of one release over another | 149 | 1,024 | 0.33 | **3.3** | 8.0 |
| `rm` of a release | 32 | 243 | 0.31 | 0.54 | 0.63 |
| `purge --quick` | 939 | 7,364 | 0.25 | 0.66 | 1.9 |
| `gc` | 126 | 970 | 0.28 | 0.59 | 0.80 |
| A rolling restart of three replicas | 3.2 | 81 | 0.25 | 0.45 | 0.45 |
| The origin is killed | 12 until the takeover | 18 | 10 | 12 | 12 |
| The origin is paused | 12 | 18 | 11 | 14 | 14 |
| The origin is cut off | 12 | 18 | 11 | 12 | 12 |

The purge rewrote 14,500 revisions, and its commit followed the previous one by 1.2 s. A dry run of `rm` loaded the origin during 100 s of the purge, and during half of the rebuild below.

A second run, with all changes, `--files 20200000 --packages 1` and a load of 220 to 440, had a p99 of 0.5 to 1.2 s in every step but two: 6.3 s during `cp --allow overwrite`, and 12 to 13 s at the takeovers.

An origin on an empty directory copied 6.5 GB in 141 s, a third from each replica; the links need 87 s. Its index took another 326 s, with about two cores busy.
**The gain of the parallel rebuild is not established.** With a million files and a load near 100, it took 3.9 to 5.0 s, against 3.8 to 6.7 s for 0.4.0 (three alternating runs). Appends to the index are serial,
which probably bounds it.

The first attempt had the origin on the shared disk, where a smaller run beside it had stalled for 9 s, and was stopped after a minute. With one release of 10 million files per team, the importers' temporary files would not have fitted.

## Not built

**A replacement whose cost does not follow the trees' difference** (Z108). A directory whose names change must get a new mtime, or Python's and other caches keep the old listing. That takes the difference
of the two trees, and rewrites the catalogs of such directories. For 2 million files the client's review took about 140 s, and other publishes waited for up to 8 s. The origin could prepare the
result before the lock and copy it like an upload, which would leave the 140 s. That is a second path through the commit, for trees ten times as large as the main benchmark's. A new path and a moved link avoid it.

**Trace index updates in proportion to the change.** The index is bounded by 16,384 releases, whatever the number of files, and the network already carries only changes. One update of a full index with an
eviction took 70 ms of CPU time and wrote 1 MB, against 2.5 ms for 1,024 releases (medians of 21, loaded). It runs outside the commit lock, and reports cause at most four a second, within a fifth of
one thread's time. A log of changes would need a new state format and its compaction, to save that.

**A faster search for symlinks.** `rm` of one file took 103 and 184 s at 101 million files. The search's budget counts a directory's names, but its catalogs also hold the small directories below it:
with 50 copies of one release, it downloaded 1.7 GB. Charging those would miss links that it finds today. An index of links needs a new format.

## Review

A model that had written none of it read the upload filter, the checks before the commit lock, the ranking of origins, the copy from all replicas and the parallel rebuild, and found no fault in them.
Six runs of a minute mixed large publishes, `cp`, `repack`, `gc --grace 0` on all servers and killed replicas with 52 purges. Every server ended with all confirmed paths, no damage and no purged content.
In 60 random histories of publishes, hotfixes, rollbacks and `gc`, `expire` either refused or chose the entries that a model of their ages did.

## Two purges and a crash, at 20 million files

**Question,** written before the run. With 20 million distinct files, is a one-file publish confirmed within 2 s during two purges, a replica's crash and a takeover? The answer needs 16 idle cores.

**Answer: yes during the purges and the crash, and no during a takeover,** which waits for the default timeout of 10 s. The code is eee5e190, the command `bench/run origin-scale --files 20000000`, and the machine had 16 vCPUs.
All 5,885 confirmed files were present after three takeovers, and after a recovery on an empty disk. This is one run. An earlier one ended after the purges, because the benchmark restarted the killed replica before that had released its lock.

| Step | Its seconds | Publishes | Half, 99%, slowest, s | The earlier run |
|---|---|---|---|---|
| Idle | | 85 | 0.17, 0.27, 0.27 | 0.26, 0.46, 0.46 |
| Ten imports | 128 | 771 | 0.48, 2.6, 3.3 | 0.68, 3.9, 5.6 |
| `cp` over a release | 31 | 239 | 0.22, 2.9, 3.2 | 0.22, 2.9, 3.1 |
| **Two purges at once** | 339 | 2,670 | 0.23, 0.90, 1.5 | 0.21, 0.82, 1.7 |
| **A replica is killed, and returns after 10 s** | 23 | 182 | 0.30, 0.44, 0.44 | |
| **The origin is killed, paused, cut off** | 11 to 12 each | 53 | 10.1 to 11.3; slowest 12.6 | |

In both runs, two of over 1,100 publishes during a `purge --quick` were refused as conflicts, because they had begun before it. None was during the two full purges.
