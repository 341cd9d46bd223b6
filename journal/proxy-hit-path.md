# The proxy's hit path

**Problem.** The reference storm moves 0.9 Tbit/s through a site's proxies. Squid used 13.7 CPU seconds per GB on a
32-mount storm of CernVM-FS, which would mean 1,500 cores. The floor is what the kernel needs for `sendfile`.

## Design

- One Asio event loop per core. Beast only parses; the response is one `send` with `MSG_MORE` and one `sendfile`.
- A hit is answered inside the handler call, with no thread hand-off. It opens no file (see [disk-cache.md](disk-cache.md)).
- A separate thread accepts and deals connections out in turn. `SO_REUSEPORT` would have let a second proxy bind the
  same port silently, and a busy loop would delay its share of new connections, including health probes.
- A connection yields after 1 MiB, and buffers no body, so a slow reader costs a socket and about 3 KB.
- Timeouts are a sweep every 500 ms, not a timer per request.

## Results

`bench/run proxy-load` on an otherwise idle 32-vCPU AMD EPYC VM, over loopback, three runs. Ranges of 2 MiB packs with
Zipf popularity and exponential sizes. nginx serves static files with cached descriptors, which is less work than a cache.

| Case | Zenith GB/s | CPU s/GB | nginx GB/s | CPU s/GB |
|---|---|---|---|---|
| 1 core, mean 128 KiB | 3.18 to 3.41 | 0.29 to 0.31 | 2.70 to 2.96 | 0.31 to 0.34 |
| 1 core, mean 40 KiB | 1.35 to 1.60 | 0.61 to 0.73 | 1.12 to 1.22 | 0.74 to 0.79 |
| 4 cores, 128 KiB | 10.6 to 11.1 | 0.35 | see below | 0.40 to 0.42 |
| 8 cores, 128 KiB | 20.5 to 21.1 | 0.36 | see below | 0.48 to 0.51 |
| 8 cores, 10,000 connections | 19.7 to 20.1 | 0.36 to 0.37 | 20.6 to 22.6 | 0.32 to 0.35 |

Squid answered the 128 KiB requests at 0.21 to 0.25 GB/s and 3.9 to 4.8 CPU s/GB.

- `perf` puts 87% of the proxy's time in the kernel (nginx: 90%), so at most an eighth is left to gain in user space.
  io_uring was therefore not tried: it would save system call entries, not the TCP work behind them.
- With 256 connections, 4 or 8 nginx processes stayed at 3.2 GB/s on less than two cores. I did not find the cause, and
  do not count it as a win.
- With 10,000 connections nginx is 4 to 13% ahead. Its processes share nothing, while these loops share the cache
  index's mutex and the metrics' counters; that is the suspect, not a measured cause.
- Leaving BBR for CUBIC on the LAN gained a quarter by itself; see [wan-connections.md](wan-connections.md).

## CPU time in a storm

Each proxy of a storm of 40 machines used 20 CPU s to send 1.5 GB. `perf` on one of two proxies, during eight jobs of 190,000 files, showed why:

| Share | Work |
|---|---|
| 49% | Trace reports. Every proxy expanded each worker's report, about 0.3 s each, before it could tell a duplicate, and an admitted one again |
| 16% | The lookup of a hit, mostly `mmap`, `mincore` and `munmap` of the whole pack, which keep `sendfile` from blocking the event loop |
| 9% | `sendfile` |

So that cost grows with the workers and their files, not with the bytes. A proxy no longer expands reports, and checks only the pages of the requested
range. Remembering the result for 250 ms would save all three calls, but failed the test that an evicted entry is never offered for `sendfile`.

## Misses

- **Verify, store, then serve.** Streaming a miss to its waiters would save 17 ms at 1 Gbit/s, but would send unverified
  bytes, and would make each slow reader pin 2 MiB.
- **Hedging on silence was rejected.** A proxy that waits for the WAN is as silent as a paused one, and a second proxy
  would fetch the pack again. Workers probe `/health` instead, and fail over only when that is silent too.
- **One success answers every waiter, whichever replica it named.** That hid a stalled replica from the workers: their
  first request, naming it, succeeded once their hedged request did, so they kept it and paid 3 s for every miss. The
  history checker found it. A worker now demotes a replica for which it had to hedge.
- **A speculative priority for read-ahead was built and removed.** A reader can join a read-ahead request, and would
  then have waited behind the hints.
- **Hints of different requests take turns.** First in, first out would put a job's few urgent hints behind the 1,500
  packs of another job's profile.
