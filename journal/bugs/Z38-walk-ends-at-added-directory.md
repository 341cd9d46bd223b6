# Z38: A system call on the live tree gives a result of neither revision

## Found

A model found it. journal/walk-restart.md has the other cases.

## Symptom

A call that returns no content, such as `open` with `O_PATH`, follows an old link during a switch and finds a directory that only the new
revision has.

## Cause

Once another thread has looked the added directory up, the old walk ends at its cached dentry and sends no request that could restart it.

## Fix

A directory that gains a subdirectory counts as changed, so its attributes stay uncached while old walks exist. Its permission check then
restarts an old walk one step before the added directory, and no dentry is invalidated.

The daemon restarts only calls that the kernel repeats. That list now has `statfs` and the calls for extended attributes. For watches and
unlisted calls, the broker looks for `filename_lookup` in `/proc/TID/stack`.

A walk could also get the parent's attributes just before the switch, and take its next step after it. `DirectoryGate` holds the requests
for those attributes before the commit, until the earlier senders have slept or used 20 ms of CPU time, and their lookups are answered.

That left guesses, which 0.5.0 replaces with refusals.

| Guess in 0.4.0 | Now |
|---|---|
| A sleeping thread has left its walk. A sleep of 0.7 s in another FUSE file system returned wrong content. | It has not if its call has a path or is unreadable, or if an unlisted call sleeps uninterruptibly. |
| An anonymous walk has ended after 200 ms without a request. | It gets `EIO` for a live symlink. `LinkGate` and its stages are deleted. |
| A thread has advanced when a gate times out. | The switch fails after 30 s and is retried. |
| Only the senders of a `GETATTR` can be at a directory. | After a cached permission check any thread can. The gate waits for all that have ever sent a request for the live tree. Any other gets `ENOMEM` when it revalidates the added directory. |
| An unidentified call or watch needs no restart. | It is restarted, and may see `ESTALE`. |

A postponed switch and a refused symlink leave the mount healthy: otherwise one job could make a health check drain its node. The tag is
resolved during the wait, because it shares the switching thread.

Assumptions that remain: 20 ms of CPU time end a walk; an unreadable process 1 is in no walk (it was unreadable even for root on the test
machine, which would have ended caching for good); an unlisted call that sleeps interruptibly outside `filename_lookup` is in no walk; and
no thread is stalled between a permission check and its lookup for more than the 16 switches that a lookup compares. On Linux 6.19 to 7.1, anonymous callers still get 200 ms to store a reply.

## Failed attempts

A build kept the dentries of added directories uncached while old walks exist, and answered an old walk's revalidation with `ESTALE`. The
stalled `inotify_add_watch` of `WalkGuardTest` then got the right `ENOENT`. But the kernel invalidates a dentry whose revalidation fails,
and detaches the mounts below it. In a test that mounted a tmpfs on the added directory, the stalled walk removed that mount, and reads
returned the published file; without the change the mount stayed. The daemon cannot see the mounts of all namespaces, so that is a worse
wrong answer, and the change was undone.

With that build, the script had 0 wrong results in 716 switches, against 211 without it.

The first version of 0.5.0 waited for every runnable thread of the machine. That broke the bound on freshness: six fault runs at once failed
it in CI, by switches of an estimated 3 s, after three runs had passed on the same machine. The difference between those runs was not found.
A thread that sleeps in `vfork` for good delayed nothing (0.16 s per switch), but a load of 120 on 32 cores raised the median to 1.7 s. In one fault run
on four cores, that wait was 45 of the switches' 50 s, and its last thread was often another daemon's. Waiting only for readers of the live tree took
the median switch of that run from 0.40 s to 0.02 s (one run each, on a loaded machine). The refusal that replaces
the wait is the first attempt above with `ENOMEM` in place of `ESTALE`: `fuse_dentry_revalidate` returns that error without invalidating the dentry.

Accepting any interruptible sleep before the listing of pending requests, instead of one that spans it, was wrong. The thread may have been woken
by its reply and then starved, while others sleep uninterruptibly on the same name: 35 of 500 starved readers then reached the refusal.

In 20 switches with 25 new `SCHED_IDLE` processes each, which repeat `open` with `O_PATH` on a cached path, 1 call got `ENOMEM`, none succeeded, and a mount on the added directory stayed. 0.4.0 gave no wrong result in that run either.

Holding the new walks at the added directory cannot work: an old walk would wait in the kernel for the held lookup of the same name.

Replacing the switch by a mount flip or a root symlink gave 6 to 15 results of neither revision in 3,000 flips, because an absolute link
crosses the mount point again.

Not built: holding the lookups of changed links until every older walk has ended. The end of a walk is known only once its thread sleeps or
has had 20 ms of CPU time, which took 8 s for one starved process, and every program that uses such a link would wait meanwhile.

## Why the `ENOMEM` stays

The stalled thread sends one request: the revalidation of the added directory. [An experiment](../experiments/revalidation_replies.py) tried
every reply to it.

| Reply | Linux 5.10 and 6.1 | 7.3 |
|---|---|---|
| Errors that detach the mounts below the directory, of 511 | 509 | 4 |
| `ESTALE`, the only error that restarts a walk | Detaches | Detaches |
| Errors that keep the mounts | `ENOMEM`, `EINTR` | All but `ENOENT`, `ESTALE`, `ENOTCONN` and `ECONNABORTED` |

Each error that keeps the mounts reaches the program. So the attempt was to reply with success, and to restart the walk in the `GETATTR` of the
added directory, for the calls that always send one. That restarted `stat` and `open`, but not `open` with `O_PATH`. With a tmpfs on the
directory it restarted none of the three: the walk crosses into the mount without a request, and returns content through a link of the old revision.
A look at the thread's mount table would race with that step. The attempt thus trades a rare failure for a rarer wrong result, and was not adopted.

What remains is to prevent the state. That is the wait for every runnable thread, which broke the bound on freshness (above). Waiting only for
threads whose `/proc/TID/stack` shows a path walk was not built. It needs root, a walk in any other file system would delay the switch, and the stack
of a thread that is on a CPU is unreliable, so the refusal would still be needed.

## Why the remaining assumptions have no fix

FUSE reports neither the start nor the end of a walk. Each case has a twin that looks the same to the daemon and lasts for good, so treating it as a
running walk would end caching or switches for good.

| Case | Its twin |
|---|---|
| A walk uses over 20 ms of CPU time | A job that computes, and never sleeps. Any larger limit has the same gap. |
| An unreadable process 1 is in a walk | An idle one, as on the test machine |
| An unlisted call sleeps interruptibly in a walk, and its stack is unreadable | Any daemon that waits in an unlisted call |
| An anonymous caller stalls on Linux 6.19 to 7.1 | One that has stored its reply: the kernel names no thread, and offers no barrier |
| A thread is stalled after a permission check for over 16 switches | One that sleeps in an unreadable call. Refusing whatever is not compared would give its next new walk `ENOMEM` at unchanged directories, and comparing without a limit costs each lookup a catalog per switch. |

## Cost

A starved reader of the live tree postpones a switch. Until the old walks have ended, each path through the parent costs a request, and one through the added directory another.

## Tests

`WalkGuardTest.StalledOpenWithPathFlagDoesNotEndAtAnAddedDirectory`, the same for `statfs` and for a watch, and `DirectoryGateTest`. The
watch's test used to accept the wrong result, and the test of descriptor calls got its descriptor through the bug. Pinned jobs are not
affected.

On a loaded machine, the script had 2 wrong results in 717 switches before the fix, and 0 in 347 after it, which proves little.

tests/test_path_walk_refusals.py covers the sleeps, the postponed switch and the anonymous callers.
