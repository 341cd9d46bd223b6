# Checking the promises of 0.5.0: servers and publishing

A model that had written none of the product listed what the requirements and the manual promise about servers and publishing, and checked that against
recorded histories. It also wrote the two fixes below. [The check of workers](fourth-promise-check-workers.md) is a separate one.

## Promises

A history is a run of `tests/history`. "New" marks what no history had before this check.

| Subject | Promise | History | Directed tests |
|---|---|---|---|
| Publishing | A revision has all of a change or none, and a refused change never appears. | Every revision is decoded. New: each differs from its parent only by its own command. | `test_publish.py`, `test_publish_conflicts.py` |
| Publish ids | An id applies once, also across a takeover. | New: no index has an id twice, and commands are repeated with their ids. | `test_publish_ids.py`, `test_standby.py` |
| Confirmation | After exit code 0, no later revision lacks the change. A number names one tree. | Every area against the confirmed commands. New: every revision descends from each lower confirmed one. | `test_replication.py`, the simulation and the model |
| Forged replies | They confirm nothing. | Corrupt and replayed replies only | `test_replica_signatures.py`, `test_origin_signatures.py` |
| Replicas | A served manifest is complete, and is not stale after a restart. | Every served manifest. New: releases of over 2 MiB, which replicas copy during the upload. | `test_catch_up.py`, `test_upload_copies.py`, `test_full_replica.py` |
| Recovery | Two of four disks may be old or empty at once. | Old, empty, damaged, full and hung disks | `test_recovery_procedures.py`, `test_lost_objects.py`, `test_replica_list.py` |
| Keys | Nodes follow rotations, and a revocation voids forged revisions. | Rotations of the signing and root keys | `test_keys.py`, `history/test_trust.py` |
| Takeovers | A standby takes over with a majority of voters, and loses nothing confirmed. The former origin becomes a standby. | Six failures of the origin. New: an origin that only the replicas cannot reach, and a round of faults during each takeover. | `test_standby.py`, the simulation |
| `gc` | It keeps what was current or tagged within `--keep`, and the objects of served manifests for `--grace`. | The grace period in every audit. New: the retained revisions of every index, and a standby's sweeps. | `history/test_retention.py`, `test_gc_clocks.py`, `test_maintenance.py` |
| Tags | A tag moves only by a command, and expires only after its lifetime. | New | `test_tag_moves.py`, `test_tag_lifetimes.py` |
| Compaction | It changes no file, and leaves at most 1.5 times the content. | New, except for the size | `test_compaction.py` |
| Deltas | They hold the published bytes, and outlive their predecessors. | Most publishes. New: predecessors that are expired, compacted and purged. | `test_deltas.py` |
| Purges | A server that reports one has no copy, and no other file changes. | Searches of the disks. New: leaks in compacted packs, and the standby after each purge. | `test_purge*.py` |
| `expire` | It keeps the newest entries and those that a symlink needs. | New, by name and count only | `test_expire.py` |
| `import-cvmfs` | An import equals its source, and appears at once. | New, with checkpoints and without `--tags` | `test_import_cvmfs.py` |
| Format 2 | It keeps hard links and attributes. `upgrade-format` changes no file. | New: the upgrade under faults. No history compares links or attributes. | `test_format_upgrade.py`, `test_entry_metadata.py` |
| Upgrades | Stored data opens, and mixed versions keep the promises. | `--upgrade-from` | `test_stored_deployment.py` |

The new checks decode the revision index of every manifest that any server has stored, after the run. An index names its parent, so no search for an order
is needed. The time of a commit is bounded by the confirmed commands around it, never by a server's clock.

## Findings in the product

| Finding | Found by |
|---|---|
| [`import-cvmfs` exited with 0 for an unconfirmed or lost import](bugs/unconfirmed-import-exits-with-0.md) | Reading the command, after the checker could not parse its several results |
| [A proxy's copies kept its sibling overloaded](bugs/sibling-copies-overload-the-sibling.md) | Runs of takeovers that failed or timed out |
| [Switches of one mount take up to 12 s](#slow-switches). Not fixed. | Runs of 16 and 18 takeovers |

### Load was not the cause

Earlier, a run of 18 takeovers had timed out at a load of 170, and two rolling upgrades had failed on the relays' delay at 120. Their logs are gone.

The first wrong guess here was the same: a thread of the relays without CPU time. But a thread that only slept was late by about a second, while requests waited for 45 s.
Logging the link of each late request showed the cycle of copies at once.

| Run | Before the fix | After it |
|---|---|---|
| 18 takeovers, seed 45104 | Longest delay in a relay 44.9 s | 0.87 s, and 0.75 s in a second run |
| 16 takeovers with faults and releases, seed 45105 | 46.8 s; timed out, with 100 reports of freshness | 0.75 s |
| The takeover test of CI | 1 of 14 runs timed out, with 48.7 s | 20 of 20 passed |

The loads were 110 to 450 on 32 cores, on both sides. Whether the two upgrades had that cause is not known: one run of CI's upgrade from 0.4.0 without the fix, at
a load of 260, had a longest delay of 0.64 s.

### Slow switches

All three long runs of takeovers after that fix reported late revisions on the same mount, the one whose cache and proxy have 8 MB. It began after 4 to 9 minutes and
dozens of purges. The mount had adopted the revisions in time, which is what the promise covers, but single switches of its live tree took up to 12 s. No run with at most eight takeovers
reported that.

Load was again the first guess, but it happened at a load of 115 too. Timing the phases put the time into `WalkGuard::BeginSwitch`, which waits for threads whose path walk
was restarted. Meanwhile the mount asked every replica, about every 3 s, for packs that none had.

The rest is inferred. A thread finishes its restarted `open`, and then waits for a page whose pack has been purged. `WalkMonitor` takes an uninterruptible sleep in any system call that it
does not list for a walk, and `read` is not listed. Listing it would end the wait, but a mistake there lets a walk span two revisions, so that was not done without a directed test.
Why those reads take seconds is not known either.

## Findings in the checker

| Finding | Change |
|---|---|
| A standby that never purged passed a run, because only every fifth search reached it, and the last search came after its removal. | It is searched after each purge that has asked it. |
| By reading: a search could reach the removed standby, and report files that no purge had asked it to remove. | The same change |
| The new checks reported an import's checkpoints, the old revision in a standby's `gc`, and the tag moves at an origin of 0.4.0, which records no operations. | These were the checks' own errors. Seeds 45101 and 45102 had the first two, and do not count below. |
| Seed 45201 reported that a takeover had dropped the confirmed revision 6. Only an `upgrade-format` with nothing to change had named it, without `confirmed` in its result; the publish that made it exited with 3. | Such a result no longer counts as a confirmation in the new checks. The manual now says so. No second model has reviewed this change. |
| Seed 45201, repeated at 09d37129: the driver disconnected the old replica URLs about 0.1 s after the mounts had the new list. One proxy had not fetched it yet, so it refused the new URLs, and its mount stayed behind until the run timed out. | The driver also waits for the proxies' logs to name the new URLs, so the test no longer covers a proxy that lags. This change is not reviewed either. |

## Planted violations

`history/test_check_releases.py` plants 17 violations in a record, beside those of `history/test_checker.py`. These changed programs ran real histories:

| Change to the program | Reported as |
|---|---|
| `gc` counts 7 s too many | retention: recent revisions have expired |
| A tag expires 7 s early | retention: a tag was removed before the end of its lifetime |
| `expire` keeps one entry too few | atomic publish |
| A standby reports purges without deleting anything | purge, only after the change above |
| The origin confirms without its replicas | durable publish: a takeover dropped 14 confirmed revisions |
| The origin forgets publish ids | atomic publish: three revisions have one id. That needs a repeated commit: a run without `--takeover-faults` passed. |

## Runs

All ran once, on a shared machine of 32 cores. Changes are confirmed commands.

| Commit | Seed | Run | Load | Faults | Changes | Compactions | Purged files | Live reads | Jobs | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| 92560db4 | 45103 | All faults, releases | 150 to 180 | 107 | 182 | 8 | 21 | 252,273 | 187 | 0 |
| 3447b2e3 | 45105 | 16 takeovers with faults, releases | 160 to 250 | 99 | 588 | 15 | 62 | 1,019,161 | 588 | 7 of freshness |
| 3447b2e3 | 45107 | Upgrade from 0.4.0, then faults and releases | 180 to 270 | 62 | 277 | 2 | 10 | 224,364 | 198 | 0, with the corrected check |
| 3447b2e3 | 45104 | 18 takeovers | 190 to 450 | 28 | 439 | 0 | 59 | 520,036 | 508 | 18 of freshness |
| 654c3bd0, with timed switches | 45104 | 18 takeovers | 110 to 170 | 28 | 365 | 0 | 55 | 1,492,157 | 557 | 18 of freshness |
| **c57c45a2** | 45201 | 8 takeovers with faults, releases | 210 to 590 | 48 | 357 | 10 | 39 | 644,581 | 302 | 0, with the corrected check |
| **c57c45a2** | 45202 | All faults, releases | 210 to 590 | 158 | 285 | 7 | 29 | 389,557 | 215 | 0 |
| **c57c45a2** | 45203 | Upgrade from 0.4.0, then faults and releases | 210 to 590 | 63 | 255 | 3 | 17 | 288,141 | 195 | 0 |
| 09d37129 | 45201 | 8 takeovers with faults, releases | 40 to 210 | 45 | 362 | 8 | 44 | 3,957,873 | 623 | 71 of freshness and a timeout, after the early disconnection above |

The rows of 3447b2e3 ran that commit's change on top of an earlier main, and their reports are the [slow switches](#slow-switches). The bold rows are the repetition after the last
features. 360 of their changes were publishes of the two areas. No run read a wrong byte, lost a confirmed change or kept a purged file.

### Stored data

Each of 0.1.0, 0.2.0, 0.3.0 and 0.4.0 created a repository with three confirming replicas, a proxy and a mount, and published two releases of 2,199 files and 59 MiB, with a
tag, a copy and a `gc`. The steps of CHANGELOG.md then upgraded it in place, with a publish after each, while a pinned job hashed its tree without pause. `upgrade-format`, a delta,
a takeover, a purge, `repack` and `gc` followed. In all four, `zenith check` passed on every server, and the reloaded mount, a new one and one on the old tag equalled the sources.
That ran at 50647acb and again at c57c45a2. No step was missing. The step for replicas now names `/health/voter`.

## Not covered

- Power loss. A killed process keeps its unsynced writes, and no run of this version had separate machines.
- Two standbys, and a takeover that needs the operator. Both servers share their links to the replicas, so no history cuts only one of them off in that direction.
- Mounts do not read the nightly releases. Their content is compared on the servers' disks.
- That a tag or revision expires at all is counted, but has no bound.
- `expire`, `rm --force`, `upgrade-format` and `publish --if-changed` exit with 0 if they find nothing to change, even in an unconfirmed revision. The last does so
  even with the publish id of a command that exited with 3, by its code.
- Transactions, images and archives are in no history.
