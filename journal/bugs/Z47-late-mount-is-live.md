# Z47: A mount that appears after a job's start shows it the live tree

## Found

A model found it.

## Symptom

A job read a later publish through a repository or bind mount that the host mounted while it ran.

## Cause

The host's mounts propagated to the job's namespace.

## Fix

All of a job's mounts are private, except those of autofs. `zenith mount` refuses an automount that a starting job cannot
find, such as one from a program map.

`--share-mounts`, which HTCondor's disk limits need, shared every directory beside the mount point. It now takes the directories to share,
and the starter's wrapper names those of `EXECUTE` and `SLOT<N>_EXECUTE` that exist.

That left two routes in 0.4.0: an autofs entry that is in no map file when the job starts, and a later mount inside a shared directory. No
Zenith program runs when those are mounted, and the kernel answers the job's reads from its caches. Two mechanisms close them.

**`--no-live-tree`** makes the root refuse every name but `.zenith`. It is the only one that is safe by construction. It is not the default,
because shells, prologs and site mounts lose the tree. A reload cannot change it, because working directories would keep their live inodes.

**The caller check** serves all other mounts. The mount has `default_permissions`, so a live directory whose attributes are not cached costs
a GETATTR in every path walk. The daemon fails that for a pinned caller. A failed LOOKUP would detach the host's mounts below the name.

- A job that receives later mounts sets a marker in its soft `RLIMIT_LOCKS`, and then sends an ioctl to each of its mounts. The marker names
  one device, or all. The ioctl has no payload, so that the Slurm plugin needs no JSON; every task sends it, also one that joins a namespace.
- The daemon stops cacheable replies in `InodeTable`, waits behind the barrier of a switch, invalidates the live directories, and then replies.
- A caller in the daemon's mount namespace passes. Another is refused if its mount table has a pin of this device, which survives `sudo`, or
  if it has the marker, which survives a container without the pin. A daemon ignores the marker that it has inherited itself.
- The check ends when a search of `/proc` finds no marked process, and none that has a pin and receives mounts. A job is marked before its ioctl, so the search cannot miss a starting one.
- The flag is in shared memory. A new daemon also searches for marked jobs that have its pin, or share a peer group with it. That covers a
  repository which is mounted during a job, and the upgrade of a 0.4.0 daemon.

Still open without `--no-live-tree`: an overlay that arrives during a job. overlayfs checks permissions only in the topmost layer that has the
directory, and `fuse-overlayfs` reads on the job's behalf from the host's namespace. A bind of a single file passes no live directory.
systemd's triggers do not enable the check, because every machine has one for `binfmt_misc`.

## Review

A second model found that the first version ended the check when no process had the marker. `zenith run --all -- runuser -u batch job` has none,
because `pam_limits` resets the limits of `runuser` itself, and that job read the live tree through a later bind mount. Marking `zenith-hold`
would not have covered Slurm, which has no holder, nor a job's background processes.

An `srun` that pinned itself started the check on a login node with automount(8), for as long as its step ran. It now passes `--no-caller-check`.
It reads only the files that it forwards, and the tasks compare those that lie in a live tree, as for an `srun` that cannot be pinned.

## Failed attempts

Two remedies for the autofs case were tried with `mount` on Linux 6.1. With the map's directory private in the job, the bind entry gave
`ELOOP`, but so did an unrelated entry of the map. That would take the home directories from the jobs of every site that has them in LDAP.
With the Zenith mount unbindable, even the documented bind of `.zenith/revisions/N` failed. [Job
pinning](../job-pinning.md#mounts-that-a-job-makes) says why a watcher process is unsound.

Prototypes compared the designs, with each route mounted after the job's start:

| Route | Unbindable mount | Caller check | No live tree |
|---|---|---|---|
| Bind of a directory or the root | closed | `EIO` | closed |
| Container without the pin | untested | `EIO` | untested |
| Overlay, live layer on top | untested | `EIO` | closed |
| Overlay, live layer below | closed | leaks | closed |
| `fuse-overlayfs` | leaks | leaks | closed |

An unbindable mount also hid the tree from `bwrap`. A host mount that never switches did not help: a job on revision 2 read revision 1 through a
late bind. Propagation to the host only would need a permanent slave mount there, through which `condor_startd` could no longer unmount a crashed
starter's volume everywhere. The first prototype of the check was enabled by every job, and for good. `InodeTable`'s variables could not hold
the flag, because 0.4.0 takes each for a thread ID.

## Cost

A warm `stat` through seven live directories, in five runs at a load average of 25 on 32 cores, took 3.5 to 4.8 µs before the check, 256 to
768 µs during it, and 3.3 to 3.7 µs afterwards. From another mount namespace, whose table the daemon must parse, it took 1,058 to 1,438 µs. A
pinned one took 2.9 to 4.7 µs. With 10,000 live directories in the kernel, `zenith run` took 24 to 81 ms with `--share-mounts`, and 18 to 19 ms
without. A mount in a namespace with shared mounts reads `limits` of every process when it starts; that was not timed.

A job does not see the host's later mounts, and the host does not see the job's. Slurm imports the host's with each step. Sites with Zenith
entries in program maps, LDAP maps or systemd units must move them to a map file or `/etc/fstab`.
Commands with `--share-mounts` need a directory.

## Tests

`test_job_receives_no_later_mount_of_a_live_tree`, `test_job_that_starts_without_a_mount_receives_no_later_one` and
`test_step_receives_no_bind_mount_that_follows_the_job_s_start` fail with 0.3.0. The second script passes. The first ends with a setup
failure on Linux 6.1, because it does not expect that the host's mount is refused; the test of Z40 asserts that refusal.
`test_starter_with_disk_limits_shares_only_the_mounts_of_execute_directories` fails without the second fix.

`tests/test_live_tree_guard.py` covers both mechanisms. Without them, its jobs read the live tree through each later mount.
`test_entries_that_no_map_file_names_at_the_job_s_start_are_refused_to_it` covers autofs under `scripts/test-kernel`. No test forces a reply to be
in flight while the check starts.
