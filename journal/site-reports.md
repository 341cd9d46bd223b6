# Reports of sites

## Problem

An operator could see a site only by reaching its proxies, which are behind firewalls. Nothing said which releases were unused beyond a trace's 30
days, and only root could read why a job had started slowly.

## Decisions

- **Proxies hold the state, and the origin a copy.** A report replaces the previous one, and uses are a map from a directory to its latest time, so
  repeating either is harmless. The origin answers with the number of its record. A new number makes the proxy send all uses again, which covers a
  restart, a lost disk and a standby with one rule. Replicating the table through the replicas was rejected: it would add a protocol for data that the
  sites have anyway.
- **A new origin must not pass `--wait` with the first three sites.** It notices that it is new when a site that is unknown, or was long silent,
  names another record or began before it. A first version missed the long silence, so a returning origin skipped the sites as silent. Waiting after every start would have delayed each test cluster by 30 s.
- **Workers report uses themselves.** Traces are sampled, and a warm job has none. They still count, because released workers send nothing else.
- **Directories, not releases.** Only the tree tells what a release is, and workers and proxies lack most of it. Ending a path at `lib` or `bin` leaves a
  few keys per release. A full table merges keys instead of dropping them, since the dangerous error is to call a used release unused.
- **Warm reads come from inotify,** as for [the disk cache](disk-cache.md), with which the code is shared. That code took a vanished watch for a use, but
  an unmount removes every watch, so it now reads the events. Counting lookups was rejected, because `find` would mark everything.
- **Workers report only if a proxy's header asks.** Otherwise every site would get requests that it refuses.
- **A relay tries the next upstream only if it got no answer.** After another relay's failure, three replicas and four hops would make 81 requests.
- **Sites get sampled start times, and `run --report` exact ones.** The exact record reads `/proc` for each new thread, so it exists only while a
  report is requested. It follows descendants, since `setsid` or a container changes a job's identity.
- **The job ID is told.** The daemon may not read a job's environment, and HTCondor's cgroups name the slot. `zenith run` sends it with its request for a revision.
- **The page is rendered at the origin, without a script.** Its policy can then forbid all scripts, which is a second barrier against hostile names.

## Measurements

[measure.py](experiments/site-reports/measure.py) posts generated reports of three proxies per site through a replica, each with 32 pushes. The ranges
are of three runs on a loaded machine. The slowest page is the first, which searches the tree.

| | 120 sites, 2,000 releases | 1,200 sites, 20,000 releases |
|---|---|---|
| The origin's CPU time for one report from each proxy: 0.5 KB with 30 uses | 0.08 s | 0.69 s |
| The same with 1,536 uses, 13 KB | 0.31 s | 4.3 s |
| `sites` | 0.02 to 0.03 s | 0.08 s |
| `sites --json` | 0.04 to 0.08 s | 0.27 to 0.32 s |
| `usage --unused` | 0.07 to 0.10 s | 0.30 to 0.48 s |
| The page | 0.01 to 0.03 s, 79 KB | 0.05 to 0.19 s, 651 KB |
| The origin's peak memory | 28 MiB | 79 MiB |

At one report per 10 s, 120 sites take 1% of one core.
