# Which revision a mount serves, and who may change it

## The problem

Once every batch job was pinned, `--switch manual` governed only the live tree: a job got the newest adopted revision, so a site
could not hold a release back. Nor could it follow a tag, except by editing every job. Now one `SwitchPolicy` answers both the
switcher and the `pin` command.

## A tag that moves back or disappears

A mount's revision number must not decrease, but a tag may move anywhere.

| Option | Outcome |
|---|---|
| Follow the tag back | Rejected: it breaks the promise, and the switcher and inode table assume ascending numbers |
| The live tree stays, and new jobs follow the tag back | Rejected: a job would get less than the live tree has shown, and a worker would serve two revisions by default |
| Stay, with only a warning | Rejected: a tag is moved back because its release is bad, and nobody reads a worker's warnings |
| Stay, warn each job, and report the mount as unhealthy | Chosen. Health checks drain the workers until `zenith rollback` and a tag move give them a higher number |
| Serve the newest revision while the tag does not exist | Rejected: a mistyped tag would serve unvalidated content, and raise the lowest allowed number. The mount is refused |

A daemon that replaces another never fails because of the tag: after 60 failed starts the supervisor would unmount under running jobs.

The adopted manifest is no lower bound for a tag, so the cache needs a second record. A manifest alone would not do: its index can be
evicted from the cache and collected on the servers, and the number would be lost with it. The number is therefore the name of an
empty file, which is atomic without a rename (the broker allows none). The manifest is kept too, for offline starts and because a
forged index can give an old number a forged root, which only the revocation of that manifest reveals. A manual mount records
nothing before `zenith switch`, so a tag that was moved and corrected in between does no harm.

## User ID 0 is not a privilege

The reattachment socket was abstract, and checked the peer's user ID. A container with host networking and no capabilities received
`/dev/fuse`. A review of the other channels by a model found that such a container could also run `zenith reload --set` through a
bind mount, and so redirect variant symlinks for the whole worker. The broker's and the preloader's sockets are unnamed pairs, and the
metrics and peer ports take no commands.

| Option for the socket | Outcome |
|---|---|
| A path in a directory with mode 0700 | Not enough alone: `connect` works through a read-only bind mount of the host's root |
| Also require a descriptor of the daemon's mount namespace | Chosen. It needs no process ID, and reuse was limited to that namespace anyway |
| No socket, but `pidfd_getfd` | Not built: Yama and seccomp profiles can forbid it |

Commands arrive by ioctl with a thread ID, so the daemon reads `CapEff` from `/proc`. That alone would accept
`unshare --map-root-user`, and `uid_map` can be imitated, so the broker compares the user namespaces.
