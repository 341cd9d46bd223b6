# The standby origin

**Problem.** After the loss of the origin's machine, the manual's procedure copied the repository before it accepted a publish: an estimated nine hours at full size.

## Where the standby lives

| Option | Outcome |
|---|---|
| Run a mirror, and replace it by an origin in the same process | A mirror adopts whatever one upstream offers, such as a forged revision or an unconfirmed key rotation. The takeover would be outside the simulation, and repeat the check of the directory. Not built. |
| **A recovery that stops before its proposal, and starts again** | The takeover is the recovery that the simulation already checks. The standby adds only the decision when to propose, and one rule for what to copy. |

A demotion replaces the whole server inside its process. Sessions, waiting publishers, the publish ids and the trace learner all know revisions that may now be lost,
and a restart is a transition that every test already covers. It costs a moment with a closed port.

## When to take over

- **Heartbeats, and the replica's own polls.** A confirmation needs both directions, so the loss of either counts. The origin sends heartbeats only while it has a quorum. That also
  lets a standby replace an origin that a failed proposal blocks.
- **Voters only.** A recovery also accepts the answers of all replicas. That assumes a current disk at the origin if two replicas are on snapshots, which an operator's restart
  has and a standby lacks. So the standby waits for the operator after most replicas have restarted without an origin.
- **Half of the timeout at the replicas, half at the standby.** Otherwise replicas that return from a partition would report a long silence, and a healthy origin would lose a race.

No safety rule depends on these times.

## What the checks found

| Check | Finding |
|---|---|
| Simulation with forged revisions, seed 472 | A replica whose forged manifest had overwritten a confirmed one still counted as a voter, for an origin on a snapshot. That rule predates the standby. Such a response is no voter's now. |
| Recorded history | A paused origin woke, and committed a revision that the replicas adopted after the takeover, because the new origin had committed nothing yet. It was unconfirmed, but a key rotation would have blocked the new origin. A standby now commits its empty revision at once, instead of after 10 s. |
| Cluster tests with paused servers, 1 of 12 runs | A publisher stayed with the former origin for good. It ranked epochs by their limits, and that origin had raised its own to outbid the standby's proposal just before it yielded. |
| Two reviews by models, with random faults and two standbys | No lost or repeated publish among 1,640 commands. One publish failed because a second takeover hit its only repetition; it now starts over up to four times. |

The simulation covers takeovers with 1 to 5 replicas, snapshots, full disks, key rotations and forged revisions. Each execution without a rotation or forgery ends with a crash, pause or
partition of the origin, after which a publish must be confirmed within 30 simulated seconds.

## The publisher

A paused origin holds a request for 60 s, and one that is cut off from its replicas answers normally. So errors cannot drive the failover. A command with several URLs polls each
status, follows the epoch with the highest first revision, and cancels its requests to the former origin.

[origin-at-scale.md](origin-at-scale.md) has the times.
