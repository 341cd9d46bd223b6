# The storm of 190,000 files on 40 machines

**Question.** With per-directory traces, watches, block claims and live traces, is the slowest of 40 separate workers within 1.5 times its lower bound when they
arrive within 60 s, and within 2.5 times when they arrive within 1 s? With 0.4.0 it was 5.2 and 6.7 times. One machine cannot answer that: each worker needs eight cores and 4 GB of page cache.

Virtual machines with 8 cores, Linux 7.3 and untouched memory: two proxies, a LAN of 2 ms, and a WAN of 100 ms and 1 Gbit/s. Traffic passes through tunnels that use the
machines' cores. The history, of eight workers, lacks the rarest of four variants. Each row is one run, and jobs check every byte.

| Code | Arrivals | p50, s | Slowest, s | Mount's CPU s | Remark |
|---|---|---|---|---|---|
| 0.4.0, on other machines | 60 s | 8.8 | 22.1 | 40 | |
| f5b528cb | 20 s, 8 workers, no history | 26.0 | 32.2 | 53 | 0.4.0 took 53.0 and 67.8 s |
| f5b528cb | 60 s | 13.7 | 35.3 | 54 | The slowest job had 184 s of steal time, and the next 98 s. The bound's p99 was 8.3 s. |
| f5b528cb | 1 s | About 19 | About 37 | | Read from the mounts' counters, because the run was ended before it wrote its results |
| 70320816, on other machines | 20 s, 8 workers, no history | 40.7 | 48.8 | 55 | Slower; the [peer rules](saturated-links.md#a-cold-site) were not shown to be the cause |
| 70320816 | 60 s | 10.8 | 33.2 | 40 | 5.3 times the bound of 6.3 s, which only 20 machines measured |
| 70320816 | 1 s | 19.6 | 36.2 | 49 | 5.8 times the bound. The slowest job had 185 s of steal time. |
| 70320816 | 4 s, one proxy killed after 2 s | 30.2 | 44.5 | 50 | 268 MB on the WAN, against 273 without a fault. No control with that window. |

**The gains on one machine did not carry over.** That benchmark runs one job at a time, and hid three costs:

- A mount served 95,000 to 185,000 requests, nearly all from its own preloader: absent names and listings. On these machines, waking a thread on another core is expensive.
- Once live traces of other variants existed, a seen variant preloaded their absent names too, and its misses rose from about 50 to up to 650.
- Jobs of the unseen variant stored up to 6.3 GB of pages for a release of 3.7 GB.

With 70320816, the most common variants make 100,000 requests again, and late arrivals without steal time take 6 to 9 s. But **no push had begun when the storms started,** 15 s after
the publish, so the early jobs waited for the WAN. With f5b528cb the proxies had 274 of 311 MB by then. The variant without history, and one other, still make 180,000 requests.

In the first series, one machine that was too slow to measure its bound held a barrier for 400 s, which cost the other planned storms.

## Was 70320816 slower?

Its series and that of f5b528cb ran on different machines, so only one set of machines could tell. Eight workers ran e6e365af, which has [two fixes](partial-packs.md), and then f5b528cb, once each.
Cells are p50 and the slowest job, in seconds.

| Code | No history, within 20 s | The next release, within 1 s | WAN MB before that storm, of all |
|---|---|---|---|
| e6e365af | 26.6, 38.1 | 9.3, 15.7 | 257 of 259 |
| f5b528cb | 30.6, 37.9 | 9.3, 16.5 | 263 of 263 |

The push works, and neither a loss nor a gain shows. The 40 machines were not run again, so their rows for 70320816 include a missing push.
