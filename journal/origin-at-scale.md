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

## Ten teams

`bench/run origin-scale --files 3000000`, one run in a tmpfs, on 32 cores with a load of 60 to 90. Each replica has a link of 200 Mbit/s and 20 ms. The repository stored 206 MB, with 2.7 million
keys in its index. **The target's 100 million files are not measured.** No confirmed file was lost.

| During | Seconds | One-file publishes | p50 s | p99 s |
|---|---|---|---|---|
| Nothing | | 90 | 0.12 | 0.21 |
| Ten imports at once | 16 | 95 | 0.53 | **2.5** |
| One team's next release | 6.7 | 84 | 0.17 | 0.50 |
| `cp` of a release | 0.4 | 85 | 0.17 | 0.45 |
| `rm` of a release | 2.2 | 84 | 0.18 | 0.35 |
| `purge --quick` | 35 | 216 | 0.36 | **5.9** |
| `gc` | 4.2 | 78 | 0.29 | 0.53 |
| A rolling restart | 2.6 | 79 | 0.21 | 0.69 |
| The origin is killed | 11 until the takeover | 19 | 19 | 20 |
| The origin is paused | 11 | 19 | 19 | 20 |
| The origin is cut off | 11 | 19 | 20 | 21 |

The imports and the purge miss the 2 s. Their causes are not isolated; the purge rewrites 600 retained revisions, whose catalogs the replicas must copy before they confirm a later one.

After a takeover, publishes resume within the 30 s, but 9 s later than they could. A replica that was syncing from the former origin keeps trying for its fetcher's timeout of 20 s.
Cancelling that sync when the epoch names another origin is the next step.

An origin on an empty directory copied 242 MB in 15 s, at most 35% from one replica. Its index took another 37 s.

**The gain of the parallel rebuild is not established.** With a million files and a load near 100, it took 3.9 to 5.0 s, against 3.8 to 6.7 s for 0.4.0 (three alternating runs), and used 15% more CPU
time. A fourth run took 2.3 s. Appends to the index are serial, which may bound it. It needs an idle machine.
