# Peer exchange for large jobs

**Problem.** The [first design](peer-exchange.md) announced runs of blocks to a proxy and waited for the answer. It extrapolated to 62,000
announcements per second at 5,000 workers with 3 GB each. Paused peers turned a read of 1.1 s into 12 s, the busiest worker uploaded 13
times its downloads, and every fetch had an extra round trip even at an idle site. So it could not be on by default.

## Finding a holder

| Option | Verdict |
|---|---|
| One announcement per pack | 700 per job, or 58,000 per second. Not built. |
| A fixed set of peers, asked in turn without knowing what they have | Unrelated jobs and blocked ports cost round trips on every read. Not built. |
| Inventories of block hashes | Up to 1 MB per peer, too much for a job of 40 MB. Not built. |
| **Peer sets, and inventories of pack ranges** | About 15 bytes per fetch, sent as the growth of a log. |

A worker announces twice a second, whatever it fetches, to the same two proxies as all others. It gets eight addresses, keeps 16 peers, and
replaces those that deliver nothing. All of that is off the read path, and a peer that has not sent an inventory is never asked for a block.
That one rule covers blocked ports, paused workers, workers of 0.1.0 and unrelated jobs.

Peers no longer hold requests for blocks that they are still downloading, which removed the serial numbers that prevented cycles. Instead
a worker has at most 4 MiB in flight at the proxies while peers are useful, matches the rest against new inventories, and picks at
random if the proxies are slow. The cost is that proxies send more than one copy: 17.9 GB to 400 workers, against 1.5 GB. Some of that is by
choice, because a worker prefers the proxies while they are twice as fast. I did not measure the random order by itself.

## When are the proxies loaded?

| Signal | Verdict |
|---|---|
| Bytes per second | Needs the link's capacity, which a virtual machine does not know. Not built. |
| The proxy's send queues | A slow worker fills them too. Not built. |
| **The mean number of workers that wait for a fetch** | Rises with demand and with slowness alike, and the announcements can carry it. |

With the threshold of 3, the proxies sent about 80% of the bytes of 100 scipy starts in a minute, and 10% of those of 100 large jobs.

## Results

[release-storm.md](release-storm.md) has the start times and the faults. On its 400 machines, with 3 GB each:

| | 0.1.0 | Peer sets |
|---|---|---|
| Announcements per worker | 208 | 22 to each of two proxies |
| Highest ratio of uploads to downloads | 10.0 | 3.0 |

**A wrong estimate:** 208 announcements per worker would be 17,000 per second at 5,000 workers, not 62,000.

**5,000 clients,** 50 on each of 100 machines, arrived within 60 s at two cold proxies of 8 vCPUs. Each had the real fetcher, peer exchange and disk
cache, and made 8,000 fetches, paced over 5 s. Scaled down: blocks had 64 bytes, there was no mount, and so only the windows' request
limits applied, and no link was full. One run:

| | |
|---|---|
| Job time: p50, p99, max | 5.02, 5.18, 6.05 s; none failed |
| Requests to peers; to proxies | 38.6 million; 1.43 million |
| Announcements per proxy | 57,100, or 950 per second |
| Cores per proxy, block requests included: mean; busiest 5 s | 0.9; 1.15 |
| Inventories per client | 89, with 1.9 MB in all |

Three workers of 0.1.0 and three new ones ran together on one machine, once with old proxies and once with new ones. No job failed. Those that
matched their proxies exchanged blocks, and the others used the proxies.

## Not done

The large job makes 7,000 to 9,000 requests of about 150 KB. One request to a peer could carry several fetches. I estimate a gain of 7% of the worker's
CPU time, and the response could no longer use `sendfile`.
