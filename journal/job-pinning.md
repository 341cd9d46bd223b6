# Pinning every batch job

> Its wait for a revision that a node lacks is superseded by [unresolved-revisions.md](unresolved-revisions.md).

## The problem

A job that sourced `/sw/latest/setup.sh` and ran across a publish printed 0.09119 instead of 91.19, with exit code 0. Only
`zenith run` prevented that. It was optional, it needed a user namespace, and it had three faults of its own: a job lost its pin
when the host recreated the mount point, a daemon in its own PID namespace dropped trees in use, and a nested call got the outer
revision.

## Privileges

With two ranks pinned separately in user namespaces, Open MPI aborts when it is told to use `process_vm_readv`. The package
therefore has a static set-user-ID launcher: about 380 lines with the mount code, 790 KB stripped. `zenith run` talks to the
daemon, and the launcher only mounts. It returns to the caller's user ID first and keeps `CAP_SYS_ADMIN` alone, which also lets it
enter a mount that the user made with `fusermount3`.

Set-user-ID execution changes more than the environment. The kernel lowers the stack limit to 8 MiB, which matters to Fortran jobs,
and clears the personality and the parent-death signal. The caller passes these as arguments. Reading the environment back from
`/proc/self/environ` was rejected, because libc edits `GLIBC_TUNABLES` in place. A prefix on every variable needs no list of names.
Ambient capabilities are not restored: the launcher would have to believe its caller. `zenith` itself turned an ignored `SIGPIPE`
into the default disposition, and no longer does.

| `zenith run /sw -- true`, 100 alternating runs, load average 36 on 32 cores | Median | 90th percentile |
|---|---|---|
| 19ae344, root | 29.5 ms | 36.4 ms |
| 19ae344, user namespace | 32.4 ms | 44.2 ms |
| `zenith --version`, for comparison | 8.3 ms | 12.1 ms |
| Root | 16.0 ms | 24.5 ms |
| User namespace | 19.0 ms | 29.9 ms |
| Launcher | 21.0 ms | 33.1 ms |

The ordinary user's rows include 3.5 ms for `setpriv`. The gain over 19ae344 comes from static linking, not from this work.

## Keeping the mount point

`rmdir` detaches the mounts on a directory in all other namespaces. These options were considered; only the chosen ones were built.

| Option | Verdict |
|---|---|
| Rebuild the parent directory on a tmpfs | Survives everything, but loses files that the job creates there, and breaks other autofs entries. |
| A file in the covered directory | autofs does not allow it, and a crash leaves it behind. |
| A process that keeps the host's mount busy | It exits after the job, so `zenith run ...; umount` would sometimes fail. |
| A descriptor that the job inherits | Released with the job, but a job can close it. |
| Both, with the process taking over when the descriptor is closed | Chosen. The process has 1.4 MB of proportional memory. |

Nothing prevents `umount --lazy` followed by `rmdir`. The parent mount is made private, so that the job then gets `ENOENT` and not
the next mount's live tree. An autofs parent cannot be private, so there a forced removal still exposes the live tree.

The job also inherits a descriptor of its namespace. Without it, a relocated Apptainer failed to find its session directory. It was
the only process of the namespace, so the namespace ended when Apptainer made its own, and `/proc/self/exe` no longer resolved.

## Mounts that a job makes

The private parent mount also stopped the job's own mounts: a Slurm step did not see the FUSE mount of its batch script, and `dockerd` did not see a
starter's scratch volume. Propagation cannot be turned off for one name, or from the host to the job only.

| Option | Verdict |
|---|---|
| Leave the parent shared | Changes nothing for the job, but after `umount --lazy`, `rmdir` and a new mount, it reads the live tree. A wrong result, so rejected. |
| Leave it shared, and isolate it from a watcher process when the host unmounts | The same wrong result if the watcher is late or paused. Not built. |
| Bind the parent's other directories onto themselves, still shared | Mounts propagate both ways, but `rename` from `/tmp` to `/home` fails on a machine with one filesystem. Used only for HTCondor with disk limits, where the scratch directory is a filesystem of its own anyway. |
| One namespace per job and node, which each task joins | Chosen for Slurm. A bind mount of the namespace keeps it until the epilog. By itself it would hide the host's later mounts from new steps, so a joining task copies them. |

## Bind mounts

A pin on a bind mount of `/sw/nightly` was mounted on that live directory. When a switch removed it, the kernel detached the pin, and the job read
the next `/sw/nightly`. The bind mount is now detached in the job's namespace, and the pin goes on the directory below. A nested job could then not
tell it from a revision that the administrator has mounted by number, so an empty tmpfs below the pin has the live path as its source. The first version
lost that tmpfs for a bind mount inside `/sw`, and a nested job mixed two revisions.

A user namespace may not detach an inherited mount, and at first kept the fault. A mount on top, or on a child, is detached with the directory, and
rebuilding the parent on a tmpfs loses the job's files. Putting a mount beneath it (`MOVE_MOUNT_BENEATH`) in order to detach it
got `EINVAL` on Linux 7.3. Such a job is now refused.

An autofs bind entry is mounted before the job starts, and held so that it does not expire. A publish can add the source of a further entry,
which would arrive live. Propagation cannot be stopped for one name, so such a directory is made private, after its other entries are mounted and held too.

## Nesting

A pinned tree cannot list other revisions as directories of its own: a directory inode has one dentry, so the kernel would move
trees into each other. Unmounting the outer pin is forbidden in a nested user namespace. So each pinned tree has an empty
`.zenith/revisions`, on which the job mounts the live one, and a nested call is the same code as the first.

## Unused trees

Invalidating a tree detaches the mounts inside it, so the daemon used to search `/proc` for users, which it cannot do from a PID
namespace. Leases would miss Docker's bind mounts and killed holders. Reconfiguring the superblock makes the kernel drop exactly what
is unused, and the inode limit used that already. The price is the page cache of all files that are not open, so it happens once per
33 revisions that a worker's jobs have used. A mount by `fusermount3` cannot do it, and relies on memory pressure.

## Slurm

The batch step selects the revisions and exports them. An allocation without a batch step took three attempts.

1. `setenv` in `slurm_spank_local_user_init` has no effect, because `srun` has copied its environment by then. The first test passed
   all the same; it now names the node of each step.
2. A step with `--relative=0` asked the first node. That passed with Slurm 22.05, and returned two revisions with 24.11, which rotates
   such steps over the nodes.
3. The step now names the node. An `srun` that learns of its job too late runs it on all nodes, and repeats it if they differ.

Selecting by the job's start time needs no step, but nodes disagree about a publish that is still being replicated.

Slurm loads a plugin only if it names the running release, and one package must serve all. The plugin uses a few functions that have
not changed, and computes the release when it is loaded. `slurm_api_version()` was assumed to return it, but returns 38 for 22.05.
The formula that maps one to the other matches Slurm's source from 20.02 to 27.05. That failure also showed that an `optional`
plugin leaves jobs unpinned, so it is `required`. The tests pass with 22.05, also with `job_container/tmpfs`, and with 24.11.

`srun` passes the revisions in its own mount table to its step. A variable set by `zenith run` would not survive `env -i`.

A node that had lost its proxy waited 72 s for the first node's revision, and then failed a job that read nothing. A pin that resolves its revision at
the first read would be ideal, but mounting needs the attributes of the tree's root, and inventing them would break the promise on metadata. The task
now starts on an empty directory with a warning.

The first version gave up 2 to 8 s after the last answer of a source. A model's review found that a task which does read the mount then failed in a
30 s outage that the previous release survived. The node cannot know whether a task will read, and a delay costs less than a failed job, so it waits the
whole minute. A placeholder filesystem that blocks until the revision arrives would serve both kinds of task; it was not built.

The same review found three faults in the steps. One that joined the job's namespace read the live tree through a bind mount that had arrived there.
A task exited without a message if root could not enter its working directory, as on NFS. And each step selected a new revision for a mount
that the first node lacked.

## HTCondor

Chaining `USER_JOB_WRAPPER` was the plan. But `condor_config.local` is read after any drop-in and would silently replace it, and
`DISABLE_SETUID` would disable the launcher. The starter runs as root, once per job, so `STARTD.STARTER` wraps that instead.

The starter does not know its job when it is executed, so the nodes of a parallel job agree later, in a wrapper, through `condor_chirp`. The wrapper
is set in the starter's environment, which overrides every configuration file. The first version generated it as a script in `/run`, which Debian mounts
`noexec`; it is now a link to an installed script. A node that did not learn the revisions of node 0 first kept its own, with a warning.
Its mounts are now empty.

conda-forge's HTCondor has no daemons (10.1, 23.0, 24.12 and 25.7 were checked), so the test uses 23.9 from Debian 13.

## Entries and mounts that a job cannot be pinned on

**An autofs entry that failed to mount,** in a map with a wildcard or an include for other filesystems, arrived live once its source was published.
Only the automounter may create its directory, so nothing can be mounted on that one name in advance, and a process that covers the mount when it
arrives loses a race. The directory is now private, with a warning, although the job then loses the map's wildcard: the alternative is a wrong result.
The automounter's negative cache had hidden another fault from the tests: a job that entered a private direct entry after the host had mounted it hung. Such an
entry is now covered with an empty directory.

**A mount that a Slurm job's first node lacks** got a revision on each node. To agree, every `srun` of every batch job would need a step on all
nodes, because the first node cannot know what it lacks. Selecting by publish time fails for tags and lagging replicas. So only the last node selects
one, which keeps jobs of one and two nodes working, and the others got an empty directory. Where `srun` runs its step on all nodes anyway, it merges their records.
The test for that showed that this step had used one node under Slurm 22.05, because of `--ntasks-per-node`. A first version read the node list in
`slurmstepd`, where it can be that of the step.

A model's review found that this broke a heterogeneous job whose first component has no mount: of its healthy nodes, only one saw the software. A
record without any mount shows `srun` that case, so it now runs one step on the last node and passes those revisions to all. That costs a step per
`srun` in jobs of three or more nodes whose first has no Zenith mount.

**A mount that a job may not read** was covered with an empty directory, so `ENOENT` told the job that the repository lacks every file, and each search
path fell through to the system's version. The cover is now a FUSE mount whose device is closed at once, which fails with `ENOTCONN`, as a dead mount does
without pinning. A process that cannot open `/dev/fuse` gets a directory of mode 0.

**A mount below `/tmp`** failed every job under `job_container/tmpfs`, which hides it. A filesystem that no path reaches is now skipped.

**A stopped mount** blocks every job start, also of jobs that would not read it. Commit e51294a gave it 10 s to answer `listxattr` from an orphaned
process, and then covered it. That was removed: a daemon on an overloaded node also misses a timeout, and a job that would have waited and been right
then ran without its software. An error does not stop that, because bash and dash skip a directory of `PATH` after any error. An autofs trigger in the
job's namespace could serve both kinds of job, but needs a privileged process per job; it was not built.
