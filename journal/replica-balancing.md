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

`bench/run push-fan-out --sites 24 --replica-mbit 200 200 200`, one run each on a loaded machine. The links allow 10.2 s.

| | MB by replica | Last site, s |
|---|---|---|
| Before | 746, 33, 1 | 29.8 |
| After | 279, 238, 267 | 10.7 |
