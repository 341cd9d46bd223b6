# Z118: An unpinned program sees the old tree and then the new

## Found

A model listed it from docs/guarantees.md.

## Symptom

A program that reads the live tree across a switch gets some files from each revision.

## Cause

The brief requires that a mount shows one revision at a time, and that every active client adopts a publish within the manifest's lifetime
plus a sync interval.

## Fix

None exists. Take a program that reads `a`, runs for longer than that bound, and reads `b`, while a publish changes both. A consistent
result needs the old `b`. A process that starts just before the second read must get the new `b`, through the same mount and path. So the
mount would have to show two revisions at once, or delay the adoption without a bound.

An answer per process is not possible either. The kernel has one dentry per name and superblock, and answers from it without a request. With
all caching off, a request still names only a thread, and nothing says where one consistent unit of work ends: a login shell and its
children would keep their first revision for ever.

The program must therefore state that unit, which is what `zenith run` and the scheduler integration do. `--switch manual` gives the switch
points to the operator instead.

## Failed attempts

None was built. Waiting for a moment without open files does not help, since the program above has none between its reads.

## Cost

None.

## Tests

`test_pinned_job_sees_one_revision_and_no_other` and `test_manual_mount_and_its_jobs_move_only_on_switch` cover the two remedies.
