# Spreading a proxy's fetches over replicas

**Problem.** Workers keep the configured order among replicas of similar latency, and a proxy fetched from the one that they named. So one replica
sent every site's push. By estimate, 120 sites took 18 to 41 s for a release of ROOT, where three evenly loaded replicas need 6 to 14.

| Option | Verdict |
|---|---|
| Workers hash each pack to a replica | Not built. Squid caches by URL, a push has no worker, and a hash ignores load |
| Each site picks one replica at random | Not built. Uneven for few sites, and it never leaves a slow one |
| A queue and a window per replica | Not built. Three windows triple the queue on the site's own link, which delays demand |
| **One window; each fetch goes to the replica with the fewest outstanding bytes** | Chosen. It needs no report of load |

- Demand stays with the named replica, so the workers' rules for hedges and demotion still see the replica that they judge.
- A worker cannot hedge around a replica that it did not name. With two replicas, its hedge would name the stalled one. So its request waits in a
  second attempt at the named replica, which starts if the first stalls.
- Only replicas whose manifests workers poll are candidates. An origin that `--allow` lists, but no worker uses, gets no load.

## Measurements

`bench/run push-fan-out --push-mb 24`: 120 proxies, and three replicas with 400 Mbit/s each, which allow 19.2 s. Three alternating runs on a 32-core VM.

| | MB by replica, second run | Last site, s | Times the bound |
|---|---|---|---|
| 6eae2a9b | 2,936, 5, 5 | 57.0, 58.6, 58.8 | 3.0 to 3.1 |
| 251e4a33 | 1,048, 984, 1,110 | 22.3, 22.5, 24.0 | 1.16 to 1.25 |

## An overloaded replica

`--sites 12 --push-mb 64 --replica-mbit 20 300 300`, where workers prefer the slow replica, and the same with three of 200 Mbit/s. Each cell has the last
site's time as a multiple of what the links allow, from single runs on a loaded machine.

| Rule | 20, 300, 300 | 200, 200, 200 |
|---|---|---|
| Fewest outstanding bytes | 4.2 | 1.04 |
| Weighted by each replica's recent time per byte ([patch](experiments/weighted-balancing.patch)) | 6.5 | 1.58 |
| Unweighted, and a slow fetch moves to a replica that was much faster | 3.8, 4.6 | 1.18, 1.44 |
| **The same, and a replica without a measurement counts as faster** | 2.1, 2.5 | 1.06 |

**A wrong guess** was that the choice at the start needed more knowledge. A push begins before the other replicas' manifests arrive, so its first window goes to
the named replica. If that is slow, the link counts as slow, nothing else starts, and no other replica is ever measured. Only moving a running fetch helps.

The rest is not explained. The link's estimator and its rate limit still treat one replica's losses as the site's, and objects up to 128 KiB are not balanced.
Without the weights, a replica gets one fetch after each exclusion of 5 s.

A replica without a measurement counts as faster only while it is idle. Otherwise one delayed response moved a fetch to a stalled replica, and excluded the working one for 5 s,
which failed a unit test once under emulation. At a load of 150 to 190 on 32 cores, the first case above took 5.9 and 6.3 without that rule, and 4.3 and 7.1 with it.
So the rule made no visible difference, and **the 2.1 to 2.5 of the table were not reproduced.** Whether the load or a later change is the cause was not examined.

I also feared that the other replicas' throughput would hide a slow named one from the workers during a push. A read of 12 MB at 8 or 20 Mbit/s took 2.4 and
2.5 s, against 9.0 and 6.1 s without balancing, so a correction of the reported rate was dropped.
