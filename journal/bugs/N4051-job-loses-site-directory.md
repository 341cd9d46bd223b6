# N4051: A publish takes the site's directory away from jobs on an older revision

## Found

A model found it.

## Symptom

After a publish had removed a release, a Slurm job that was pinned to it read the published `etc` instead of the site's, from its next step
on. So did a new job on a tag.

## Cause

The kernel detaches the host's mount with its directory. The next step took that for an administrator's unmount, and applied it to the job's
namespace.

## Fix

`CheckCoveredFiles` no longer exempts removals, so the host keeps the mount, and a new job on an older revision gets a copy. That includes
a mount on the root of a bound directory. A running job keeps a mount inside its revision unless the node has another at that path.

## Failed attempts

The first fix covered only running jobs, to avoid stopping the live tree at each retired release. A job that started after the publish
still read the published directory, because nothing recorded the detached mount.

## Cost

The live tree stays, unhealthy, until the site unmounts. New jobs still get the newest revision; N1102 has the exception. A filesystem that
the administrator unmounts inside the tree stays in running Slurm jobs, as it does in other jobs.

## Tests

`test_removal_of_a_mount_point_leaves_the_mount_to_jobs_on_older_revisions`,
`test_switch_keeps_a_mount_on_the_root_of_a_bound_directory` and `test_job_keeps_the_site_s_mount_in_a_release_that_a_publish_removes`.
