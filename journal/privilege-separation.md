# An unprivileged mount daemon

> Its `CAP_SYS_NICE` is gone: core sharing was deleted after the measurements in [page-cache-stores.md](page-cache-stores.md).

## The problem

Root's mount daemon parsed HTTP, zstd, catalogs, profiles and ELF headers as root, on every worker. It used its privileges for the
cache, `/proc/TID/syscall`, cloning and reconfiguring the mount, leaving `SCHED_IDLE`, and replacing a dead supervisor.

## Options

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| User | Root without capabilities | It still owns `/etc`. Used only where no other ID is mapped. |
| | `nobody`, or the servers' `zenith` | Other processes could kill the daemon, and `zenith` can read an origin's signing key. |
| | `zenith-mount`, or an unallocated ID | Chosen. |
| Cache | Change its owner | Root would run `chown` in a directory that others may control, and a removed cache could not be created again. |
| | A privileged process opens its files | Chosen. Nothing changes on disk, and reads and writes use the descriptors directly. |
| Dead supervisor | The daemon replaces it, as before | The new supervisor could neither read its options nor unmount. |
| | A second privileged process replaces it | Chosen. |
| Requests | The supervisor serves them | It forks, so it has one thread, and a stalled cache disk would delay the replacement of a daemon. |
| | The second process serves them | Chosen. This broker lives as long as one daemon, so nothing has to reconnect. |

## What the broker does not trust

- `zenith reload --set` passes through the daemon, which could thus make root execute any subcommand. The broker accepts only
  `mount` with the same paths, and the daemon closes the pipe to the supervisor.
- The daemon can write the shared state, so the mount's device number now travels in the handover.
- `/proc/TID/syscall` shows the registers of any process, so the broker returns only the kind of the call.

A compromised daemon can still serve wrong content to jobs, and signal the daemons of other mounts.

## Costs

Core sharing needs `RLIMIT_NICE` or `CAP_SYS_NICE`. The limit was expected to suffice, but root on the test machine lacks
`CAP_SYS_RESOURCE` and cannot raise it. There the daemon keeps the capability, unless it has `--no-core-sharing`.

The preload process no longer enters directories that were published for their owner alone.

The broker's round trips delay `zenith mount`. These are 30 alternating mounts with an empty cache, at a load average of 53 on 32 cores.

| Broker | Median, before and after | Maximum, before and after |
|---|---|---|
| One thread receives, and a pool answers | 24 ms, 37 ms | 68 ms, 78 ms |
| The receiving thread answers, and the daemon lists the cache once instead of probing 15 directories | 27 ms, 32 ms | 65 ms, 133 ms |
