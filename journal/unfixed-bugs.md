# What the fixes after 0.5.0 left open

The [README](../README.md#limits-and-open-bugs) and the [known issues](../docs/known-issues.md) describe each open bug for users. This page says what was tried.
[The cost of the fixes](cost-of-fixes.md) has the measurements.

## Checks

All 102 scripts of lost data, leaks and wrong answers passed at fa646f56. Three models tested 231cc515, and found 36 further bugs. Six more tried to break the fixes, and found
33, many of them regressions. Two fixes needed three attempts: the records of mounts in a shared cache, and the ages in `expire` after a publish of the parent.
The last tester still found five bugs. Three of those are fixed, and no other model has tested these fixes.

Of the 291 earlier scripts that were run, 280 passed at fa646f56. Eight failures are those that [the last sweep](fault-sweep.md) explains.
`01_empty_symlink_target` lacked a Python module. `09_lag_after_recovery` failed because the origin's row of `zenith status` had begun to name the replicas, which is fixed.
`many_package_job` once mounted the previous revision just after a publish, at a load of 110, and then passed. Its proxy had probably not received the manifest yet.

After the later fixes and the changes for speed, four models found 14 regressions, and a full test run and the storms found three more bugs. The fixes for those have had no second tester.
At 9a1bbf78, the 102 scripts passed again. Of 286 earlier ones, 267 passed at once. Nine passed when two leftover mounts of other tests were gone, and `user_empties_page_cache` passed
on a second run; the cause of its failure was not examined. Eight failures are those of the sweep, including `mount_memory_limit`, and one script lacks its Python module.

During the fixes of limits and outages, three models tested 4ff370ce and reported 25 finds. One of them checked a record of 698,416 reads, 371 purges, 289 power losses and 40 takeovers, with no lost publish and no wrong byte.
Seven more tried to break the fixes, and reported 32 finds, about 15 of them regressions. Their own fixes have had no second tester, except those for takeovers, nginx and site reports. Neither have e0a200c5 and the undoing of the fix for republished catalogs.

At 11431c38, all 171 scripts of the bugs of 0.5.0 passed. Of 299 earlier ones, 282 passed at db95e153. Nine more passed at 11431c38, once the leftover mounts of other tests were gone. The other eight need a virtual machine, a package or
a Python module, expect what is now a refusal, or are `live_read_waits_like_pinned_job` and `mount_memory_limit`, which still takes 2.4 times as long under its limit.

`test_a_stalled_replica_does_not_hold_the_cache_lock_of_nginx` failed once while those scripts ran beside it. nginx answered nothing for over 10 s, and the set-ups of unrelated tests took 27 s, so the disk had probably stalled. The test is unchanged.
A model saw one error of the expected failure of locked pages, one early end of test_cache_eviction.py, and one duplicate inode number in a run that reloaded to 0.5.0 and back. Their causes were not found.

## Losses and wrong answers

| Bug | State |
|---|---|
| Unsigned confirmations, a redirected new replica, an isolated mirror, no review of a revision forged at the replicas' upstream | [Attempts failed](remaining-trust-in-servers.md). |
| Numbers reused after a reboot, forged statuses to a mirror or an emptied replica, an unsigned `gc` report | [No node has the evidence](remaining-trust-in-servers.md). |
| A symlink beyond the top million entries that passes another distant one | [The index](link-index.md) covers all others. |
| After a purge, a new job on an older revision or tag gets the tree that the mount has kept | No attempt yet. `/.zenith/revisions/N` is one directory for all jobs, so its tree must change in place, or it needs a second name. |
| A stale link count | [An attempt failed](bugs/link-count-outlasts-a-removed-name.md#failed-attempt). It needs a new format. |
| A rare warm read in `usage` | [Fixed in part](bugs/usage-misses-reads.md). |
| HTCondor's `PostCmd` and `STARTD.STARTER` if the local configuration is a command; transferred files of a revision that the worker lacks or has passed | Fixed in part; their bug files have the attempts. |
| Very short pieces of a purged file in expired packs | [New start packs have none](bugs/purge-misses-short-start-fragment.md#fragments-of-under-16-bytes). |
| A new release with an old mtime in `usage --unused`, after `gc` | [Fixed in part](bugs/usage-lists-new-release.md). |
| A purged file on the origin in two runs of a rolling upgrade | Three causes of that symptom are fixed. None is proven to be the one. |
| Warm reads through a long-lived overlay before Linux 6.5 | [Its mount counts as a use](bugs/usage-misses-overlay.md). |
| A renamed machine without its cache and `/var/tmp` | [It equals a new container](bugs/N602-shared-home-blocks-offline-mount.md#why-the-rest-has-no-fix). |
| Dead space in the `gc` report | `repack` finds the used part of a block by downloading and compressing it. `gc` counts whole blocks. Nothing was built. |

## Failures around switches and mounts

| Bug | State |
|---|---|
| `ENOMEM` for a walk that is stalled beside an added directory | [Every other reply](bugs/Z38-walk-ends-at-added-directory.md#why-the-enomem-stays) detaches mounts or gives a wrong result. `EIO` keeps the mounts on the tested Linux 7.3, but the first version that does is unknown, and a wrong guess from a version number would detach them. `ESTALE` after a search of all mount tables would race with a new mount. No test can stop a thread between the two steps. |
| `ESTALE` under Yama or overlayfs, or for a watch on a user's mount | The daemon cannot tell whether the kernel will repeat the call, and overlayfs never repeats it. Answering instead could join two revisions. Nothing was built. |
| A hung overlay that is unrelated to Zenith stops job starts | The mount table names layers only by the paths of their time, so only [a lookup](bugs/N4761-hung-overlay-blocks-jobs.md) shows that none is live. Nothing was built. |
| Mount commands that share no lock can all fail | A command cannot tell which mount of a stack is its own, because `fusermount3` returns no mount ID. It was not reproduced, and nothing was built. |
| Callers outside the PID namespace postpone a switch | [A marker request](bugs/busy-jobs-postpone-switch.md#other-options) would cost a process for each sample. |
| Over 4,000 threads take all background requests | [A read of one page may be synchronous](bugs/many_users_block_cached_reads.md), so it cannot be refused. |
| Jobs stop after a lost tag move that follows a withdrawal | [Fixed in part](bugs/lost-move-after-withdrawal-stops-jobs.md). |
| Pods with `hostUsers: false` | The daemon does not offer `FUSE_ALLOW_IDMAP`. Nothing was built. The test makes the ID-mapped mount itself; no such pod was run. |
| `$https_proxy` | [It needs a tunnel](bugs/no-proxy-ignores-networks.md), which workers do not have. |

## Failures at sites and servers

| Bug | State |
|---|---|
| A proxy at its task limit resolves no name | Each lookup takes a new thread, since it cannot be cancelled. A thread reserved in every process was not built. |
| Misses on a slow WAN take all connections of a proxy | [Ending them would fail their reads](bugs/long-polls-block-all-reads.md#still-open). |
| A wait for a push beyond a proxy's latest 32 | A site report has no more. The command now names that cause. |
| No takeover behind a sibling or a mirror | Ignoring siblings [caused endless takeovers](bugs/chained-replicas-cause-endless-takeovers.md). [The case of the mirror](bugs/restarted-replicas-never-lose-origin.md#open) was not attempted. |

## Open bugs without a test

Expected failures are strict, so a test that passes now and then would fail CI.

| Bug | Why it has no test |
|---|---|
| The daemon is killed under several large jobs | The kills depend on timing, and a run needs 800,000 files. |
| `ENOMEM` around a switch | No test can stop a thread between the two steps. It showed once in 20 switches. |
| `ESTALE` or `ENOENT` around a switch | No deterministic trigger is known. |
| Simultaneous mount commands | It is a race that was never reproduced. |
| The slow vote after a replica's crash | Only a repository of full size shows the delay. |
| A replica's `gc` during a long import | The import must last over an hour. The other trigger, a mirror as the only upstream, has a test. |
| A switch that outside callers postpone | The queue must not be empty once in 2 s, which depends on scheduling. |
| Over 4,000 waiting threads | It was found in the code, and a test with that many threads would not be short. |
| Writes that a slow cache disk cannot take | None was written. The loss of the queue in a crash has a test. |
| The other rows that the known issues mark with † | They were not reproduced. |
| The other delays and excess transfers at sites and servers | None was written. Most show only in times or at full size. |

## Regressions that were kept

- Behind nginx, a read [fails only after minutes](bugs/nginx-lock-fails-reads.md#cost) if its replica answers probes but sends no body.
- A warm `ls -lR` on format 2 takes five to six times as long, because no answer depends on the caller's name any more.
- An ordinary user's `zenith exec` is refused if a live subdirectory of the covered mount is bound in a directory that users can write.
- A restarted mirror serves no manifest until it reaches the origin or a quorum.
- `expire --keep-last` refuses more often: after `gc` has expired revisions since a kept, tagged release, and after a publish of the parent that changed only a part of an entry.
- An image with a 32-digit hexadecimal part in a URL, as Java's download links have, needs `--keep-setting`.
- A takeover under review keeps the shorter of two manifest lifetimes, even a forged one.
- The first removal after an origin's start reads every catalog of a large tree. So does the first move of a symlink such as `latest`, and each later move searches the tree: 1.1 s instead of 0.06 at 1.2 million entries.
- A few readers of small files behind 5 to 10 Mbit/s are [10 to 25% slower](bugs/fast-link-counts-as-slow.md).

## Seen, and left alone

- A crash of the daemon loses its queued cache writes, while the kernel keeps those pages. A reload writes them first.
- A tag that no job has used does not resolve offline without a prefetch. The only fix found makes every worker fetch the revision index at every publish.
- An older revision that no job has used since a purge can fail offline. Every worker would have to fetch the rewritten roots of all its logged revisions at each purge. Not tried.
- A crash in an outage loses a root catalog that the cache could not store. Shared memory would have to hold every catalog since the disk failed.
- By the code, a redacted catalog is found again after a reload in an outage only if the revision index of the adopted manifest is cached.
- Eight jobs of 100,000 traced files get the daemon killed under 256 MiB. [Two attempts](mount-bounds.md#several-large-jobs-under-256-mib) did not end that.
- While a release inherits its traces, `profile show` calls its predecessor's `EXACT`, `export` stores the provisional entries, and a proxy of 0.5.0 can report the predecessor's push as complete.
- `zenith reload` and `zenith exec` wait for a frozen cache disk, and so does an unmount if the proxy fails too.
- A `STARTD.STARTER` in a `LOCAL_CONFIG_DIR` that a local file adds replaces the package's starter.
- A running mount of 0.5.0 can move the first mount of its cache forward when that is mounted again.
- `zenith run` prints no warning on a mount that can adopt nothing. Its status and probe show it.
- A publish that a guard refuses after the upload leaves its content on the servers until `gc`.
- A reload ignores `allow-other` in the configuration file.
- A transaction whose base revision a takeover has dropped is told to rebase, and is then refused.
