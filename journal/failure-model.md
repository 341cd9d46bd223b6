# One failure model for slow and faulty sources

> Its structure is superseded by [fetch-state-machine.md](fetch-state-machine.md), which keeps its rules.

**Problem.** At 19ae344, jobs failed although a source could deliver. Of 256 jobs behind a working 200 Mbit/s WAN, 26 got `EIO`.
`zenith prefetch` failed alone at 50 to 200 Mbit/s and retransmitted a third of its segments. A proxy with a hung disk turned a
job of 0.8 s into 136 s. The causes were that a queued request looked like a dead proxy, that windows had floors of 8 to 64 MiB
whatever the link, and that every timeout was blamed on the replica. This revises [failover.md](failover.md);
[docs/failures.md](../docs/failures.md) has the result, and [fetch-state-machine.md](fetch-state-machine.md) its present structure.

All figures are single runs over the delay line, whose queue holds one round trip, at 100 ms unless stated. The machine had
32 cores and a load average of 30 to 80. Goodput includes the command's start.

## Progress

| Option | Verdict |
|---|---|
| Longer timeouts | Rejected on paper: any backlog can exceed them, and failover gets slower |
| The `/health` probe of 19ae344 | Deleted. A proxy without disk or WAN answers it |
| Streaming unverified bytes to the worker | Rejected on paper: a queued request has none |
| **Interim responses with status 102 that carry the upstream's rate** | Chosen. A failed write also tells the proxy that the worker is gone |

The request for reports was first an ordinary header. Python's `http.client` takes status 102 for the final response, so a relay
built on it would hang. It is now a `Connection` option, which relays remove.

**Blame.** After a stall, the worker tries one route with another replica and one with another proxy. Changing both at once
would find a working route but not the culprit. A wrong trial is nearly free, because it crosses the broken hop.

**Slow sources.** A trial must reach twice the slow route's *total* rate. Compared with one connection of it, any new connection
through a shared bottleneck would look faster. Reads from a replica at 500 B/s, 50 KB/s and 400 KB/s all took 1.5 to 1.6 s.
Three replicas behind one link of 5 Mbit/s then showed false verdicts: one early reading of 9 KB/s demoted the first, the transfers
spread, and each share looked slow in turn. 32 MiB took 76 to 92 s against an ideal 57. Judging by the highest reading during the
trial, rarer trials and more tolerance for one paused connection brought that to 64 to 72 s, with no replica demoted in three runs.

## The link's rate

The window is a quarter of a second of data, with at least four transfers. That many BBR senders overflow a short queue, so the
receiver also limits the sum of its TCP windows to 1.5 bandwidth-delay products with `TCP_WINDOW_CLAMP`. Unpatched Linux 5.14 is
not expected to apply that to an open connection; it then only loses more packets. That kernel was not tested.

The first version looked finished with a backlog, at 87 to 96% goodput from 2 Mbit/s to 1 Gbit/s. One sequential reader
showed three faults:

| Case | First version | Cause | Change | After |
|---|---|---|---|---|
| 5 Mbit/s | 48% goodput | The limit followed the rate and the rate followed the limit, downwards | Only packet loss sets or lowers the limit | 87 to 92% |
| 20 Mbit/s with read-ahead | 36% | Speculation got a ninth of the window, and BBR kept that rate after the promotion | Equal shares | 83 to 85% |
| 20 Mbit/s without | 23% retransmitted | The replica restarted BBR before every pack | Not on a lossy connection | 2 to 2.4% |

Most remaining loss falls in the first seconds, before the rate is known. An initial window of 32 packs retransmitted 3.6% of
600 MiB at 200 Mbit/s, and one of 8 packs 1.7%.

| Final version, runs of about a minute at a load average of up to 370 | 2 Mbit/s | 5 | 20 | 50 | 200 | 1,000 |
|---|---|---|---|---|---|---|
| `zenith prefetch`: goodput, % | 96 | 95 | 96 | 94 | 96 | 91 |
| Retransmitted, % | 2.9 | 1.3 | 1.1 | 0.9 | 0.7 | 0.4 |
| `zenith publish`: goodput, % | 89 | 85 | 86 | 75 | 90 | |
| Retransmitted, % | 3.4 | 2.7 | 1.4 | 2.1 | 1.5 | |

At 5 Gbit/s, 6,000 MiB reached 78% with 1.3% retransmitted. The first 3 s of its 13.7 were the growth of the proxy's window.

A publish on 16 BBR connections retransmitted 15 to 17% from 5 to 200 Mbit/s. It now uses CUBIC, and as many connections as
finish a batch in 4 s; the two changes were not measured apart.

**A failed attempt:** warming one WAN connection first, and the others only if it was fast. A miss one second after the proxy's start
then took 940 to 990 ms instead of 250. All padding starts at once again, and is abandoned after 15 round trips and half a second.

## Speculation on a slow link

A suspended transfer closes its connection and later asks for the rest. Pausing the reads instead would let the sender fill the
receive buffer first. Seconds for Python to import nine modules through a worker's link of 10 ms:

| | 5 Mbit/s | 20 Mbit/s |
|---|---|---|
| `--no-prefetch`, over all series | 12.2 to 13.5 | 4.9 to 5.8 |
| Suspend, and resume after 250 ms without demand or at any promotion | 22.8 | 7.6 |
| And one block per speculative request, and an initial window of 256 KiB | 18.1, 22.4 | 5.1 |
| And small requests one at a time | 19.5 | 6.8 |
| **And no speculation for twenty times the cost of a preemption** | 12.3 | 6.1 |

The last row also has the new prefetch planner, so its gain is not isolated. **A wrong guess** was that preemption makes speculation
free. Each one left a burst in the queue, and the reader's packets were lost behind it.

## Not done

- 10 Gbit/s was not measured, because the delay line carries about 7.
- Each proxy has one queue per replica, although all usually share the site's link. Demand in one does not suspend speculation
  in another.
- Between 60 and a few hundred Mbit/s, demand shares the link equally with the speculation that is already in flight. Forty
  random reads at 100 Mbit/s took 21.1 s against 16.0 s without prefetching; at 50 and 200 Mbit/s the times were equal.
