# Power loss after the redesign

A model that had written none of the code ran the last check of the promises. It also wrote the two fixes
below, and no second model has reviewed them.

## Method

Thirteen virtual machines of 2 cores with Linux 7.3 stood in three sites, 100 ms apart: a publisher, an origin,
three replicas, three proxies, and five workers with two mounts each. One mount of each worker used peers, and
the other a cache of 8 MiB. The lifetime was 5 s and the sync interval 1 s. Two publishers wrote continuously,
beside `rollback`, `tag`, `gc --keep 10s` and rotations of the root key. A power loss dropped unsynced writes and
closed no connection. The recorders and the checker of `tests/history/` were unchanged.

The first run drew 40 faults at random. Then, with the servers' disks limited to 300 operations per second, the
origin and all replicas lost power together three times, the last time with every proxy and worker. The second
run was a short, fixed schedule around four power losses of the origin.

## Runs

| Commit | Run | Faults | Switches | Live reads | Jobs | Violations |
|---|---|---|---|---|---|---|
| 4828528 | Separate machines, 6 minutes | 56 power losses, 6 partitions | 6,250 | 11.5 million | 1,576 | 7 committed publishes reported as refused (278 reports) |
| cbda341 | Separate machines, 90 s | 9 power losses, 1 partition | 1,169 | 3.2 million | 394 | 0 |
| cbda341 | Seeds 9301 to 9303, on one loaded machine | 363 | 1,209 | 3.6 million | 910 | 0 |
| cbda341 | Rolling upgrade from 0.1.0, seed 9401 | 95 | 889 | 1.4 million | 359 | 0 |

A power loss counts once per machine. On separate machines, no read failed and no confirmed change was lost.
The 40 reproductions of the faults of 0.1.0 passed at cbda341.

## A committed publish was reported as refused

The origin committed a revision, and lost power while it waited for its replicas. The publisher's connection
stayed silent for about 25 s, and was then reset by the restarted machine. The HTTP client took that for a dead
idle connection and sent the commit again. The origin refused the unknown session, and the publisher concluded
that no attempt of its own had been applied. By then `gc` had expired the revision, so the command ended with
"nothing was committed" or "has other content", while workers had read the change.

Runs on one machine had not found this. After SIGKILL the reset comes at once, so the second copy meets a closed
port, which already counted as an unknown outcome.

| Option | Verdict |
|---|---|
| Treat every unknown session as an unknown outcome | Rejected: after an ordinary restart, a real refusal would become "may or may not be committed". |
| Never resend a `POST` | Rejected: it changes every other caller too. |
| The response says whether its request was resent, and a refusal then proves nothing | Chosen. `test_commit_outcomes.py` fails without it. |

The second run hit this case three times. One publish was confirmed, and two reported an unknown outcome. Their
message still quoted the origin's "nothing was committed", which the next change removed.

## A retired root key on replicas

A model's review found that replicas lacked the workers' rule for [retired root keys](second-promise-check.md). They now
call the same function, and keep a lost rotation in `state/lost-rotation`. Two gaps remain, and are in the manual:

- A rotation from A to B and back to A does not retire B. A node's record ends at the newest list with its trusted
  key, so it cannot tell the two periods of A apart. Loading the older lists would let an upstream withhold them.
  A fix needs a longer record, or a refusal to rotate back.
- A node forgets a lost, unconfirmed revocation once it adopts a revision of another permitted key.

## What remains

- A publisher needs about 25 s, the TCP keepalive time, to notice that the origin lost power during its commit.
- Most power losses of a worker took 5 s to complete, against 0.5 s elsewhere. The documented hang after both
  processes of a mount are killed may be the cause. No process from before a power loss remained at the end.
- No machine lost its disk, and the signing key was not rotated on separate machines.
