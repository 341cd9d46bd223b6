# Checking the promises after the redesign

> Its skipping of 100,000 numbers after a restore is superseded by [commit-rules.md](commit-rules.md).

A model that had written none of the code checked everything added since 0.1.0 (19ae344) against the
project's requirements and [docs/guarantees.md](../docs/guarantees.md). It also wrote all fixes below but the
one for `--rebase`, so in this check the model reviewed its own work. All runs shared one loaded machine.

## Method

1. Run the 40 reproductions of the faults of 0.1.0.
2. Run random faults on new seeds, and rolling upgrades from 0.1.0.
3. Read the new source, and turn each suspicion into a schedule on the real command line.
4. Read the changes to existing tests, and the remaining caveats.

## Random faults and upgrades

The 40 reproductions passed at 64e30ed and at 23c579e.

| Commit | Run | Seeds | Faults | Switches | Violations by the new version |
|---|---|---|---|---|---|
| 64e30ed | Faults | 9101, 9102 | at least 240 | 950 | 0 |
| 16ec33e | Faults | 9103 to 9106 | 602 | 1,814 | 0 |
| c2de4d4 | Faults | 9107 to 9109 | 453 | 1,261 | 0 |
| 23c579e | Faults | 9110, 9111 | 303 | 1,074 | 0 |
| 64e30ed | Upgrade | 9201 | 36 | 635 | 0 |
| 16ec33e | Upgrade | 9202 to 9205 | 183 | 3,341 | 0 |
| c2de4d4 | Upgrade | 9206, 9207 | 92 | 1,095 | 0 |
| 23c579e | Upgrade | 9204, 9208 | 91 | 1,202 | 0 |

Three upgrade runs failed for other reasons. Seeds 9206 and 9207 each had one walk with a result of neither
revision, 95 and 46 s before that mount was upgraded. That is the known fault of 0.1.0, and the checker now
only counts such walks before a mount's `Upgrade` event. With seed 9204, a reader kept reading correctly for
240 s after its SIGTERM. The probable cause is that Python's main thread waited without a timeout, so it now polls.

## Faults that directed schedules found

As in the first check, random faults found none of these. Each needs an ordinary action that the workload lacks.

| Schedule | Result | Fix |
|---|---|---|
| `cd` into a nightly that is then removed and published again; `zenith run --revision 1` | The job read revision 3. `getcwd` had failed, so the directory stayed in the live tree. | The job is refused. |
| Bind-mount a directory that a switch then removes | No job started on the worker, because the kernel mounts nothing on a removed entry. | The mount is detached and replaced in the job's namespace. A replaced file keeps its bytes. A user namespace cannot detach, and gets an error that names the mount. |
| A retired root key and the current signing key (by reading, then a unit test) | A worker moved to a chain that revokes the genuine key, and that no later revocation reaches. 0.1.0 refused it. | See below. |
| Restore an origin that has no replicas | One number named two trees. | A recognized copy skips 100,000 numbers. |
| Pause the broker, as a hung cache disk would, and publish | `status` and `probe` said OK after 25 s on the old revision. | A write of the manifest that outlasts `--timeout` is a problem. |
| Rename `lib` in a transaction, a colleague removes it, `--rebase` | Exit code 0, an empty directory, and the work deleted. | The rebase is refused. |
| Publish only a new mtime during `repack` | The confirmed mtime was undone. | It is a conflict. |
| `rm -r releases/*/*` in a transaction; `zenith rm images/$UNSET` on single-file releases | Every release was erased. | Both need `--force`. The first attempt also refused the reinstallation of one release. |

For the retired root key, refusing every chain with another root key would freeze workers whose origin has
lost an unconfirmed rotation. Accepting only earlier lists is not enough, because the thief can first move a
worker back and then extend that list. So the worker's record keeps the lost rotation, as further key lists
that 0.1.0 ignores. The price is that the administrator must repeat a lost rotation before any other key change.

## Suspicions that were wrong

| Schedule | Result |
|---|---|
| `pread`, `O_DIRECT`, `sendfile`, `fadvise` and mappings with each advice, over 100 publishes with inherited traces and 300 random kills of the daemon, broker or preload process | No wrong byte, `EIO` or `SIGBUS` |
| 240 publishes of spliced files with random and false profiles, repacks and `gc` | Every tree equalled its source |
| 24 cold mounts with peers that send random subsets, late, corrupt or truncated | No wrong byte. The next mount found no live peer, probably because the proxy introduces stopped workers for ten minutes. |
| 900 huge or false reports from 32 threads | Servers stayed under 300 MB and answered within 0.09 s |
| 16 kinds of broken or endless HTTP replies beside a healthy replica, with and without a proxy | Every read succeeded within 1.7 s |
| A reused publish id with other targets, tags, sources or revisions | Refused |

## Changed tests

The history checker became stricter. Three tests had been deleted with the code that they covered, and were
written again for its successor: header injection through a URL, the request after an oversized response,
and the cost of scattered reads. All three pass.

## What remains

- `O_PATH` on an added directory, and callers outside the daemon's PID namespace, can still get a result of
  neither revision ([walk-restart.md](walk-restart.md)). The only lever for the first is an error in the
  revalidation of the directory, which would detach mounts and working directories in every new release.
- `tar c bin missing |` can still drop a file from a release. The archive equals an intended one.
- Restoring the same backup of an origin without replicas twice reuses numbers.
- If the only replica has a corrupt pack, a proxy fetches it about ten times a second until the read times out.
- The HTTP client refuses bare line feeds. It also refused a status line without the space after its code, until 80d3cdd.
- Power loss, separate machines and older kernels were not part of this check. [A later one](power-loss-check.md) covers the first two.
