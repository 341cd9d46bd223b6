# A pinned job with a mount of its own

## Problem

A model that tried 0.4.0 as a grid's operators would found no supported way to run a pilot. A mount in `$HOME` broke absolute shebangs. The
right path needed bubblewrap, `mount`, `run`, `unshare --map-user` and `umount`, and without the last, four daemons outlived the pilot.
`apptainer --fusemount` failed on `-f`, and then on `/dev/fd/3`.

## Decision

`zenith exec` forks the ordinary background mount in a new namespace, and pins the job with the code of `zenith run`. So the supervisor,
reloads, preloading, traces and nested jobs work unchanged. None of the rejected options below was built.

| Question | Chosen | Rejected |
|---|---|---|
| How does nothing outlive the job? | A subreaper in its own session, which watches its parent | A PID namespace changes the job's process IDs, and needs a new `/proc`, which containers with masked paths refuse. Replacing the command with the job, as `zenith run` does, returns before the mount has ended. |
| Which children are the job's? | Those in another mount namespace | Unmounting first would give the job's leftovers `ENOTCONN`, on which a shell runs the next program in `PATH`. |
| How are children listed? | `waitid` on each entry of `/proc` | The development machine's kernel lacks `/proc/PID/task/TID/children`. |
| How is an absent path made? | A tmpfs of bind mounts over the nearest ancestor; for `/`, a `chroot` into that cover | `pivot_root` fails on the initramfs of a diskless node. A `chroot` elsewhere forbids nested user namespaces, and so Apptainer. An overlay hides the mounts below it. |
| And in a writable ancestor? | A real directory, which stays | A copy would refuse or lose the job's new files. Removing the directory would detach the mounts of other pilots. |
| Where is the default cache? | `$TMPDIR` or `/var/tmp` | Home directories are often remote or absent. For the same reason a default cache has no revision floor, which would leave two files there per job. |

Schedulers send `SIGTERM` or `SIGUSR2` to all processes of a job. The first made the supervisor unmount, and the second ended the daemon,
while the job would be saving its state. Both now check the sender.

A second mount of a cache waited 1 s for the first one's lock, in case that was exiting. `zenith exec` returns only after its daemon has
exited, so it skips that wait.

## Apptainer's mount

Apptainer's source shows that it mounts the type `fuse`, without `ro` or `default_permissions`, and passes only the device. The daemon cannot
reach that mount, so it cannot pin by a bind mount, or preload. Instead its live tree never switches. `FUSE_POSIX_ACL` in the reply to `INIT`
turns the permission checks on. The daemon must answer `OPEN` to refuse writers. With `--pid`, the thread IDs of requests are of the
container, so the monitor must not conclude from an absent ID that a reader has exited.

## Measurements

`bench/interfaces`, three runs on 8 cores of a machine with a load average near 100, over loopback, with cold caches and no traces. The
ranges are too wide to rank close results. All are in seconds, and include the mounting.

| Job | Mount and `zenith run` | `zenith exec` | `--fusemount`, with Apptainer's start of 0.12 or more |
|---|---|---|---|
| `true` | 0.040 to 0.070 | 0.039 to 0.058 | |
| Reads 763 files, 4 MB | 0.13 to 0.16 | 0.15 to 0.18 | 0.26 to 0.37 |
| Reads 6,814 files, 1.5 GB | 4.8 to 8.0 | 5.9 to 8.1 | 6.5 to 10.4 |

On the large job, `zenith exec` took 0.1 to 1.8 s longer in each run. Only its time includes the daemon's exit, with the last cache writes and
the release of 1.5 GB of pages. That is the likely cause, but it was not measured separately.

Three later runs with priority on their cores and a link of 1 Gbit/s did not repeat that: the medians of `zenith exec` were 0.04 s longer, 0.4 s shorter
and 0.02 s longer for three releases. `--fusemount` took 2.2 times as long as a mount for 64,000 files, each of whose `open` calls waits for the daemon.
