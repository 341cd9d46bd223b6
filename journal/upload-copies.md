# Copying uploads before the commit

**Problem.** Replicas began to copy only after a commit, and sync one manifest at a time. Behind a release of 510 MB at 100 Mbit/s, another team's one-file
publish and a rollback both exited with code 3 after about 35 s. At 1 Gbit/s that would follow every build of more than 4 GB.

| Option | Outcome |
|---|---|
| Let a replica sync a later manifest first | Each revision reaches all earlier ones, so it needs their objects too. Not built. |
| Extend the confirmation timeout by the backlog | The rollback would still wait. Not built. |
| Replicas poll a list of uploads | Anybody could read the hashes of a refused publish, and with them its packs. Not built. |
| The origin pushes the bytes | A second transfer path, without the fetcher's verification and stall detection. Not built. |
| **The origin sends signed lists of hashes, replicas fetch them, and the commit waits for a quorum** | The publisher already repeats a pending commit, so released publishers work. |

The copies are outside the replication protocol. A confirmation still needs the sync, which fetches whatever is missing, so a lost, replayed or forged
answer costs only time. For that reason the commit stops waiting as soon as a quorum cannot copy: an outage then looks as before.

A replica fetches only from an upstream that is the origin. A sibling would take requests for unknown objects as a sign of loss, and check its directory.
It keeps the origin's reserve of free space, since an upload that is never committed must not stop its confirmations.

## Measurements

One team published 60,000 files (306 MB stored) while another published one file twice a second. Each of three replicas reached the origin through a relay
of 100 Mbit/s without delay. The versions alternated on a shared machine with a load of 35 to 70, so only the link-bound figures are reliable.

| | Before, three runs | After, three runs |
|---|---|---|
| Slowest one-file publish, s | 24.9, 24.2, 24.2 | 0.76, 0.45, 0.33 |
| The release until its confirmation, s; the link needs 24.5 | 30.9, 38.9, 32.9 | 34.6, 28.3, 27.7 |

The copy's 8 parallel requests, its batches of 256 MiB and the threshold of 2 MiB come from arithmetic, not from a comparison. No link with a long round trip
was measured.

## What remains

- A replica's daily `gc` deletes the copies of an import that has run for more than its grace period. They are fetched again after the commit.
- After the origin's restart, a session names only the objects that its publisher queries or uploads again.
- Both servers decoded the new catalogs of a large revision while later ones waited, until [that moved before the commit](origin-at-scale.md).
