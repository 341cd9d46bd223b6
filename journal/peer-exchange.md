# Peer exchange

**Problem.** Two 25 GbE proxies carry a twentieth of the reference storm. The workers have 50 Tbit/s between them.

## Finding a peer

| Option | Verdict |
|---|---|
| Multicast or gossip | Often filtered on cluster networks, and every worker would hear about every block. Not built. |
| Hash each block to a home worker | Needs a membership list, and workers would fetch blocks that their own jobs never read. Not built. |
| Exchange whole packs | Exact knowledge from one request per pack, but twice the LAN bytes and cache, and twenty times for scattered reads. Not built. |
| **The proxy that owns a pack tracks who fetched which part** | Nothing new to deploy, and it is sharded like the packs. One more LAN round trip per fetch. |

The proxies then see as many requests as without peers, but send a few hundred bytes for each.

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
