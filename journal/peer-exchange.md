# Peer exchange

> Superseded by [peer-sets.md](peer-sets.md).

**Problem.** Two 25 GbE proxies carry a twentieth of the reference storm. The workers have 50 Tbit/s between them.

## Finding a peer

| Option | Verdict |
|---|---|
| Multicast or gossip | Often filtered on cluster networks, and every worker would hear about every block. Not built. |
| Hash each block to a home worker | Needs a membership list, and workers would fetch blocks that their own jobs never read. Not built. |
| Exchange whole packs | Exact knowledge from one request per pack, but twice the LAN bytes and cache, and twenty times for scattered reads. Not built. |
| **The proxy that owns a pack tracks who fetched which part** | Nothing new to deploy, and it is sharded like the packs. One more LAN round trip per fetch. |

The proxies then saw as many requests as without peers, but sent a few hundred bytes for each. Most of those requests were
[removed later](#asking-the-previous-peer-first).

## Details that matter

- **Workers wait for the WAN at the proxy.** It answers an announcement only once it has the pack. Otherwise a slow WAN
  would time out every wait at a peer, and the whole site would fall back on the proxy at once.
- **A peer holds a request for a block that it is still downloading.** Without that, workers that start together find
  nothing at each other.
- **Those waits can form a cycle,** because runs overlap: A asks B for x and y while B asks A for y. The proxy numbers the
  announcements, and a peer waits only for its own lower-numbered downloads.
- **Which peer.** Handing out the oldest holder twice gives a balanced tree, but both children then share one parent's
  link for their whole job. A random holder per fetch means a new connection per fetch. So ties are broken by rendezvous
  hashing of the requester, the holder and three bits of the pack's hash, among the last 512 holders, which keeps a worker
  on a few peers.
- **Silence means failure,** because "still waiting" is an answer, sent every 400 ms. A peer can say that forever, so a
  fetch has 5 s for peers in all. A firewall that drops the port would cost that on every fetch, so eight slow peers in a
  row pause the exchange, for 10 s and then twice as long each time.

## Results

64 mounts on one busy machine, arriving within 5 s, 25 MB each, with the proxy's link capped at 112 Mbit/s, a
twenty-third of the demand. Two runs each: p99 was 123 and 124 s without peers, 5.4 and 6.7 s with them.

On separate machines, 200 mounts took 41 MB from their proxies instead of 6,262 MB. Those proxies were not short of
bandwidth, and the client did not read ahead yet, so the second round trip showed in full: p50 4.8 s against 2.7 s.

## The collapse at 5,000 workers

With two proxies, the first run failed hundreds of jobs. Its 61 "wrong digests" were the checker's: each was a correct
prefix, from the short read that precedes EIO. I found three ways in which overload fed itself, and changed them together:

- The tracker kept the newest 128 holders, exactly those still downloading, so one stall reached every later worker, and
  3 s later they all fell back on the proxy. It now keeps 512, and every other choice is a holder that has had 2 s.
- A worker stayed with a waiting peer. It now takes its peers in turn.
- An announcement that timed out was followed by a request for the bytes, to the same proxy. It is now repeated.

The second run collapsed as well. The two machines' network tunnels used two cores each and dropped connection attempts,
while the proxies used 0.4. See [storms.md](storms.md) for a fourth cause, found afterwards.

## Two proxies again

140 machines of 4 vCPUs with 36 mounts each, arriving within 60 s at two cold proxies of 4 vCPUs; the replica is 100 ms away.
The small job reads 2,500 files (11 MB on the LAN), the large one 7,500 (38 MB). No job failed. Each row is one run.

| Code | Job | p50, p99, max, s | Announcements | CPU of the proxy machines | Of the median worker machine |
|---|---|---|---|---|---|
| 36e2584 | Small; only 2,988 mounts, because 57 machines missed the start time | 1.10, 1.95, 2.60 | 341,000 | 32%, 36% | 20% |
| 36e2584 | Small | 1.20, 3.86, 5.26 | 575,000 | 44%, 46% | 22% |
| 36e2584 | Large | 4.73, 11.2, 16.2 | 1,504,000 | 65%, 71% | 54% |
| ccd0a73 | Small | 1.10, 1.99, 2.28 | 84,000 | 17%, 18% | 21% |
| ccd0a73 | Small; one proxy killed after 30 s | 0.93, 1.67, 2.75 | 81,000 | 21% | 19% |
| ccd0a73 | Large | 3.09, 7.90, 11.1 | 107,000 | 18%, 23% | 50% |

The collapse did not recur, although its job (600 larger files, with a profile) was not among these. The two commits ran on
different machines and differ in more than peer exchange, so only the counts compare. In particular, the slowest 1% of the second row
all ran on three machines with 35 to 39% steal time.

The third row shows the next limit: 25,000 announcements per second, or about 4,500 per busy core. A job of 1.35 GB would send
35 times as many.

## Asking the previous peer first

A worker now remembers, for each of eight shards of the packs, the peer that last completed a fetch, and asks it without an
announcement. Only if blocks are still missing does it announce. Such a request has serial number 0, so the peer never holds it,
and no cycle can form. The tracker no longer knows most holders of a block, but whoever fetched it from the proxy has announced it.

| Option | Verdict |
|---|---|
| A cheaper scan of the tracker's 512 holders | User time was a fifth of those machines' CPU time; the rest was the kernel and the tunnels. Not built. |
| Remember peers per pack | At least one announcement per object: 60 per worker for the large job, against 298. Not built. |
| Announce unannounced fetches later, in batches | A new request type, for knowledge that the runs did not need: block bytes from the proxies rose from 66 to 68 MB. Not built. |
| **Remember peers per shard** | 21 announcements per worker. |

The change by itself, alternating on the same machines: 504 mounts within 30 s, the large job, one proxy of 2 vCPUs.

| | Before | After |
|---|---|---|
| Announcements | 149,000 | 13,100 |
| CPU of the proxy machine, % | 57, 58, 56 | 20, 17, 19 |
| p50, s | 3.61, 3.50, 3.31 | 2.99, 2.97, 2.73 |
| p99, s | 7.74, 7.92, 7.20 | **8.92**, 6.38, 5.86 |
| Client CPU per mount, s | 1.82, 1.71, 1.66 | 1.61, 1.59, 1.53 |

The five slowest jobs of each run shared one or two machines. On one machine, without a LAN delay, 64 mounts made 1,603 requests to the
proxy instead of 7,470, and p50 stayed at 0.53 s.

**What it costs.** Uploads are less even: among 5,040 workers with a mean of 38 MB, the busiest sent 485 MB instead of 254. A fetch
that its previous peer cannot serve takes one more LAN round trip; I did not measure a site of unrelated jobs. A peer that needs over
100 ms is not remembered, so that a slow one cannot keep a shard.

## The tails that remain

- **The large job.** Its median is 2.6 s for a job with no other arrival on its machine within 2 s, and 5.1 s with six or more. That is
  the cost of 36 mounts on 4 vCPUs, which a real worker does not have. The first group still has a p99 of 5.0 s, which I did not explain.
- **A capped proxy link.** With 1,008 mounts and 71 Mbit/s, p99 was 4.84 s before the change and 4.47 s after it (5.22 s in an earlier run).
  After it, no worker that arrived later than 2.7 s took over 2.5 s. The first copy of 18 MB needs 2 s into the proxy and 2 s out of it, partly
  in sequence, and 1% of the workers arrive within 0.6 s. Only a warm proxy or a smaller first copy would shorten that. I changed nothing.
