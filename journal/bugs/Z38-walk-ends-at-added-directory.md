# Z38: A system call on the live tree gives a result of neither revision

## Found

A model found it with `walk_ends_at_added_directory` (worker). journal/walk-restart.md has the other cases.

## Symptom

A call that returns no content, such as `open` with `O_PATH`, follows an old link during a switch and finds a directory that only the new
revision has.

## Cause

Once another thread has looked the added directory up, the old walk ends at its cached dentry and sends no request that could restart it.

## Fix

None. The bug is open.

## Failed attempts

A build kept the dentries of added directories uncached while old walks exist, and answered an old walk's revalidation with `ESTALE`. The
stalled `inotify_add_watch` of `WalkGuardTest` then got the right `ENOENT`. But the kernel invalidates a dentry whose revalidation fails,
and detaches the mounts below it. In a test that mounted a tmpfs on the added directory, the stalled walk removed that mount, and reads
returned the published file; without the change the mount stayed. The daemon cannot see the mounts of all namespaces, so that is a worse
wrong answer, and the change was undone.

With that build, the script had 0 wrong results in 716 switches, against 211 without it.

Holding the new walks at the added directory cannot work: an old walk would wait in the kernel for the held lookup of the same name.

Not built: holding the lookups of changed links until every older walk has ended. The end of a walk is known only once its thread sleeps or
has had 20 ms of CPU time, which took 8 s for one starved process, and every program that uses such a link would wait meanwhile.

## Cost

None.

## Tests

The script shows the bug. Pinned jobs are not affected.
