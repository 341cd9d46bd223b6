# Checking the promises from recorded histories

## Problem

The promises concern what happens between processes, under faults, in windows of microseconds. A test written by the
author of a mechanism shares that author's assumptions. So another model wrote `tests/history/` without reading `src/`: from the
requirements, the docs, `--help` and observed behaviour. It has its own reader of the stored format, written from
docs/format.md, which decoded real repositories on its first run. The page had seven inexact spots (equal revisions,
the end of the key chain, the path of a revision's tree, two extent selectors and others), which were reported.

## Method, and the options not taken

| Question | Choice | Rejected, and why |
|---|---|---|
| What should a read return? | Content is a pure function of (area, version). Auditors decode each revision from the servers' directories, and the decoded tree must itself equal the function's. | Trusting the revision that `publish` prints: a command with an unknown outcome prints none, and the origin commits empty revisions by itself. |
| How is a live mount checked? | Each probe lies between two reads of `.zenith/revision`. In start order, each gets the lowest revision that explains it and is not below that of any finished read. If this greedy assignment fails, all do. | Only requiring a match inside the bracket misses "new, then old" during one switch. A general linearizability search is exponential, and needless for a register that only ascends. |
| How large is a history? | A repeat of a result within one revision is counted and not logged. | Logging all 31 million probes of a long run. |
| Does a replica hold everything? | Walk its directory after each manifest. | Asking over HTTP: a replica fetches a missing object on demand, which hides the violation. |
| Network faults | One HTTP relay per directed link, with filters. A partition holds messages, then delivers them late or resets the connection. | Packet filters cannot corrupt a body past the TCP checksum, or replay a manifest. Real packet loss is left to the run on separate machines. |
| Clock steps | A preloaded library of 50 lines, with the offset in a mapped file. | Setting the machine's clock hits every node at once. libfaketime was not tried. |
| Full disks | A tmpfs per node, shrunk by a remount. | A filler file costs its size in memory. |
| I/O errors in a mapping | Copy the mapping with `write`, which returns `EFAULT`. | Touching it from Python, which dies of `SIGBUS`. |
| Schedule | Rounds of two to four faults, dealt from shuffles of all (role, kind) pairs. | Independent draws leave pairs untested in a one-minute run, and choosing "a node that is free now" makes the sequence depend on timing. |

The seed fixes the faults but not the thread interleaving, so most findings got a deterministic test of their own.

## Violations found

| Finding | Found by | Cause | Test |
|---|---|---|---|
| Two mounts adopted a revision more than 6 s after a replica served it (lifetime 5 s, sync interval 1 s). | Long run, seed 102 | A replica announced a revision and went silent. The proxy answers every waiter when any replica delivers, so the client credited the silent one and paid 3 s for each catalog in turn. It is now demoted. | `test_bound_holds_with_the_preferred_replica_frozen[objects stall]` |
| Behind a plain cache, a mount polled exactly once per lifetime, with no time left for the fetch and the switch. | Log of the freshness test, which passed | It now polls within 0.75 of the lifetime, and limits the age of the cached copy. | `test_bound_holds_behind_a_caching_proxy` |
| No publish was ever confirmed again. | Short run under ASan, seed 1 | A disk fault hit the only copy of an object of an unconfirmed revision. Replicas could not sync, and the origin kept building on that revision. Losing the whole disk was survivable, but losing one file was not. | `test_origin_continues_after_losing_the_only_copy_of_an_unconfirmed_object` |
| Repeating an unconfirmed `key rotate` with its publish id, as its message advised, reported that nothing had changed. | The same run | The command checked its arguments against the key list that it had already changed. | `test_unconfirmed_key_rotation_is_confirmed_by_repeating_it` |
| A replica that restarted on an old disk served revision 3039 after 5060 had been confirmed. | Long run, seed 103 | It took a replayed manifest for the origin's current one: the nonce check did not cover the body. | `test_restored_replica_does_not_take_a_replayed_manifest_for_the_current_one` |
| After abandoning broken revisions, the origin committed the publisher's retry on an object that it knew to be corrupt. | Long run, seed 104 | The file still existed, so it counted as present. It now counts as absent. | `test_repeated_publish_does_not_reuse_the_corrupt_object_of_an_abandoned_revision` |
| `gc` expired a revision 3 s after it was current, with `--keep 10s`. | Long run, seed 106 | The origin's clock had been set back when its successor was committed. Retention now uses the running maximum of the publish times. | `test_gc_keeps_revisions_that_were_replaced_while_the_clock_was_set_back` |
| `gc` still expired a revision seconds after it was current, if it had been current for longer than `--keep`. | A test written for the previous finding | The running maximum only dated the successor to the revision's own publish time. A time that does not ascend now expires nothing. | `test_gc_keeps_a_long_lived_revision_whose_successor_is_backdated` |
| The origin lacked objects of two manifests that it had served 0.7 s and 5 s earlier, with `--grace 10s`. | Seed 200 | Both times a `gc` overlapped a clock step of +30 s, which cancelled the grace period. That now runs on the monotonic clock. The checker is unchanged. | `test_clock_step_does_not_shorten_the_grace_period` |
| An origin that restarted took a revision forged with a stolen signing key from its replicas, and `key rotate` then signed that tree with the new key. | A test of the documented procedure, with three replicas | Recovery trusts every manifest of a listed key. Not fixed: the thief could sign epochs too. The procedure now says to rotate before any restart. | None |
| A manual mount moved forward while no `zenith switch` ran. | Long run, seed 206 | Its worker was killed just after it had answered a switch, and the successor replayed the request. Control requests are no longer replayed; the command sends them again. | `test_successor_of_a_killed_worker_does_not_repeat_an_answered_switch`, in which a real-time command preempts the worker. Without that priority it missed the window. |
| A mount took 6.2 s to adopt a revision while one replica stalled, against a bound of 6 s. | Long run, seed 307 | It saw the manifest after 2.5 s, and then waited over 3 s for the root catalog from the stalling replica. Since 36e2584, that wait scales with the lifetime; see [failover.md](failover.md). | `test_bound_holds_if_only_a_demoted_replica_delivers` |
| An offline mount that started right after `umount` answered `EIO` for `/`. | The first black-box test of preloading, on c4f8239 | The preload process kept the previous mount alive for up to 1.8 s, where it used to exit in 0.03 s. The new mount waited 1 s for the cache lock, and then took an empty directory. Since a5aa430, it reads the other directories too. | `test_cache_stays_readable_offline_across_overlapping_mount_processes`, which pauses the preload process |
| Both processes of a mount leaked 50 bytes and exited with 1 under ASan. | Short run under ASan | The mount point string that libfuse keeps in `fuse_session_mount`; now exempt from the leak check. | `test_faults.py` with ASan |
| TSan reported races on `absl::Status`. | Short run under TSan | Not a race: Debian's Abseil is not instrumented, so its reference count is invisible. Now suppressed. | `test_faults.py` with TSan |

No run has shown a wrong byte, a mixed or backward revision, a lost confirmed publish or a premature manifest.

## Where the checker was wrong

- It reported five lost publishes in 528 faults. In each, a newer version appeared in a revision below the one that its
  command reported: the first commit was unconfirmed and lost with the origin's disk, and the retry was confirmed. The
  check now accepts a write in revisions before its confirmed one. An older version after a confirmation is still a violation.
  Another model reviewed this change to the check.
- It required a mount with a damaged cache to start while all of its sources sent corrupt replies. The driver now
  retries that start. A mount with an intact cache must still start at the first attempt.
- It treated one `ESTALE` as an unexpected error. A file had replaced a directory between `opendir` and `readdir`, which
  docs/workers.md describes. That result now counts as a straddling walk, only for the listing of a path that changes its
  type and only if the revision changed during the probe.
- The first freshness tests removed the whole query to disable long polling, and with it the nonce that protects a
  replica from replayed replies. They now set `wait=0`.
- With a load average above 100, the auditors stalled for 6.5 s and never saw a revision that `gc` then expired (the clock
  finding above). That gave 16 reports of a revision "which no server stored". The driver now records the origin's
  revisions before each `gc`; the checks are unchanged.
- A relative `ZENITH_BINARY` broke in the readers' working directory, and their threads died silently. An exception in a
  recorder now fails the history.
- In the first run on separate machines, the start script took a dying process for a live one and left half of the mounts
  down after a power loss. The checker reported that they ran no job.
- Seed 501 gave 25 reports, all for reads of revision 1002, "which no server stored". A disk fault had destroyed the only copy
  of one of its packs before the auditor decoded it, and a replay fault delivered its signed manifest to a mount. The origin
  then abandoned it, unconfirmed. With that revision's versions taken from the publishers' records, the history has no
  violation. [Copies of the objects](#audits-that-run-late) now prevent this.
- Seeds 15107 and 15108 gave 1 and 15,050 reports, because their audits took up to 37 s. The next section has the cause.

## Audits that run late

An audit read the directory some time after the manifest was served. In seeds 15107 and 15108 that was 11 to 37 s later, with a grace period of
10 s and a retention of 10 s. `gc` expired 28 revisions before anybody had decoded them, and six audits each lacked one object. The auditors are
threads of the driver, and wait for its interpreter lock after every system call; we did not establish that this was the cause of the delay.

The disks were gone, but the records settle three of the six. An audit first walks all objects, and then decodes the revisions, which adds
one more missing object if it fails. The three replicas' audits of revision 54 recorded no revision, so their decoding failed. Each
list has one entry, so their walks had found every object. The object was there after the manifest was served, and was removed later.
The origin's three audits cannot be decided in that way, so we reproduced the reports instead.

| Option | Verdict |
|---|---|
| Excuse an audit that outlasts the grace period | It would hide real violations exactly on a loaded machine. |
| Make `gc` wait for the auditors, or lengthen the grace period | It changes the workload, and replicas collect by themselves. |
| Audit in separate processes | Faster, but still a race. |
| Keep hard links to the objects | A link changes the ctime, which the servers read. |
| **Record each installation and removal inside the server** | Chosen. A preloaded library logs the time and keeps a copy. An object counts as missing if it arrived after the reply, or was removed within the grace period. Revisions are decoded from the copies of all manifests, which also closes the gap of seed 501. |

A late audit was wrong in both directions. All runs are of 993cbf0, once each, at a load of 35 to 85:

| Run | Old checker | New checker |
|---|---|---|
| Seeds 15107 and 15108, with 115 and 117 faults | 1 and 15,050 reports, at eb7cbf4 | 0 and 0 |
| Seed 15108, 45 faults, every 30th audit delayed by 20 s | 3 reports of one absent object | 0 |
| A replica that was changed to fetch its packs 0.3 s after it serves the manifest; each audit after the fifth delayed by 2 s | **0 reports** | 6 reports |

Both seeds were also clean at d08c863, with 238 faults. The first such mutation changed only the origin by mistake, and neither checker reported it. `test_store_journal.py` keeps both directions as tests.

A model that had not written the change found the audits as strict as before, with one exception: a manifest was copied before its rename, and so
counted as stored even if the rename never happened. It is now copied afterwards.

## Review of those changes

A second model, which had written neither the product nor the changes and did not read `src/`, reviewed three of them.

| Change | Verdict |
|---|---|
| `ESTALE` as a straddling walk | The reason holds, but the code was wider than it: any straddling listing of either changing directory could return `ESTALE`, also one that is only ever removed. The checker now requires that a file or link replaced the directory within the probe's revisions. |
| The retried start of a mount | Also wider than its reason: any exit code 1 after a loss of the cache was retried, even with healthy sources, which would hide a mount that trips over its damaged cache once. A retry now needs a fault on every proxy of the mount, or on every replica, in that round. A link fault on one proxy counts for all: the first version of this rule overlooked that a site's proxies share their WAN relays, and stopped seed 214 when a mount with an empty cache refused corrupt manifests. A separate test has one corrupt proxy beside a healthy one. |
| Recording revisions before `gc` | Sound. It only adds observations, which get the same checks. But the 16 reports had been the only symptom of early expiry, since `EIO` is permitted during faults, so retention now has its own tests. |

A third model, under the same conditions, reviewed the changes to fault tests after 4829f02.

| Change | Verdict |
|---|---|
| `collect_garbage` in `test_retention.py` runs `gc` on the origin's clock | As strict. `gc` now takes the earliest clock, so a correct clock of the command would prevent any expiry: two of the six old cases fail for that reason. With one clock for both, the decision again rests on the origin's alone. No assertion changed, and the new cases also pass on 4829f02. Three replicas with one correct clock had no test, and got one. |
| A `lifetime_s` parameter in `assert_freshness_bound` | The existing tests keep their bound. The new one has a tighter bound, and fails on 4829f02. |

## Preloading

The workload has no profile and no file of 1 MiB, so `zenith_mount_preloaded_bytes_total` was 0 in all 55 samples of a short run.
Adding a profile would have changed the workload of seed 307, which had to be repeated. So `test_preloading.py` checks it separately,
and the runs marked "with a profile" below used a copy of the model in which each area has a profile of its changing files.
Of 492 unmounts at random moments just after a job, a worker kill or a reload, none failed, and the slowest took 0.12 s.

## Slow machines

Three limits were wall-clock times, so a starved machine could exceed them without a bug: the freshness bounds (6 and 7 s),
the grace period within which an audit had to finish (10 s, no longer), and a mount's `--timeout 3s` in two tests. None did in these
runs, one each, pinned to two cores. The audit has the least margin that was measured.

| Beside the tests | Short fault run | Longest audit |
|---|---|---|
| Nothing | 70 s | 2.4 s |
| 4 busy loops | 82 s | 4.1 s |
| 8 busy loops and a second pytest worker | 196 s | 8.6 s |

## Relays under load

At ea2043d a loaded machine gave 47 freshness violations that were the harness's. Each relay accepted on one thread, which waited in
`Thread.start` for the interpreter lock that it shared with the auditors. A mount that had lost its connections then never got a new one in
time, and no `Fault` recorded that outage.

The relays now run in their own process, accept without waiting, and drop a `GET` whose caller has closed unless a fault applies to it. Each
request's delay is measured from the kernel's receive time, and one above 2.5 s fails the run as a harness error. The separate process alone
still reached 2.7 s at a load of 75. With a higher priority, the longest delay was 0.8 to 2.1 s at loads of 30 to 100. It comes from the
hundreds of connections that proxies open at once, at about 1 ms each. Binding the process to one core made that slower.

At 92560db4 both sanitizer runs exceeded that limit on an otherwise idle machine, with 3.5 and 3.8 s. Those runs were not reproduced, but the relay process proved
to be saturated: it averaged 0.7 cores, stayed above one for seconds at a time, and had up to 1,272 threads. One interpreter relayed 700 requests a second, so a slower
host turns each burst into a queue. The relays now run in four processes, with one bandwidth for a slow link through a shared lock. A switch interval of 1 s instead of 5 ms
cut the longest delay of a burst of 800 connections from 0.5 to 1.1 s to 0.4 to 0.6 s, in three runs each. With both, the all-faults run had a longest delay of 0.4 s at a load of 100 to 210,
against 1.04 s at 65 to 115; one run each. The limit is unchanged.

At 1a212e5 and a load of 50 to 100, seeds 17301 to 17303 (262 faults, 2.5 million reads) and the upgrade from 0.2.0 with seed 17401 (59
faults, 1.5 million reads) had no violation.

## Runs

| Commit | Run | Faults | Switches | Live reads | Jobs | Straddling walks (in neither revision) | Findings in the product |
|---|---|---|---|---|---|---|---|
| c2f5947 | Seeds 101 to 110, one machine of 6 cores each | 1,562 | 11,494 | 31 million | 3,683 | 4,488 (0), and the `ESTALE` above | Freshness |
| c2f5947 | 14 machines; 6 of 12 mounts after the first minute | 35 | 1,970 | not counted | 449 | not counted | None |
| 2902da7 | Seeds 101 to 108, 32 shared cores at a load of up to 120 | 2,501 | 10,718 | 27 million | 5,297 | 3,258 (3) | Catch-up, the corrupt object, retention |
| f7d028c | Seeds 101 to 112, one machine of 6 cores each | 1,843 | 13,551 | 36 million | 4,237 | 5,817 (1) | None |
| f7d028c | 14 machines, 12 mounts | 27 | 1,765 | 2.8 million | 490 | 338 (1) | None |
| 33d91e8 | Seed 200, 32 shared cores | 183 | 1,339 | 3.5 million | 404 | 596 (0) | The grace period |
| 8c86512 | Seed 200, after that fix | 201 | 1,424 | 3.5 million | 387 | 624 (0) | None |
| ece5aec | Seeds 201 to 212, six at a time on 32 shared cores | 2,234 | 13,566 | 43 million | 5,226 | 5,431 (2) | The repeated switch |
| 6606207 | Seeds 206, 213 and 214, after that fix; the retry rule above stopped 214 after 75 faults | 363 | 2,788 | 6.9 million | 752 | 1,268 (0) | None |
| 6606207 | Seed 214 with the corrected rule; the refused start did not recur | 142 | 1,132 | 3.4 million | 366 | 537 (0) | None |
| 6606207 | Seeds 301 to 312, six at a time on 32 cores, at first beside the whole test suite | 2,070 | 13,690 | 35 million | 4,584 | 5,573 (3) | Freshness, in seed 307 |
| acea05b | Seeds 301 to 312, three at a time on 32 cores at a load of about 28; run by the model that wrote that fix | 2,064 | 13,716 | 40 million | 4,848 | 5,782 (3) | None |
| c4f8239 | Seeds 501 and 502, with a profile | 358 | 2,343 | 7.1 million | 869 | 1,021 (1) | None; the 25 reports above |
| 1d5bfb5 | Seeds 307 and 401 to 411, four at a time on 32 cores at a load of 12 to 89 | 2,601 | 13,586 | 47 million | 6,183 | 5,033 (0) | None |
| 1d5bfb5 | Seeds 501 and 502, with a profile | 315 | 2,249 | 7.8 million | 921 | 918 (0) | None |
| 1d5bfb5 | 14 machines, 12 mounts | 46 | 22,448 | 23 million | 5,756 | 5,436 (0) | None |

On separate machines, a power loss counts once for each mount on the machine. Time from the confirmation to the last mount,
without faults, was 0.26 s at the median in the first two runs, with maxima of 0.29 s (36 publishes) and 0.66 s (34 publishes).

On 1d5bfb5 it was 0.50 s at the median and 0.54 s at most (34 publishes), or 0.95 and 1.02 s from the start of the publish. By the
logs, the last mount adopted a revision after 0.12 s and had switched after 0.41 s. The increase is unexplained. It does not seem to
come from the changes after 4829f02: on one machine with the same delays, the medians from the start of a publish were 0.76 to
0.78 s for that commit and 0.66 to 0.75 s for 1d5bfb5, in three concurrent runs each.

In that third run, the lifetime was 5 s until the origin was replaced and 60 s afterwards, with a sync interval of 10 s. Once, the origin
and all replicas lost power together. The new origin recovered 101 MiB in 11 s, and the publishers' next confirmation came 11 s later.
No read failed in the whole run; a power loss also kills the readers of that machine.

## The last runs of the first release

Both runs checked commit 1d5bfb5, once each, on virtual machines with Linux 7.3.

| | The long run | Separate machines |
|---|---|---|
| Setup | Seeds 307 and 401 to 411, four at a time on 32 shared cores at a median load of 50 | 14 machines of 2 cores in 5 sites, 100 ms per WAN hop; 12 mounts; 17 minutes |
| Faults | 2,601 | 31 power losses, 3 partitions, and the origin's machine destroyed while a replica lost its disk |
| Switches | 13,586 | 22,448 |
| Confirmed changes | 4,669 | 2,004 |
| Live reads; pinned jobs | 47 million; 6,183 | 23 million; 5,756 |
| Freshness checks; their bound | 8,173; 6 s | 65,003; 15 s |
| Walks that straddled a switch; those with a result of neither revision | 5,033; 0 | 5,436; 0 |
| **Violations** | **0** | **0** |

## Not covered

- The runs never kill the supervisor of a mount alone, revoke a stolen key, or put Squid in front of the mounts; other
  tests do.
- The fault runs preload no content. No metric counts preloaded names, so no test proves that it exercised them.
- The relays do not sit between peers, so peers suffer process and disk faults only.
- An old disk is a restored copy, which a server can detect. A rollback of the block device is not simulated.
- Power loss needs separate machines; the local run's SIGKILL keeps unsynced writes.
- If a fault corrupts an uploaded object that nobody reads before its commit, and the fault is over by then, the origin's
  audit would report it. No run has done so.
