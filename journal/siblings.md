# Siblings: two copies, and one WAN fetch

**Problem.** Each pack had one proxy. When that failed, the survivor fetched its share across the WAN again: 784 MB against 225 in a storm
of 40 machines, whose median start rose from 11 to 23 s. That run had no control with the same arrivals. Without any fault, three proxies on one
congested link carried up to 2.4 times the packs ([Z102](bugs/Z102-packs-cross-the-wan-repeatedly.md)).

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Who copies | The holder tells the second proxy after each fetch | A message to a proxy that is down is lost, and a restart needs a second mechanism |
| | Each proxy pushes two shares | Twice the WAN bytes, and it covers no pack that was fetched on demand |
| | **Each proxy polls its siblings' logs** | Chosen. A restart reads from the start, and the poll shows whether the sibling responds |
| What | Everything | Halves the cache even for a lone `tar` or `zenith prefetch` |
| | Packs above `--hot-rate` | With peer exchange a proxy sends each block about once, so no pack of a storm is hot |
| | **Pushed, or named by two workers** | Chosen. Hints count, because a storm's packs arrive long before they are read |
| Own rank | From the listening address | Wrong behind NAT and for `:3128` |
| | **Siblings state the URL that they use** | Chosen. No new option |
| Z102 | Workers compare no proxies | 1.01 to 1.20 times the packs earlier, but released workers keep comparing, and no worker would leave a slow proxy |
| | **A proxy forwards a miss to the owner** | Chosen. A hedge then costs only LAN bytes, whatever the worker's version |
| Purges | Ask a replica whether it still has each copied pack | A WAN request per copy, and no copies in an outage |
| | **Each request states the sender's purge state** | Chosen. An inventory is applied once, so a later copy from a lagging sibling would have stayed for good |

## Measurements

`bench/run successor --pair synthetic --scenario seen --proxies 2 --files 1500 --mean-file-size 150000 --workers 12 --window 2 --lan-rtt-ms 2 --lan-mbit 2000
--wan-mbit 200`, with peer exchange and a fault after 1.5 s. Three alternating runs on a 32-core VM that also ran four other cases; the commits differ in
other changes too. The site holds the release, about 78 MB, before the storm. Each cell has the slowest job's seconds, and the WAN MB during the storm.

| Fault | 6eae2a9b | 251e4a33 |
|---|---|---|
| None, the control | 2.0, 2.2, 4.7 s; 0, 0, 9 MB | 1.8, 2.0, 2.0 s; 0 MB |
| One proxy killed | 3.6, 3.7, 5.0 s; 35 to 41 MB | 1.9, 2.2, 2.4 s; 0 MB |
| One proxy paused | 4.3, 5.4, 8.5 s; 37 to 49 MB | 3.2, 3.3, 3.4 s; 0.1 MB |

What remains of a pause is the time in which a worker waits before it hedges.

The script for Z102 has 20 mounts, three proxies and two replicas behind 100 Mbit/s. One proxy carries 1.01 times the packs. The machine was loaded.

| Change | WAN bytes per byte of packs |
|---|---|
| None | 1.39; earlier runs 1.04 to 2.05 |
| Forwarding | 1.10, 1.19 |
| Also a budget per proxy for second fetches from another replica | 1.05, 1.06, 1.13 |

**A wrong guess** was that forwarding would be enough. Each worker also compares replicas when its proxy reports under 4 MB/s, and each of three
proxies gets a third of the link. A worker's budget for that is small, but twenty budgets add up. What remains probably follows stalls of single
connections on the lossy link: the mounts sent 72 to 117 hedges.

## Costs and limits

- A miss costs one more LAN round trip, and up to 0.9 s in the first second of a sibling's pause.
- An idle proxy sends ten requests a second to each sibling.
- Shared packs take twice the disk space.
- While a proxy is down, its packs have one copy. A third proxy makes none, because a rolling restart would copy a third of the cache at each step.
