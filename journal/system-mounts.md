# Automounters, remounts and resource limits

## The deadlock under an automounter

While an automount is pending, autofs blocks every access to the mount point from outside the automounter's process group. The
daemon calls `setsid`, and then cloned its mount by path for the preloader, before it reported that it was ready. A failed start
unmounted by path from the same session.

Staying in the caller's group until ready was rejected, because the preloader's process would have remained in it. Now the daemon
does not resolve its mount point before it is ready: the first clone is made on demand, and the `zenith mount` command cleans up
a failed start. `tests/test_automount.py` passes with the real autofs and systemd on Debian's Linux 5.10 and 6.1; with 19ae344,
its first test fails. QEMU has to emulate, since the guest did not boot under nested KVM.

## Expiry under a running job

autofs sees only the references in its own mount namespace. It expired a mount that a job still used, and the next access started a
second daemon with a second cache.

| Option | Outcome |
|---|---|
| The daemon keeps its mount busy | Rejected: `umount` would always fail |
| It does so while a scan of `/proc` finds a user | Rejected: a scan every second on each idle worker, blind to other PID namespaces |
| A pinned job keeps the mount busy | Chosen. It covers every kernel, but not containers |
| The new mount reuses the old daemon | Chosen too. Linux 5.15 can mount a `/dev/fuse` descriptor a second time |

People unmount and mount in order to get a new daemon, so reuse needs the same options, configuration, key, program file, log file
and mount namespace. Outside autofs, the daemon must also outlive a wait of one second; the preloader's clone alone keeps it alive for
200 ms.

## Remounts

The helper dropped a remount's options and reported success. Refusing them would have been correct, but changing the cache size or
the proxies under running jobs is what a remount is for. The supervisor now executes itself with a merged command line.

Checking the syntax first is not enough. `proxy=ftp://host` and `timeout=0s` parse, and fail only when the daemon starts, after 60
attempts of which the supervisor unmounts. So the previous arguments travel with the handover, and the first failed start restores them.

## Resource limits

The shared state was a sparse file of 4.06 GiB, which counts fully against `ulimit -v` and `-f`. Growing it on demand would move the
mapping under its readers. The file now ends early instead, and the inode table learns its capacity from a word that was
unused and zero. So the state of a 19ae344 daemon still opens. Under a memory limit, thread stacks are 1 MiB, and malloc's arenas get at most an
eighth of the limit.

## A mount lost on Linux 5.10

The mount's tests on 5.10 once lost a mount when the daemon took over from a killed supervisor. While one thread is in `execve`, the
kernel refuses new threads with `EAGAIN`, and the resulting exception aborted the last process. The refusal covers only threads that share
the caller's working directory, so the caller now runs `unshare(CLONE_FS)` first. Without that, `handover_test.cc` fails at once on 6.1.
On 7.3 it passes either way, so only `scripts/test kernel` guards the fix.
