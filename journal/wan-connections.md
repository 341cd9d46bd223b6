# WAN connections and the fetch window

**Problem.** The layout model charged one round trip for a 2 MiB pack. With real packet delay (100 ms, 1 Gbit/s), the
first pack on a connection took 810 ms, and a cold job waits for dozens of packs one after another.

## What TCP does

Raw sockets over the delay line, one run per column, milliseconds for 2 MiB. The floor is 118.

| | BBR | CUBIC | CUBIC, `tcp_slow_start_after_idle=0` |
|---|---|---|---|
| First, second and third pack on a connection | 831, 173, 160 | 813, 205, 119 | 810, 203, 119 |
| After 1 s idle | 154 | 308 | 119 |
| After 12 s idle | 154 | 810 | 119 |
| First pack after six 30 KB responses | 599 | 611 | 612 |
| A lone pack after a burst on 16 connections | 154 | 507 | 118 |
| The same after 32 connections | 409 | 712 | 119 |
| The same after 64 connections | 571 | 711 | 610 |

| Seconds for 128 packs with BBR (floor 2.3) | 8 connections | 16 | 32 | 64 |
|---|---|---|---|---|
| New connections | 4.25 | 3.26 | 2.97 | 3.08 |
| Used connections | 3.32 | 2.62 | 3.05 | 3.18 |

- A pooled connection is not a warm one: with stock settings it is back in slow start after a pause. A process cannot
  change that sysctl, but it can choose BBR per socket, which ignores it. So origin and replica do. BBR's pacing costs
  35 ms a pack against CUBIC with the sysctl; that is the price of needing no host configuration.
- **A wrong guess:** that more connections can only help. Past about three bandwidth-delay products they add no
  throughput, and each learns such a small share of the link that later misses take three or four times as long.

## What the proxy does

1. **A window of three bandwidth-delay products** for hints, and twice that for demand, from the measured delivery rate
   and shortest time to a first byte. It shrinks only when that time also shows a queue: by rate alone, the first wave
   of cold connections would have cut it from 16 packs to 6.
2. **A pool of its own for objects.** libcurl reuses the first idle connection, which is the warmest, and the manifest
   long poll would have held exactly that one.
3. **Twenty connections opened at start** and touched every two minutes, if the upstream is at least 5 ms away.

@@WAN@@

## Not done

- **Padding traffic at start** would save the first miss 0.6 s. A proxy runs for months, so only benchmarks would gain.
- **Splitting a pack into ranges over several connections** would take about four round trips instead of eight, again
  only on new connections, and would multiply the requests that a static server or CDN sees.
- **HTTP/2** has one congestion window to warm, but one connection carries only about 28 MB/s at 100 ms with the default
  4 MiB send buffer.

## The LAN wants the opposite

On a host whose default is BBR, choosing CUBIC for the workers' connections cut the proxy's CPU time per 128 KiB range
from 68 and 76 us to 53 and 51 us (256 connections), and from 107 and 108 us to 87 and 77 us (one connection), in
alternating runs on a busy machine.
