# Block claims: one copy from saturated proxies

**Problem.** Workers that start together need the same blocks at the same moment, so no peer has them yet, and all ask the proxy. With
[peer sets](peer-sets.md) alone, 32 workers behind a proxy of 200 Mbit/s took 31.9 s, where one took 3.3, and the proxy sent 9.7 copies. Three
things caused that: a block without a known holder always went to the proxy; fetches that began before the first inventory were never hedged at a
peer; and a block was listed only once it was on disk, and then polled every 50 ms. Peers were also drawn without regard to racks.

## Designs

| Design | Verdict |
|---|---|
| The proxy holds a request for bytes that it has just sent, until the worker's hedge finds a peer | A prototype of 34 lines gave 7.7 s and 1.4 copies. Simulated below. It cannot tell a worker with peers from one without, nor name a peer, and each held request is a connection. |
| The tracker assigns the source of every block | 5,000 workers make over five million fetches per second. The [first design](peer-exchange.md) collapsed at far fewer. Not built. |
| A tree in which a parent fetches for its children | Exactly one copy, but a worker would fetch and verify what a stranger names, and a paused parent stops its subtree. Not built. |
| **The tracker assigns only who fetches from the proxy; peers spread the block** | Chosen. |

A worker *claims* its oldest few megabytes that no peer has. The first claimant of a block gets a lease, and the others get peers that have claimed
it too. Grants go to whoever is ahead, so a leader emerges, and the others follow it through long polls of their peers' inventories. A follower's claims are denied, so it
claims ever later, up to a pause that keeps the tracker under 20,000 claims per second. No worker waits for a particular peer, so there are no cycles,
and a failed peer costs a hedge as before.

**When grants are needed.** The tracker admits a number of *direct* workers, which claim only to report and wait for nothing. That number doubles while they report
responses within 50 ms, and falls to zero at slow reports. A rate limit would need the link's capacity, and the sockets' send queues would cover only one proxy.

**Different orders proved unnecessary.** A peer sends each block at most three times. The fourth worker is refused, asks it later and less often, and gets the
block from one of the three, so trees form by themselves. The earlier budget of three times all downloads let sixteen copies of one block starve the next five.
A lookahead of 96 MB instead of 24 changed a simulated p99 from 1.97 to 1.95 s.

**Racks.** The tracker keeps a sample of holders per object and rack, and names six near peers of eight. Near peers replace far ones down to two. A speculative fetch
waits up to 60 ms, at random, before it uses a far holder, so that mostly one worker brings a block into a rack.

## Simulation

`zenith-storm-simulation` runs the production `PeerScheduler` and `PeerTracker`. All three designs have the new long polls, upload rule and racks. The reference
site has two proxies of 25 Gbit/s, racks of 40 with 10 GbE at 3:1, four variants, and arrivals within 1 s. Cells are p99 and the proxies' copies, from one seed.

| Workers × MB; a lone worker's time | No claims | Held requests | Claims |
|---|---|---|---|
| 32 × 77, one proxy of 200 Mbit/s; 3.3 s | 76 s; 23 | 3.3 s; 1.0 | 3.4 s; 1.0 |
| 200 × 600; 1.6 s | 14.5 s; 66 | 7.8 s; 1.3 | 2.0 s; 3.6 |
| 1,000 × 300; 0.8 s | 32.9 s; 403 | 7.6 s; 1.7 | 1.5 s; 7.2 |

Held requests suffice for one variant at a small site. Otherwise a worker whose peers lack a block waits out the whole hold. Claims use spare capacity of fast proxies, hence
their copies. In the last row, held requests had 7,585 requests open at the proxies, and claims 1,564. The first column is too pessimistic, because a simulated
link also sends cancelled responses: real mounts of 0.4.0 had 9.7 copies in the first row.

With 200 workers, 4% of the peers' bytes left a rack, and 79% if the tracker did not know the racks.

At 5,000 workers with 1.15 GB each, whose own bound is 2.9 s, p99 was 4.7 s for arrivals within 1 s, 4.5 s with a fifth of them paused, and 3.3 s for arrivals
within 60 s. In the first of these, 10% of the peers' bytes left a rack. Those runs precede the last small changes to the rules.

## Real mounts

`bench/run lockstep` on a shared machine with 32 cores, a load average of 80 to 140 and under 0.5 s of steal time per storm. Jobs read 77 MB through 200 Mbit/s, and check every byte.
The first three rows are medians of three alternating runs. The faults are single runs with two proxies on that one link, at 1.5 s.

| Case | p99, s | Copies | Mounts' CPU s | Simulated p99 |
|---|---|---|---|---|
| One worker: 0.4.0; claims | 3.42; 3.39 | 1.0 | 1.0; 1.1 | 3.3 |
| 32 workers, 0.4.0 | 31.0 (29.5–31.4) | 9.2 | 98 | |
| 32 workers, claims | 4.7 (4.7–5.1) | 1.17 | 44 | 3.4 |
| 20 workers, no fault | 5.5 | 1.6 | 34 | 4.2 |
| A fifth killed; paused | 5.3; 5.4 | 1.4; 1.3 | | 4.3; 4.3 |
| A proxy killed; paused | 6.2; 6.6 | 1.7; 1.4 | | 5.9; 6.2, with half the link |

The simulation is up to 30% too fast in these. Eight workers at unlimited proxies took 2.9 s with peers and 2.7 s without at a cold site, and 0.67 and 0.60 s at a warm one;
the ranges of those two runs each overlap.

**It is wrong about 80 workers behind 50 Mbit/s,** with 21 MB each. It predicts 3.4 s, and two runs took 22.5 and 22.7 s with 6.6 copies; 15% of the peers' bytes left a rack. Four fifths of
the bytes requested from the proxy belonged to fetches whose wait for a grant had timed out. Such speculative fetches now go one at a time, the timeout grows twice as fast with the storm, and
a failed claim no longer resets it. Two more runs took 8.2 and 21.1 s, so this is not solved. The likely cause is packet loss, which the simulation lacks: that link's queue holds
about two of the tunnel's packets, for 500 connections. [saturated-links.md](saturated-links.md) has the cause and the changes.

## Failures and wrong guesses

- **The shortest response time does not show saturation.** TCP shares a full link, so small responses stay fast. With that signal, 16 real mounts took 6.3 s and 1.85
  copies. With the mean by bytes, which includes the age of open requests, they took 4.4 s and 1.2. That run also stopped taking a timeout at the only tracker for its failure.
- **Every way of giving up is a stampede.** In the first simulation of 1,000 workers behind 200 Mbit/s, a stall of the leader made all workers replace all their peers at
  once. For one round trip none had a peer that had answered, so all went to the proxy, whose queue reached 11 s. A set now stays usable until it is empty, which gave 5.9 s.
  For the same reason the wait timeout grows with the storm, and an expired lease goes to one worker.
- **A paused proxy cost 6 s more,** in a simulation of 200. Followers never use the proxies, so each new grantee discovered the pause anew. A worker now demotes a proxy
  that leaves its announcement unanswered for 1.2 s while the other answers: 1.7 s more. That covers only the two trackers among a site's proxies.
- Waiting 100 ms for the first peer's inventory cost workers behind a blocked port 4% of a job of 1 s. It is now 30 ms.

## A test that needed more uploads

The test in which four workers read from two holders while the proxy is paused failed in 3 of about 60 runs under load, always in the first reader. That one
knows only the holders, which have five uploads of a block left, and the other readers' hedges can use those up. The test now has four holders, and passed
120 of 120 runs. It therefore rarely reaches the limit. That hid [a bug](bugs/peers-refuse-the-last-source.md), which is fixed, and the test has two holders again.
