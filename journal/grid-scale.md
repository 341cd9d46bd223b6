# The whole system on 307 machines

> Its storm figures are superseded by [release-storm.md](release-storm.md), whose jobs have the full size.

[The measurements of the first release](first-release-measurements.md#grid-scale-run) describe the deployment, the workload and the faults. The tree's
2.08 million files (4.7 GB, 1.8 GB stored) were published as four concurrent parts, and confirmed after 62 s.

## Every run with four sites

| Run | Code | MB read per mount | p50, p99, max start, s | Mount at site A: p99, max | Last adoption after the replica was cut off, s | Violations |
|---|---|---|---|---|---|---|
| Trial: 72 mounts in 30 s, no faults | 9e7c55f | not summed; 4,000 files | 7.8, 21.7, 21.7 | 0.7, 0.7 | | 0 |
| 1 | 9e7c55f | 25 | 1.08, 3.58, 7.59 | 2.7, 3.3 | 29.9 | 0 |
| 2 | With fix 1 | 33 | 1.13, 3.55, 7.50 | 2.7, 3.3 | 15.8 | 0 |
| 3 | With fixes 1 to 3 | 41 | 1.15, 2.79, 5.97 | 1.1, 1.7 | 5.0 | 0 |
| 4 | 941cf75 | 22 | 0.82, 2.11, 2.80 | 1.1, 1.6 | 6.0 | 0 |
| 5 | ece5aec, the same sources | 25 | 0.80, 1.69, 2.78 | 0.2, 0.3 | 2.7 | 0 |
| 6 | 1d5bfb5 | 40 | 1.41, 3.38, 5.20 | All sites: max 0.7 | 1.1 | 0 |
| 7 | 1d5bfb5 | 21 | 0.95, 2.15, 3.17 | All sites: max 1.1 | 1.0 | 0 |
| 8 | 1d5bfb5 | 24 | 0.88, 1.92, 3.16 | All sites: max 0.5 | 1.0 | 0 |

The documentation calls runs 6 to 8 runs 1 to 3. No job or read failed in any. Old and new code did not alternate, the releases
differ in size, and other changes landed in between, so the medians say nothing about the fixes. The columns that they aim at do.

The trial only measured its workers' two saturated cores. I halved the arrival rate, shrank the job, and touched each new
machine's memory once before the first run.

## The bottleneck: thousands of workers and one silent replica

No machine of run 1 was saturated. The slow starts were those that arrived in seconds 15 to 20 at site A, and publishes
reached sites A and C up to 30 s late. That is within the promised 70 s, but 15 times the usual delay.

**1. A proxy took 25 s to notice a replica that was cut off,** since its long poll waited 20 s and then 5 s more. Until then it
answered workers' polls from its copy. The wait is now 2 s, which costs a replica one small request per proxy every 2 s.
By itself: 29.9 to 15.8 s. **A wrong guess:** I expected it to remove the slow starts too. They did not move.

**2. A worker repeated the failed long poll through each other proxy,** and each held it for another 5 s, until the worker's own
deadline of 15 s. A long poll now ends at its first 504, and the next one goes to the best remaining replica: 15.8 to at most 6.0 s.
Rejected on paper: letting the proxy fail such polls at once. A site that loses its WAN would then poll every proxy from every
mount each second.

**3. A new mount asked the dead replica for its key list and root catalog.** It ranks replicas by verified revision, but it needs the
key list to verify one, so at that moment all were equal and the configured order won. With one worker that is a rare 3 s. In a
storm, some new mount is always the first to ask for a new root catalog, and the proxy then defers everybody's requests for it by
1.5 s, even those that name a healthy replica. So site D, which never prefers replica 1, saw delays of 2 s too. When the
proxy that owned the key list died, all mounts of the next seconds waited 3 s. A replica that has answered now ranks above one
that has not. At site A, the median and the maximum start in seconds 15 to 20 fell from 2.0 and 7.5 s to 1.0 and 3.4 s.

Fixes 2 and 3 were measured together, but act on different figures. What remains is the detection time: in the first 7 s of a
partition a mount can still take 1.8 s. An object fetch that stalls could mark the replica for the whole proxy; I did not build that.

## A suspect that was not the cause

Each mount keeps 4 to 5 idle connections to every proxy, however many proxies there are, so 2,520 mounts held 11,800 on each. I
was about to shorten the idle timeout, and first put all 5,130 mounts at one site. The proxies reached three quarters of their limit
after 34 s and closed two thirds of their connections. No listen queue overflowed on the two that I examined, the median start rose by 0.3 s,
and p99 was 1.65 s. A nearly equal rise appears late in the storm of 108 mounts, so it probably comes from the worker machines. I left the timeout alone.

## Runs at one site

[The table](first-release-measurements.md#storms-on-separate-machines) has those without peers. With peer exchange, p50, p99 and the maximum were
0.96, 2.10 and 2.49 s for 1,008 mounts on one proxy, 1.02, 5.22 and 6.73 s with its link capped, and 0.96, 2.09 and 4.49 s for 5,130 on eight.
Those with 108 and 1,008 mounts ran at the same time,
on separate machines. The one with 5,130 mounts and no fault precedes fix 1. The larger job and the largest peer exchange ran on the final
sources; the others have fix 1 only. With a single replica, fixes 2 and 3 change no choice.

**The next bottleneck is the proxies' network.** A job three times as large asked for 4.0 GB/s from eight machines that were
earlier seen to send at most 550 MB/s each. The load was even (28.5 to 32.0 GB) and no job failed, but the median start grew from 3.6 s to 10.6 s during the
window. The proxy machines used at most 65% of their CPU, and the median worker machine 43%. I did not repeat this with more proxies, or
time a lone worker on that job, so the cause is inferred.

**Peer exchange held at 5,130 mounts** with eight proxies, which sent 108 MB instead of 54.6 GB. They used as much CPU as without
it, for 588,000 announcements. These are not spread like hot packs: one proxy got 171,000 and one none.

## Limits of the method

- Starts were compared in buckets of 5 s by arrival, which is what separated the faults from the load.
- The network drops a path that is idle for 30 s and is slow to restore it, so each machine sent its peers an empty datagram every 8 s.
- `history check` scanned all reads once per mount. It now groups them first, and checks 5,130 mounts in about a minute.
- The WAN figures leave out the padding with which a starting proxy warms its connections: 12 MiB per replica.

## Adoption while a replica is silent

Runs 3 to 5 still took up to 6 s to adopt a revision after the cut, although each proxy already had it from another replica.

| Option | Verdict |
|---|---|
| Shorter timeouts | Under 2 s, a congested WAN would count as a failure. Not built. |
| Workers long-poll every replica | Two more held connections per mount, and three times the polls, at all times. Not built. |
| The proxy answers with the other replica's manifest | The worker would blame a forgery on the wrong replica, and ask the silent one for the catalogs. Not built. |
| Release long polls whenever another replica is ahead | A near replica that is still syncing a large release would lose its site to a distant one, just before the storm. Not built. |
| **Probe the lagging replica, and release its long polls only if it is silent** | One request per proxy, publish and lagging replica. The worker then runs its ordinary polls early, so no check changes. |

On one machine: replicas at 20, 90 and 160 ms, two proxies and eight mounts. The nearest replica is paused just before a publish.
Seconds from the confirmation to the last mount, three runs each:

| | No other mounts | Ten new mounts per second |
|---|---|---|
| Before | 5.53, 5.52, 5.55 | 5.45, 5.43, 5.42 |
| Released long polls | 0.40, 0.47, 0.41 | 0.35, **1.74, 1.74** |
| And a new mount asks the replica that named the root catalog | 0.41, 0.41, 0.41 | 0.32, 0.34, 0.33 |

The second step closes a gap in fix 3. The proxy answers for the silent replica from its copy, so to a new mount that replica "has
answered" and is the nearest. The mount asked it for another replica's root catalog, and the proxy deferred everybody else by 1.5 s.

Still slow: a replica that is cut off between its manifest and its catalogs costs the hedge delay of 3 s, and a mount without a Zenith
proxy waits for its own timeout.

## Runs 6 to 8

They ran back to back on a new set of machines, after two rehearsals with 36 mounts that also had no violation. No mount adopted
any publish later than 1.75 s after its confirmation. With 12 mounts at three sites, commit f7d028c had needed 0.66 s at most (median 0.26 s).

**Starts were slower than in runs 3 to 5,** with releases of the same sizes: p50 by 10 to 23%, and p99 by 2 to 21%. The machines differ,
and had up to 31% steal time. To separate that from the code, I alternated 4829f02 and 1d5bfb5 five times on four cores of a busy machine, with
eight mounts, run 6's job and a warm proxy. The medians were 0.49 and 0.50 s for p50, and 0.75 and 0.70 s for p99. But the clients used 3.34 and
3.76 CPU s, and the new code used more in four pairs of five. On machines with 18 mounts on 2 vCPUs that may explain a part. I did not find
which change costs it.

A small publish took 0.4 s to confirm in run 6 and 0.8 s in runs 7 and 8, with no fault active. I did not find the cause.
