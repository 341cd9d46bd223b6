# What the fixes since 0.5.0 cost

**`ls -lR` on format 2 takes five to six times as long as with 0.5.0. The main job's start is unchanged, and a SquashFS export takes half the time.**

## Method

Two series compare the release 92560db4 with a later commit: e75f44a3 in five alternating runs, and 2b6fe5db in three. Each had an otherwise idle
VM with 32 AMD EPYC cores, 128 GiB, Linux 6.18 and ext4, on a shared host. No run was discarded. The later commit's scripts drive both programs,
from checkouts named `start` and `candidate`:

```sh
sudo apt-get install squashfs-tools    # for the export of 0.5.0; 4.5.1 was used
(cd start && scripts/build release zenith)
cd candidate && scripts/install-dependencies build bench && scripts/build release zenith zenith-bench
build/release/zenith-bench generate /var/tmp/tree --files 20000
job=(--pair synthetic --variants 3 --max-programs 1 --cores-per-worker 8 --lan-rtt-ms 2 --scenario seen --files 190000 --keep-history)
for label in start candidate; do sudo bench/run successor "${job[@]}" --repeats 0 --zenith $label=../$label/build/zenith; done
for run in 1 2 3 4 5; do for label in start candidate; do
  sudo bench/run successor "${job[@]}" --repeats 1 --zenith $label=../$label/build/zenith --json $label.jsonl
  sudo journal/experiments/time_operations.sh ../$label/build/zenith /var/tmp/tree
done; done
```

[The script](experiments/time_operations.sh) starts an origin, three replicas and a proxy on loopback, so **its figures omit the cost of added round trips**.
Its tree has 20,000 files, 22,314 entries and 251 MB. It repeats the short commands up to 21 times, and a run's figure is then their median.

## Results

Each cell has the median and the range of the runs, in ms unless stated. Bold medians lie outside the range of 0.5.0 in their series; all others lie within it.

| Operation | 0.5.0, first series | e75f44a3 | 0.5.0, second series | 2b6fe5db |
|---|---|---|---|---|
| A cold worker's seen job of 190,000 files, s | 4.24 (3.76–4.41) | 4.08 (3.78–4.29) | not run | not run |
| Its mount's CPU time, s | 21.8 (20.4–24.8) | 21.2 (19.8–21.9) | | |
| Its mount's peak memory, MB | 331.7 (325.0–340.7) | **340.9** (338.9–343.3) | | |
| First `ls -lR` after a prefetch | 194 (170–248) | **1,063** (1,009–1,247) | 183 (169–186) | **1,141** (1,114–1,239) |
| Warm `ls -lR` | 168 (158–194) | **846** (781–1,049) | 151 (150–171) | **957** (848–1,086) |
| Warm `find` | 32.8 (32.6–36.1) | **32.3** (31.9–45.1) | 36.5 (34.0–39.8) | 34.7 (33.0–39.3) |
| `zenith run` of `true` | 7.3 (5.9–7.5) | 6.6 (6.2–8.2) | 6.2 (5.9–6.9) | **7.4** (6.3–8.1) |
| `zenith exec` of `true` | 34.4 (32.9–36.2) | **36.8** (34.7–42.7) | 32.3 (31.4–36.3) | **37.1** (35.8–39.0) |
| Publish of one file | 34.9 (34.3–42.1) | 35.3 (34.4–38.8) | 38.1 (31.4–44.8) | 36.7 (34.6–39.1) |
| Publish of the tree | 739 (716–822) | **628** (610–774) | 702 (685–795) | 689 (663–710) |
| Purge of a file of 4 KiB beside it | 424 (414–677) | 499 (487–518) | 418 (404–663) | 498 (486–498) |
| SquashFS export | failed | 788 (686–872) | 1,531 (1,507–1,573) | **754** (717–858) |
| `zenith prefetch`, cold proxy | 1,025 (941–1,067) | 1,052 (958–1,182) | 1,014 (960–1,027) | **1,098** (975–1,207) |
| Warm proxy | 921 (905–996) | 965 (859–1,138) | 929 (884–929) | **983** (958–1,125) |
| All in the worker's cache | 516 (494–533) | **540** (520–609) | 502 (497–555) | **558** (532–634) |

- `ls -l` now [sends a request for each entry](bugs/ls-fails-on-fusemount.md).
- `zenith exec` took 2 to 5 ms longer, and `zenith prefetch` 3 to 11%. Both series agree in direction, but the ranges overlap, except for the warm proxy in the second.
- A purge took about 80 ms, or 18%, longer. That is within the range of 0.5.0 only because of one slow run in each series.
- The two series disagree on `zenith run`, and only the first shows a faster publish of the tree.
- The first series lacked `mksquashfs`, which 0.5.0 needs and the later commits do not. The second was run for that reason.

Not measured: storms, a WAN between the publisher and the replicas, transactions, imports, removals, and commands that have nothing to change.

## Later fixes in the clients and commands

These costs follow from the code, and were not timed unless a figure is given.

| Fix | Cost |
|---|---|
| [Attributes of a republished file](bugs/republished-file-lacks-attributes.md) | After any purge, one hash and one cache lookup for each catalog that a mount loads |
| [An HTCondor job's environment](bugs/htcondor-wrapper-loads-job-libraries.md) | One more installed program; as many executions per job as before |
| [New releases in `usage --unused`](bugs/usage-lists-new-release.md) | The list of revisions, and up to two lookups in older trees for each release |
| [A set-ID bit in a rebase](bugs/rebase-drops-set-id-bit.md) | A refusal if another publish has added the bit to a file that the transaction wrote in place |
| [A purged file in an import](bugs/import-republishes-purged-file.md) | After any purge, new files are hashed twice, and chunked ones of over 224 MiB are downloaded twice |
| [Pilots and a withdrawn revision](bugs/outage-blocks-pilot-on-unused-withdrawal.md) | One lookup in cached catalogs at a start that inherits a record |
| [Distant symlinks](link-index.md) | With 915 million entries, a removal takes 0.35 s instead of 0.16 s, and the origin 420 MB more. The first after its start takes 506 CPU seconds. One new request type. |
| [A later `STARTD.STARTER`](bugs/htcondor-startd-starter-bypasses-pinning.md) | One more `condor_config_val` for each job |
| [A `PostCmd`](bugs/N4465-post-command-reads-other-revision.md) | From a submit node without the package, such a parallel job stays idle, and blocks that node's later parallel jobs |
| [Transferred files](bugs/htcondor-transferred-executable-mixes-revisions.md) | One `zenith run` for each transferred `directory/` of a mount, and for each ambiguous copy |
| [Short start fragments](bugs/purge-misses-short-start-fragment.md#fragments-of-under-16-bytes) | A whole chunk in the start pack in place of under 16 bytes |
| [Overlays in `usage`](bugs/usage-misses-overlay.md) | `df` of a release counts as its use |
| [Missed reads in `usage`](bugs/usage-misses-reads.md) | One small file at the end of a mount; 7,000 watches for the largest files instead of 8,000 |

## Signed heartbeats, and the replicas' search for decay

Three alternating runs with three replicas on loopback, on a machine with other load, showed no cost above the noise:

| Operation, ms | Before | After |
|---|---|---|
| Publish of 10,000 files, 80 MB | 420–468 | 435–469 |
| Publish of one file, median of 21 | 56–118 | 42–55 |
| A new tag of that tree, median of 11 | 44–52 | 31–42 |

All packs were recently hashed. A change that names older ones is confirmed [up to 2 s later](bugs/replica-confirms-decayed-pack.md), which was not timed. `profile delete`, and a `purge`
that finds none to report, need a quorum. After a takeover, a change of the signing key [can need a review](bugs/thief-takes-over-without-review.md).

## The fixes of limits and outages

The main job on one worker of eight cores, 2 s after the publish: `bench/run successor --pair synthetic --variants 4 --seed 11 --files 190000 --lan-rtt-ms 2 --publish-delay 2`. The commits alternated on an idle machine.

| | 4ff370ce | eee5e190 |
|---|---|---|
| Seen job, s | 4.4, 3.8, 3.8 | 3.9, 3.8, 3.5 |
| The mount's CPU s | 19.8, 18.0, 18.1 | 19.5, 18.4, 17.0 |
| Unseen job, s | 8.4, 8.4, 8.3 | 8.8, 8.9, 8.5 |
| The mount's CPU s | 27.8, 26.6, 26.8 | 28.3, 28.0, 27.8 |

So the unseen job takes about 5% longer. Which fix causes that was not examined.
