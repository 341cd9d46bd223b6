# WAN connections and the fetch window

> Its steps 1, 2 and 4 are superseded by [cold-start.md](cold-start.md).
> Its use of libcurl is superseded by [http-transport.md](http-transport.md).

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

[cold-start.md](cold-start.md) later revised steps 1, 2 and 4.

1. **A window for hints that follows the path.** It starts at 8 packs, grows while the time to a first byte shows no
   queue, shrinks while it shows one, and stays within 1.5 to 3 bandwidth-delay products. Demand may exceed it.
2. **A pool of its own for objects.** libcurl reuses the first idle connection, which is the warmest, and the manifest
   long poll would have held exactly that one.
3. **Twelve connections opened at start,** each warmed with 1 MiB of padding and then touched every two minutes, if the
   upstream is at least 5 ms away.
4. **On the server, BBR returns to its startup phase** before a response that exceeds the congestion window.

## Measurements on the proxy

`bench/run wan-miss` at 100 ms on an idle machine, three runs. "First window" had steps 2 and 3 without padding, and a
window that started at 16 packs and always aimed for three bandwidth-delay products.

| | 47c292e: 16 fetches | First window |
|---|---|---|
| First miss, ms | 942 to 944 | 807 to 812 |
| Later misses, also after 12 s idle, ms | 161 to 181 | 161 to 189 |
| Hints at 5 Gbit/s, Mbit/s | 1,566 to 1,575 | 2,347 to 2,701 |
| Hints at 1 Gbit/s, Mbit/s | 758 to 772 | 716 to 760 |
| A miss during those hints, median ms | 205 to 276 | 316 to 417 |
| The same at 100 Mbit/s | 286 to 294 | 1,010 to 2,055 |

So the first window won on a fast path and lost on the others. Three products overflow a queue that holds one, and the
losses left single connections slow: real jobs showed packs that took 1 to 3 s on an idle link. Hence the queue rule, the
smaller start, and step 4. I had also rejected padding as a gain for benchmarks only, until the jobs' traces showed that
the 0.8 s is paid again whenever concurrency passes its previous maximum, and so after every restart of a replica.

| Cold job, s (two runs each, load average 50) | First window | Queue rule and step 4 | And padding |
|---|---|---|---|
| torch | 14.7, 17.1 | 15.3, 16.2 | 13.4, 15.8 |
| torch with a profile | 8.9, 9.0 | 8.1, 9.9 | 7.7, 9.8 |
| root with a profile | 17.9, 18.1 | 18.2, 19.8 | 17.0, 17.5 |

The final version at 1 Gbit/s, in one run of `wan-miss` on a busy machine: first miss 267 ms, later ones 166 to 184 ms,
196 ms during hints, and hints at 682 Mbit/s. So demand is faster and bulk a tenth slower than with 47c292e.

Padding gains about a second. The other two changes are within this noise, and so was starting at 8 packs instead of 16.

## Not done

- **Fetching the rest of a slow pack on another connection.** It would need partial bodies from the client.
- **Splitting a pack into ranges over several connections** would take about four round trips instead of eight, again
  only on new connections, and would multiply the requests that a static server or CDN sees.
- **HTTP/2** has one congestion window to warm, but one connection carries only about 28 MB/s at 100 ms with the default
  4 MiB send buffer.

## The LAN wants the opposite

On a host whose default is BBR, choosing CUBIC for the workers' connections cut the proxy's CPU time per 128 KiB range
from 68 and 76 us to 53 and 51 us (256 connections), and from 107 and 108 us to 87 and 77 us (one connection), in
alternating runs on a busy machine.
