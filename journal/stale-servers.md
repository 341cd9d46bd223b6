# Stale and damaged servers

## Problem

Random faults found no violation at 19ae344, but directed schedules found five kinds. In each, a server trusted something
that had been true once: an origin's role, a complete catalog, a present pack, its own options, a signature.

## Catching up

| Option | Result |
|---|---|
| A fenced or recovering origin stops serving | Not enough: a partitioned origin does not know that it is fenced. Kept as a supplement. |
| Always demand the overlap that recovery needs | A restart of one of three replicas would need both others. |
| Demand that ceil(R/2) replicas still hold the origin's epoch | Chosen. That set meets every majority that could have established a successor. |

The replica collects that evidence itself, which works with a released origin. The origin collects it too and then admits the
replica, for replicas that cannot reach each other. The price: a replica that restarts while both siblings are down serves no
manifest although the origin is up. That state cannot be told from a partition with a successor on the other side.

The first version made the first replica of a new repository wait for all others. While no reachable node has an epoch, the
origin's manifest now suffices.

## Damage

Every manifest reaches every retained pack, so a check per commit would cost the whole repository.

| Option | Result |
|---|---|
| Record failed requests only | A pack that nobody has requested stays missing while `cp` is confirmed. |
| Compare the mtimes of the 256 object directories | The server's own writes hide a removal, which is why a restart repaired nothing. Misses writes in place. |
| Walk the subtree of each `cp` | Its cost would follow the subtree, and replicas would still confirm blindly. |
| inotify on the object directories, read before each commit | Chosen. The cost follows the number of foreign changes. |

inotify does not see decay of the medium, so the origin also hashes a pack before it offers it for reuse, at most once a day per
unchanged inode. Catalogs are walked only while some object has a damage mark.

Seconds until confirmation, R = 1, 300 MB in 6,000 files, three alternating runs. The load average was above 100 on 32 cores, and
the noise exceeds any difference, so this shows only that there is no large regression.

| | 19ae344 | Now |
|---|---|---|
| First publish | 1.28, 2.69, 1.17 | 2.88, 1.73, 1.48 |
| The same content at another path | 0.33, 0.69, 0.29 | 0.82, 0.39, 0.55 |
| That again after a restart, which hashes every pack | 0.31, 0.69, 0.32 | 0.89, 0.42, 0.73 |
| `cp` | 0.04, 0.11, 0.05 | 0.11, 0.04, 0.07 |
| One small file | 0.06, 0.14, 0.06 | 0.13, 0.05, 0.10 |

A replica that refused every manifest with a lost pack would also refuse the `rm` that removes it. So the origin declares an object
irreparable once every confirming replica denies having it, and only such an object is tolerated. A plain 404 is not enough: a
faulty gateway sends those too.

Mistakes on the way:

- Damaged garbage, such as an uploaded root catalog that no revision references, raised the damage count for good. A walk now
  classifies the marks.
- The store's own `close` after the rename counted as a foreign change.
- The damage count fell to zero before the repaired file had been renamed.
- Status 500 for an irreparable pack made a sync retry: three tests took 20 to 26 s. With 404, the two that were timed again
  took under 6 s.

## The list of replicas

Refusing a list that differs from `state/epoch` misses an empty disk, and a flag that only overrides the refusal forks as before.
So the replicas' records count too, and a change recovers under the old list first. Proposing the new list in the first record was
rejected on paper: after a crash, a change from three replicas to one of them would find only the new list, while the other two
had never been fenced. Using two epochs would skip 1,000 numbers, so the second record extends the first one's limit by one.
The exhaustive model does not cover this change; `tests/test_replica_list.py` does, by example.

## Forged revisions

| Option | Result |
|---|---|
| Keep each publisher's signature with its revision | Changes the format, and fails if a publisher key is stolen too. |
| A signing key per epoch, in memory only | The thief can establish an epoch while the origin is down. |
| Demand a review after every recovery that adopts a revision | Would block routine rotations after any loss of a disk. |
| Ignore unissued and provably unconfirmed revisions; demand a review only if an intact directory was behind | Chosen. |

Ignoring a minority's revision equals a run in which its answer was lost, which the model covers. The price is that an unconfirmed
publish is now dropped where it could have been recovered. An origin that has lost its directory still cannot recognize a forged
revision within the reserved numbers that half of the replicas hold.

A worker may be the last holder of a lost revision, so a gap in the numbers is closed with an empty revision. It waits 10 s, so
that a crash followed by a publish adds no revision.

## The history checker

Violations in runs of 19ae344 with eight faults of one kind. The fixed servers had none in runs with all three kinds.

| Fault | Violations |
|---|---|
| `stale_origin` | 8 of catch-up |
| `fewer_replicas` | 20 of unique revision, 5 of durable publish, and 556 in the reads that followed |
| `damaged_disk` on a replica, with the stricter check | 19 of complete replica |

The first version of these faults found nothing in the standard run. They now last long enough for a publish, and the stale origin
replaces every upstream. Forged revisions and tag retention have directed tests only.
