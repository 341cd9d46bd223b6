# One mechanism per job

**Problem.** A model reviewed the design at 514d599. The layering was sound, but several jobs of the read path had two or more
mechanisms, 70 of 118 mutexes were invisible to the thread-safety analysis, and many comments named neither a variable nor a rule.
The aim was one mechanism per job, in no more production code than 514d599 had.

## Result

Production lines are all lines of `src/**/*.{cc,h}`, except `*_test.cc` and `testing/`:
`git grep -c '' COMMIT -- 'src/*.cc' 'src/*.h' | grep -vE '_test\.cc|/testing/'`, summed.

| | 514d599 | 29f2602 | What remains |
|---|---|---|---|
| Production lines | 68,981 | 82,815 | **The aim is missed.** See below. |
| Production files | 822 | 934 | |
| Hedges | 4 | 3 | `RoutePolicy`, the hedge among peers, and the HTTP client's reconnect ([why](fetch-state-machine.md)) |
| Timers that time out a read | 5 | 4 | The HTTP call, the transfer, the disk read, and the FUSE request |
| Tables of transfers in flight | 2 | 2 | `BlockStore` merges by block, also for disk reads; `PendingFetches` by object and range, also for the servers and commands ([why both stay](#the-two-tables-of-transfers)) |
| Thread pools of the mount daemon | 17 | 12 | Hashing, decompressing, two for the cache disk, two for prefetching, requests, switches, manifests, the revision log, purges, uploads to peers |
| Mutexes that the analysis sees | 48 of 118 | 132 of 132 | 111 have `ABSL_GUARDED_BY` members. Most others are local, or only serialize an operation. `scripts/lint` refuses a bare mutex. |

The growth is features and fixes, led by `trace` (+1,600 lines), `origin` (+1,500), `transaction` (+1,000) and `worker/prefetch` (+1,000).
The restructuring itself saved nothing, because a class's private declarations and a constant's reason take lines:

| Step | Production lines |
|---|---|
| Delete core sharing | -314 |
| Join files, and read a caller's `/proc` in one place | -59 |
| One pool for the tasks of all requests | +74 |
| `WalkGuard` owns walk tracking; `MountContext` is a class | +73 |
| Tuning headers for `http`, `fuse`, `vfs` and `daemon` | +113 |
| `RouteContext` is a class | +68 |
| Annotate the mutexes | +118 |
| Rewrite 149 comments | +87 |
| Tuning headers for `origin`, `replica`, `proxy`, `publish`, `trace` and `catalog` | +355 |
| `PrefetchContext` is a class | +23 |
| Rewrite 102 more comments | +49 |
| Turn four options that nothing set into constants | +7 |

The constants of purging, `proxy.cc`, `proxy_cache.cc` and `publish_service.cc` are not in the tuning headers yet.

## The search for code to delete

The guess was that later work had left dead and copied code. It was wrong.

| Search | Found |
|---|---|
| Link the program at `-O0` with `--print-gc-sections` | One function that only a test called, `HttpBody::OpenFile`. An optimized build is useless for this, since inlined functions look unused. |
| Names that occur only in their declarations, for inline and virtual functions | None |
| Runs of six equal or equally shaped lines | 84 pairs, of which 83 match only in shape. By their locations, they are tests, include blocks, constants, option lists and codecs. |
| Three resolvers of symlinks in a tree | Kept. They differ in absolute targets, variants and errors, so one would need a policy for each. |
| `LinkGate`, 250 lines with `link_order` | Kept. Without it, a mount in its own PID namespace would lose automatic switches. |
| Members that are only written, options that are never set, parameters with one value in all calls | Four options, now constants. Left: the `priority` of `CatalogStore::WaitForObject`, and three parameters that only tests set. |
| Pairs of functions in different files that share their rare identifiers | The closest 110 pairs were listed, and about 25 of them read. Those are mostly 5 to 15 lines that differ in errors or locking, so a shared version would save almost nothing. `pin` and `launcher` repeat helpers because they link no library. |
| Walks of a tree | Already one: collection, checks, scrubbing, purging and the usage of tags use `ObjectWalker`. |
| Signed lists | Workers, proxies and replicas already share `PublishedReplicaStore` and `format/trust.h`. |
| Retry loops | Six exponential backoffs of one line each, with different conditions for a reset |
| Code for old programs | A few lines each: `InodeNumbering::kKey`, a field of the handover, a word of the Slurm record, and `--no-core-sharing`. Upgrades need them. |

A smaller program now needs fewer features.

## The two tables of transfers

Merging them was rejected on paper, because they merge different things.

| | `BlockStore` | `PendingFetches` |
|---|---|---|
| Key | A block's hash, in whichever pack | An object and a range |
| Covers | The memory window, the disk cache, peers and proxies | One HTTP transfer, also of a manifest |
| Runs on | Any thread, under a mutex, so a hit needs no thread switch | The network thread, without a lock |
| Users | A mount | Also replicas, publishers and commands, which have no `BlockStore` |

With only the lower table, two reads of one block in different ranges or packs would fetch it twice, and a read could not join a disk read.
With only the upper one, the other users would lose merging, and `PendingFetches` would still need its list for timeouts and cancellation.
What is written twice is promotion and the retry of a late caller.

## Core sharing

It was to stay only if it still gained 5% on a real job.

| Job | With | Without | Machine |
|---|---|---|---|
| scipy with a profile, wall time less its CPU time ([source](page-cache-stores.md)) | 0.26 s | 0.32 s | Idle |
| ROOT with traces, seen and unseen; "without" has no polling either ([source](prefetch-pipeline.md)) | 1.70, 2.10 s | 1.72, 1.82 s | Idle |
| ROOT without traces, before the prefetch pipeline ([source](miss-latency.md)) | 8.3 to 9.1 s | 9.4 to 9.8 s | Idle |
| ROOT without traces, median and range of 9 alternating runs at 74e5cf9 | 3.57 s (3.20 to 4.08) | 3.49 s (3.06 to 3.76) | Idle |
| SciPy with traces, seen and unseen, medians of 11 | 0.75, 1.53 s | 0.79, 1.52 s | Idle |
| ROOT without traces, median and range of 6 alternating runs | 4.13 s (3.91 to 4.75) | 4.13 s (3.62 to 4.61) | 17 to 130 runnable threads on 32 cores |
| The same, 10 runs, before and after all changes to the mount | 5.78 s (4.91 to 6.21) | 5.86 s (4.85 to 6.32) | 15 to 75 |
| scipy with traces, seen and unseen, 7 runs, likewise | 1.92, 2.07 s | 1.83, 2.10 s | Similar |

It was deleted, and with it a monitor thread and the daemon's `CAP_SYS_NICE`. **One case is open:** it turned itself off on a full machine, so
the last three rows, from a shared one, cannot rule out the old gain for a job without traces on an idle one. No idle machine was available.
To measure that, compare 62087d1 with and without `--no-core-sharing`. The flag is still accepted, so that no configuration breaks.

## The pool for requests

| Option | Verdict |
|---|---|
| One FIFO pool for the whole daemon | Rejected on paper: a hung disk or one user's searches would occupy every thread |
| A pool per kind of task and user, as before | Isolated, but six objects in four classes, each with its own idle threads. Delays and invalidations were shared between users. |
| One pool with a queue and a limit per kind and user | Chosen. A task within its limit always gets a thread. |
| Move the disk, hashing and prefetching pools into it too | Not done: they lie in lower layers, and would keep one limit each anyway |
| A pool of one thread for dropping inodes | Written, and reverted. Request threads submit to it, so it must outlive them, while its task must end before them. |
