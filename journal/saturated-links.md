# Storms behind a link that loses packets

**Problem.** With [block claims](block-claims.md), 80 real mounts behind 50 Mbit/s took 2.2 to 5.7 times a lone worker, and the simulation said 0.9.

## The cause

Each worker logged its claims and its requests to the proxy. The proxy retransmitted 16 to 19% of its segments. With a queue of 2 s in front of the same
link, it retransmitted 0.4%, and the storm took 4.9 s instead of 7.4 to 9.9. So loss starts it, but the protocol's own rules kept it going:

| Finding | Change |
|---|---|
| A new worker counted as direct until its first claim was answered. A lost packet made it request its whole lookahead. | It waits for that answer. Only a miss that precedes the claim does not. |
| A grantee had 4 MiB in flight, in about 25 responses, which then took 1 to 8 s each. | The tracker keeps a window for the site, from 256 KiB to 4 MiB, that aims at responses of 100 ms. |
| Leases ended after 1.5 s. From the third second on, most requested bytes were such takeovers, and half of the link carried duplicates. | Leases grow with the reported response time and the pause between claims. |
| The first two workers are direct, and held leases on 17 MB that arrived late and in no order. | They withdraw the speculation beyond the window when the storm is known. |
| One miss of a tiny object selected the WAN's window of 64 MiB for a second. | An eighth of the recent bytes must be misses. |
| One lost claim sent a worker to the second tracker for 5 s, where it was alone and so direct. | It returns when the first answers, and the second admits nobody while the site is loaded. |

The first three and the last together gave 5.5 and 8.5 s, with 1.4 copies instead of 2.2 to 2.6. The other two gave 5.1, 4.9 and 4.5 s with 1.3 copies, where a lone
worker took 3.9 to 4.0. All are single runs on a loaded machine, and I did not measure the changes one by one.

The final code against 0.5.0's earlier rules, in three alternating runs of `bench/run lockstep --workers 80 --name-racks --files 500 --lan-mbit 50 --worker-mbit 500`,
at a load average near 100 and with 0.5 s of steal time:

| | p99, s | Lone worker, s | Copies | Retransmitted |
|---|---|---|---|---|
| Before | 8.8 (7.7 to 9.1) | 4.5 | 2.3 | 16% |
| After | 5.9 (5.0 to 6.0) | 3.9 | 1.35 | 9% |
| Simulated | 5.1 (5.0 to 6.4) | 3.6 | 1.46 | An input |

**A wrong guess** was that waits for grants time out. At 80 workers that timeout is 10 s. The earlier count had included the takeovers.

A window below a pack's size would keep only one proxy busy, so a worker also claims one fetch of each of its first three packs.

## Separate machines

**The question.** One machine carries about 80 mounts before its cores are the limit. The tracker's messages, the depth of the trees and each stampede grow with the
number of workers. So: do 2,000 real mounts with scaled jobs, limited by the proxies' links, agree with the simulation and stay within three times a lone worker, also
when a proxy or a fifth of the workers fail? Eight machines come first, to find how many mounts a core carries.

Each machine had 8 vCPUs, counted as a rack, and ran 32 mounts with caches in memory (`bench/run workers`). Jobs read 77 MB, check every byte, and arrive within 1 s. Two warm
proxies had 40 Mbit/s each way, so one copy takes 8.2 s. The round trip through the machines' tunnels was 2 ms. Eight machines took 17.4 s, and 3.3 CPU s per mount.

**The first storm of 2,016 mounts collapsed.** No job had ended when the script stopped the proxies after 47 s. By then two thirds of the claims timed out.

| Finding | Change |
|---|---|
| A job that waits 1 s for a block counts as idle, and sends a trace report to each proxy. Each stall so caused the next: 10,000 reports per proxy. | Such reports wait while the proxies are saturated. |
| A claim that timed out was repeated at once, on a new connection. | Retries back off, and the timeout grows with the storm. |
| Lagging workers claimed blocks that their peers had only refused. | At saturated proxies they give those peers 1 s. |

Before that storm, a simulation of 1,000 had shown the tracker's messages to be 0.85 copies. Claims and announcements now slow down with the window.

The second storm ran on new machines, with the code of 70320816 before its last rebase. Each row is one run, and no job failed. The simulation's inputs were set before
these runs: 5% loss, 20 kB at the start and 5 ms per event. Its faults come at 4 s, and the real ones at 8 s.

| Case | Jobs counted | p50, p99, max, s | Simulated p50, p99 | MB from the proxies | Most steal time of a machine, s |
|---|---|---|---|---|---|
| A lone worker | 1 | 20.0 | | 77 | 4.5 |
| No fault | 2,016 | 20.9, 32.0, 32.5 | 25.6, 26.1 | 214 | 122 |
| The first tracker is paused | 1,984 | 30.5, 31.8, 32.2 | 28.6, 29.1 | 128 from the other | 115 |
| 7 of each 32 mounts are paused | 1,575 | 20.2, 24.0, 24.7 | 25.3, 25.8 | 159 | 93 |

In the third row one machine missed the start, because its lone worker had not ended.

- **p99 is 1.2 to 1.6 times the lone worker, but 2.9 to 3.9 times the links' 8.2 s.** The lone worker is itself slow: it got about one proxy's rate. I suspect the
  link scheduler's rules for slow links, and did not examine it.
- **The medians are within 25% of the simulation. The tail is not limited by the links.** Without a fault, half of the machines ended by 21.2 s. The four that
  needed over 30 s had 54 to 122 s of steal time, against about 5 s for the fastest.
- Paused workers cost nothing. The paused proxy cost 9.6 s at the median, where half of the links' capacity was gone, and its claims stalled for 3 s.
- Killed proxies and workers, and 5,000 mounts, were not run.

## The lone worker

One worker read 83 MB from two warm proxies, each with a rate limit of its own, twice per row on a shared machine.

| Mbit/s of each proxy | 40 | 100 | 200 | 400 |
|---|---|---|---|---|
| Mbit/s of the job | 41, 41 | 135, 141 | 253, 274 | 479, 498 |

So the effect belongs to the scaled links. It fits `LinkScheduler`'s slow mode, which begins below 67 Mbit/s and runs one speculative transfer at a time: the rate of one proxy then confirms the estimate.
That mode keeps a miss from queueing behind speculation on a slow link, and a worker cannot tell whose link is slow. A window per proxy would need a queue per proxy, whereas the route is chosen
only when a transfer starts. I left it, and did not run it with the mode turned off.

## A grant with gaps

A request to the proxies is one range, so it spanned the denied blocks between two granted ones. All duplicates together are 0.1 to 0.35 copies, which bounds the gain.
[Each run is now requested separately](bugs/granted-request-spans-denied-blocks.md), at a round trip per run.

## The simulation

Messages now occupy the proxies' links, responses share a link block by block and stop when they are cancelled, and a message or response meets a retransmission timeout
with the probability `--proxy-loss`. That is an input, because it depends on the link's queue; `lockstep --simulate` passes the measured value. For the 80 workers it gives
4.9 to 5.3 s and 1.4 to 1.5 copies. It has no trace reports, no timeouts of claims at a working tracker and no slow machines, so it would not have shown the collapse.

## Connections

The workers that fetch share 4,096 speculative requests to the proxies, and as many for demand; each may have 4 and 4. A grant for a block that others claim too needs no
such limit, since it is given once. Each proxy had about 7,000 connections for the 2,016 mounts.

## Idle proxies

Eight workers at an idle proxy had a median start of 0.85 s with peers and 0.73 s without (seven runs each, on a loaded machine), and their mounts took 0.28 and 0.07 s.
A peer lists the key list, but can send it only from memory. Once all holders refused, the worker's claim was denied, and it waited 200 ms until the block was overdue.
A refused read now needs no grant unless the proxies are saturated. Looking for that cause also showed that in a repository with a purge, every peer refused the
root catalog, which a mount downloads before it knows of the purge. The adopted root catalog is now served.

The mounts then took 0.10 and 0.07 s, and mounts and proxy together 6.25 and 6.14 CPU s. **The median start was still 0.90 against 0.75 s,** with p99 from 0.5 to 2.6 and from
0.4 to 1.3 s on a loaded machine, so it is not shown that peers cost nothing. In that benchmark the workers of the preceding cold run are still mounted, the site counts as
loaded, and peers send nearly all bytes. The next thing to try is to let fast responses to grantees raise the number of direct workers, and to keep direct workers at the proxies.

## A cold site

On separate machines, eight workers without history at a cold site took 41 s at 70320816 and 26 s at f5b528cb, in one run each. The suspicion was that the window takes
the WAN's latency for saturation. On one loaded machine, with eight workers of 500 MB and the variants running simultaneously, I could not show that:

| Variant | p99 of each run, s |
|---|---|
| Before these changes | 9.3, 11.4, 7.2 |
| With them | 13.8, 11.4, 6.3 |
| And with [partial packs](partial-packs.md) | 11.9, 10.4, 8.0 |
| That, but any miss selects the WAN's window | 12.4, 10.2, 7.6 |

A window that never shrinks had medians of 21.3 and 14.1 s beside 21.4 and 13.2. The noise exceeds 30%, so a smaller loss is not excluded, and the cause is open.

With partial packs, 24 workers behind two proxies on one link of 100 Mbit/s took 2.6 s, 3.6 s with a proxy killed and 4.4 s with a fifth of them killed, in single runs.
