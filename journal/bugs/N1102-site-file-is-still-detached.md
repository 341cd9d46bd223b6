# N1102: A switch still detaches a site's file in three cases

## Found

A model found it with `site_file_is_detached`, in a review of the fix for N207.

## Symptom

The site's mount was gone, and new jobs read the published default.

## Cause

The check took an uncached catalog for an absent file. It also skips a file that becomes a symlink or is removed. A job start took `ELOOP`
on the path of the site's mount for an absent path, and so dropped the mount; the job then followed the link.

## Fix

No switch invalidates a dentry at or above a mount point (see also N4051). `FindInnerMountConflict` decides whether a revision can hold the
caller's mounts. `MountRevisions` refuses a revision that cannot, and `SelectCompatibleRevision` gives a job that names none the live tree's
revision with a warning. `zenith run`, `zenith pins`, and so both schedulers, select through that one function. `zenith probe` only warns
of this problem, because sites use it to drain workers.

## Failed attempts

- The first fix kept the live tree, but let new jobs read the link's target.
- Refusing every job on the conflicting revision was built as a prototype. One publish would then stop job starts at every such site.
- Selecting in the mount daemon was not built. It does not see a pilot's own mounts, its answer would depend on whether the switch had been
  attempted yet, and the command would wait for catalogs in a pool of two threads.
- Holding jobs on the live revision whenever the switch is refused was not built. The retirement of one old release would hide all new
  ones from the site. A revision that only lacks the path bypasses nothing.
- A payload first kept its pilot's revision if the pilot's own mounts conflicted with the live tree too. A model's review removed that: the
  payload got less than the live tree's revision. It is now refused, which stops only that pilot's payloads and drains nothing.
- The selection first made its lookups under the thread name that gets provisional replies. The review withheld the newest revision's nested
  catalogs: the daemon answered from the live tree, and the job got the conflicting revision. The lookups now run in a child process with
  another name, and a timeout of 10 s selects the live revision.

## Cost

The live tree stays until the site unmounts, and with a link or another file type on the path so do new jobs. On a worker with such mounts,
a job start waits for the new revision's catalogs on their paths, and gets the live revision if that fails. While the live tree is behind
the jobs, Slurm tasks whose `--input` file is in the tree are refused, because slurmstepd opens it in the live tree.

The first node of a job selects for all, and a batch script runs before any other node is asked. So a task is refused, without draining, on
a node that has a conflicting mount which the first node lacks.

## A job that starts in an outage

If a job names a revision whose catalogs no source delivers, the daemon answers the check provisionally from the live tree. The kernel detached
the job's copy of the mount once it learned of the link, and the job read the link's target. A refusal would stop every job on a tag, and every further
step, at each site with such a mount during any outage. An error reply also detaches the mount, and the next lookup would find the link.

The daemon now keeps the provisional directory while the site or the caller has a mount at or below it, and fails every request for that directory
itself. The job reads a mount at that path, and gets `EIO` for one below it. Other readers of that revision share the dentry, so they get `EIO` for
that path until the site unmounts. Each lookup of a symlink in a pinned tree costs one more hash.

## Tests

`tests/test_site_mounts.py`,
`test_switch_keeps_a_covering_file_whose_path_is_removed`, and
`test_job_gets_the_live_revision_if_the_newest_conflicts_with_the_site_s_mount` for Slurm and HTCondor.
