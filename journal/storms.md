# Following the bottleneck to 5,000 mounts

> Its figures are superseded by [grid-scale.md](grid-scale.md) and [release-storm.md](release-storm.md).

100 worker machines and 14 proxy machines of 4 vCPUs, joined by tunnels with a round trip of 2 to 4 ms; the replica 100 ms
away. Each job reads 600 files (85 MiB, 32 MB on the LAN) and has a profile. Workers arrive within 60 s. A lone worker on
cold proxies took 1.54 to 1.70 s. One proxy machine sends about 550 MB/s at most. Every row is one run.

| Step | p50 | p99 | GB sent by the busiest and the idlest proxy | WAN fetches of 27 objects |
|---|---|---|---|---|
| Rendezvous hashing; hot from 256 MB/s, after the first response | 2.75 | 11.2 | 36.7, 0.004 | 35 |
| Hot from 16 MB/s, from the first request, over all proxies | 1.03 | 6.19 | 13.2, 10.8 | 27 |

**Sharding 27 objects over 14 proxies is not balance.** One proxy saturated, workers took it for dead and fetched its
packs again through others. The rule for hot packs never fired, for two reasons that I had not foreseen. Each pack was
below the threshold although their sum was not. And the mark on a response only steers that worker's later requests,
while a worker asks for a pack once or twice. Now the owner answers 421 instead of sending the bytes. A copy costs 2 MiB
on the LAN, so the threshold can be low and needs no knowledge of the proxies' capacity.

**A new mount did not know its proxies.** With eight partly overlapping jobs, p50 was 5.1 s, 250 results were missing
at the deadline, and one proxy again sent 32 GB against 13. A mount took a proxy for a plain cache until it had answered once, so
it asked for whole packs, without hints, spreading or peers; and the slower a proxy was, the more requests went out before
its first answer. A mount now assumes that its proxies are alike.

**The tail comes late.** In the second row, no job that arrived in the first 45 s took more than 2.9 s. At about that time
the proxies reached 15,900 connections, the limit that these machines' 20,000 descriptors allow, nearly all of them idle.
Servers now close idle connections from three quarters of the limit, before accepting has to pause. Killing a proxy at
30 s showed nothing in the next 10 s (longest start 2.6 s, against 2.9 s), but made that late tail worse: p99 10.5 s.

Neither of these last two fixes was measured by itself, and the connection limit is a correlation, not a proven cause.

With peer exchange, 200 workers took 41 MB from the proxies instead of 6,262, but 5,000 workers on two proxies failed: the
tunnels could not carry the requests. [grid-scale.md](grid-scale.md) has later runs with both fixes, other jobs and no late tail,
and [peer-exchange.md](peer-exchange.md#two-proxies-again) repeats the case of two proxies.
