# A demanded range ahead of its pack

> The early range is now an ordinary cached range: see [partial-packs.md](partial-packs.md).

**Problem.** A proxy answered a miss once it had the whole pack. At 200 Mbit/s and 250 ms, 300 scattered small files of ROOT took 10.7 s, and
moved 86 MB across the WAN for 1.2 MB of content. Each serial miss paid a round trip, and then the transfer of 2 MiB.

| Option | Verdict |
|---|---|
| Fetch only the range | Not built. The pack is speculation that pays: 300 files lie in about 30 packs, so the misses would multiply |
| Stream the pack, and answer when the range has passed | Not built. Saves half the transfer on average, and needs partial bodies from the HTTP client |
| Workers send the blocks' hashes, so that the proxy verifies and caches blocks | Not built yet. It is what fewer WAN bytes need, but helps no released worker |
| **Fetch the range beside the pack, and pass it on unverified** | Chosen. The worker verifies each block anyway. It repeats a corrupt one with `no-cache`, which waits for the verified pack |

The range uses the connections for packs, because those for catalogs are warmed for only 64 KiB. It is not fetched once the pack's request has been
sent, since the pack then arrives about as soon. While the pack is queued, its ranges may add up to a quarter of it.

## Measurements

`bench/run start --state cold-proxy` on a loaded machine, alternating, without traces.

| Job | WAN | Before, s | After, s | WAN MB |
|---|---|---|---|---|
| `scattered --files 300 --tree-files 20000`, two runs | 200 Mbit/s, 250 ms | 7.7, 7.8 | 6.3, 6.4 | 74 in both |
| `scipy`, three runs | 1 Gbit/s, 100 ms | 8.7 to 9.5 | 9.0 to 9.7 | 218 in both |

On a separate 32-core VM, with the job starting while the proxy's padding still crossed the link, the first row took 10.0 to 10.1 s before and 7.9 to 8.4 s
after, in three alternating runs of 6eae2a9b and 251e4a33.

The target was half the time, and this cannot reach it: the serial round trips remain, and only more speculation removes those. On the faster link
a pack adds little to a round trip, and the heuristics have hinted most packs before a read needs them.
