# The replication protocol

**Problem.** A confirmed publish must survive the loss of the origin's disk, and a revision number must never name two
trees: clients compare numbers, and jobs pin them. Any node may come back with an old disk, which it cannot detect.
Replicas are configured with nothing but the origin's URL. A publish must still commit while the replicas are down.

## Keeping numbers unique

| Option | Outcome |
|---|---|
| Continue after the highest revision that a quorum holds | Reuses the number of an unconfirmed revision on an unreachable replica. The model finds it (`kNoReservation`). |
| Reserve each number at a quorum before signing | No gaps, but one more WAN round trip per publish, and no commit at all without a quorum. Not built. |
| The epoch in the high bits of the number | Simple, but every restart gives a huge, unreadable number. Not built. |
| **Reserve 1,000 numbers ahead, and close the epoch on a graceful stop** | No extra round trip. Only a crash leaves a gap. |
| Also keep the last issued number in tmpfs, to prove after a process crash that the disk is not old | Would remove the gap after `kill -9`, but puts state outside the directory for a cosmetic gain. Not built. |

My first record had an epoch number and a limit, and closing lowered the limit. Two starts that each reach only a
minority break that: the record with the higher number can have the lower limit, and overwrites an established one when
it arrives late. So the limit itself became the epoch's order, closing became an annotation, and each record names the
highest limit that it may replace. That last field is a compare-and-swap: without it two live origins issue the same
number (`kAcceptAnyHigherLimit`). A closed record counts only if it has the highest limit (`kAnyClosedEpoch`).

## Who may vote

Counting any replica that answers loses a publish when A and the origin restart empty and reach lagging C
(`kRestartedReplicasVote`). Letting a replica vote once it has caught up from its siblings has a subtler flaw: A
acknowledges revision 11, restarts empty, catches up from B and C at 10, and then B's acknowledgement completes a quorum
that only B holds. A second round of checks per publish would fix that, at one more round trip. Instead **only the origin
admits voters**, per process. Catching up from siblings lets a replica serve, not vote. The price: after a restart of
every node, the origin waits for all replicas. `--force-recovery` is the way out.

## Confirming an old revision

A retried publish from an earlier epoch looks confirmable as soon as replicas serve it. It is not: an unseen revision
with a higher number, from another line of history, can win the next recovery (`kConfirmAnyHead`; Raft has the same
case). Committing an empty revision at every start would fix it, but changes the revision on each crash. The origin does
so only when someone waits for such a revision and the head is older than the latest epoch, or when a replica shows an
orphaned revision.

## Checking it

The first model was in Promela, and restated the rules. With three replicas and two starts it had 3.4 million states
and took 30 s in spin; three starts, which the hardest cases need, were not attempted. The C++ explorer that replaced it
calls the servers' own rule functions, sorts the interchangeable replicas, and moves a replica's own steps to the moment
at which it is observed. Three replicas, three starts and two lost disks take 10.7 million states and 43 s with two
reserved numbers per epoch, and 3.8 million and 12 s with one; the test suite runs the latter. Neither model found a
flaw in the final rules. The flaws above were found on paper, and all eleven weakened variants fail.

## What the model does not see

- A status that is replayed or has a flipped digit could confirm a publish or shrink a limit. Each status now has a
  checksum over the request's nonce, and so has a manifest response that counts as catching up. At first that response only
  echoed the nonce in a header, and the history checker got an old body past it.
- One replica listed under two URLs would be its own quorum, so quorums count instance ids.
- A replica that holds a lost, unconfirmed key change would refuse every later manifest as having an older key list. It
  accepts a higher revision whose signer is valid in both lists.
- The history checker deleted one object of a revision that was not yet replicated, and the origin was stuck for good:
  it kept committing on top of a revision that no replica could fetch. Losing one object was worse than losing the disk.
  Continuing from the replicas' manifest within the same epoch would have been less code, but the rules assume that an
  epoch has one line of history. So the origin ends its epoch and recovers, which the model covers as an old disk.
- If a recovering origin served no manifest at all, replicas started one at a time, each awaited, would never become
  ready. It serves its manifest when nothing suggests that its directory is a copy. Votes never depend on that guess.
