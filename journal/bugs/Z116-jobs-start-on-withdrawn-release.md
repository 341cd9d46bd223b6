# Z116: Jobs start on a release that the tag has withdrawn

## Found

A model found both cases in journal/mount-policy.md and journal/unresolved-revisions.md.

## Symptom

After its tag was moved back, a mount started new jobs on the withdrawn release, with a warning.

A job that starts in an outage, on a revision that its node lacks, gets the host's bind mounts provisionally. If the revision turns out to
lack such a directory, the bind mount gives `ENOENT` instead of being empty.

## Cause

A new job may not get less than the live tree, and only a health check kept jobs away. In the second case, nothing on the node tells which
directories the revision has.

## Fix

The mount refuses a job that names no revision while its tag is below its revision, also right after a restart and in an outage. Slurm's
later steps use `zenith pins --running-job`, because their job has its revision.

The second case is unchanged. Every path below the bind mount gives `ENOENT`, which is the answer of the job's revision for its source. Only
the bind mount's own directory differs from a job that started online.

## Failed attempts

Letting jobs follow the tag back was rejected, because it breaks the promise of a monotonic revision.

## Cost

Moving a tag back stops new jobs, and drains the Slurm nodes that get one, on every worker that follows it, until the tag advances.
A drained node must then be resumed by hand.

## Tests

`test_mount_keeps_its_revision_and_is_unhealthy_until_the_tag_advances`, which asserted the warning and now fails without the fix, and
tests/test_withdrawn_revision.py.
