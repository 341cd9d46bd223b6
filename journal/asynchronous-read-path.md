# Requests that wait without a thread

**Problem.** A request that missed was handled again on a thread that blocked until its fetch ended. An outage left 1,047 threads.
A killed process stayed in state D until `--timeout`, a hung cache disk hung every read, and a proxy outage of 30 s killed
running jobs with SIGBUS.

Figures are from a shared VM (32 vCPUs, Linux 7.3) at a load of 40 to 100, unless marked as idle.

## Continuations

| Option | Verdict |
|---|---|
| Callbacks or coroutines through the tree walk | Not built. `TreeReader` is shared with the publisher and the servers, and would exist twice. |
| **Run the handler again when its loads have ended** | The walk takes microseconds, and the second attempt sees a switch that happened meanwhile. |

The context of a request holds what it waited for, so an eviction cannot make it loop. A catalog is treated as one block that
covers its object, so both have one state machine. A lone request resumes on the network thread, which saves a wake-up. With
that, the synchronous HTTP client could go: 300 scattered misses at a round trip of 0.3 ms took 0.41, 0.44 and 0.45 s on an idle
machine, against 0.43, 0.45 and 0.48 before.

## Killing a waiting process

`FUSE_INTERRUPT` looked like the answer, and is not. The kernel sends it for any signal, and an error in reply to a handled
SIGALRM would fail `stat` or raise SIGBUS. It is sent once per request, so a later SIGKILL goes unreported. And a mount that
19ae344 has served may never send it again. So a monitor reads the pending signals of each waiting thread from `/proc` every
200 ms. A killed job now exits within a second instead of after two minutes.

A second process that looks up the same name waits inside the kernel, where the daemon cannot see it. That remains unkillable.

## Which reads are pinned

The first plan passed a longer timeout with each fetch of a pinned tree. But the trees share the inode of an unchanged file,
so a READ does not say through which tree it came. The decision is now made after a transient failure, from the requester's
mount table, and the request is repeated every second. After an outage of 45 s, jobs resumed in 1.1 s. A file whose last lookup
was in a pinned tree counts as pinned for every reader, because waiting is the lesser harm.

## A hung cache disk

`RWF_NOWAIT` would save a thread hop for cached data, but it may start read-ahead and so block, and was not tried. Only disk threads
read the cache. After a second the block is also fetched, and the first result counts, so a slow disk still serves an offline worker.
The log is on the same disk, so it has a thread of its own. With the disk frozen, a job that used to hang took 2 s.

## What a stress run found afterwards

A job of 1,000 threads and 30 `zenith run --tag` commands, with the proxy paused:

| Symptom | Cause | After the fix |
|---|---|---|
| `zenith status` took 23 s | Commands that waited for a tag filled the one control pool | 6 ms |
| The daemon grew to 2.3 GB | A polling interval was rounded to zero, and each poll added a waiter to a stalled load | 127 MB |

The first guess for the memory was that blocks kept their whole packs alive. They did, and no longer do, but that was not the cause.
In that run the daemon has 46 threads and its preload process 16. When the proxy returns, the daemon peaks at 263 MB.
