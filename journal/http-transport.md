# One HTTP transport

**Problem.** There were two clients. libcurl served everything but a reader's own miss, which used a blocking socket because
libcurl took about 600 us against 340 ([miss-latency.md](miss-latency.md)). The blocking one parked a thread per request and had no
failover. libcurl kept an address for 60 s, counted a lookup against the connect timeout, and reused a dropped connection until
the request timed out. Its many dependencies also stood in the way of a static binary.

| Option | Verdict |
|---|---|
| libcurl alone | Rejected for the latency above. The failure model also needs to choose, replace and tune single connections |
| Boost.Asio, as in the server | Rejected on paper: a request cannot start on the caller's thread without a lock around every handler |
| **epoll with Beast's parser, Boost.URL and OpenSSL** | Chosen. The loop is about 160 lines |
| c-ares for names | Rejected on paper: it ignores NSS modules, which sites use for their own hosts |
| **`getaddrinfo` on one temporary thread per name** | Chosen. A first pass sets the resolver's timeout to 1 s instead of 5 |

A caller that finds the loop idle takes its lock and sends the request itself. The response wakes the loop's thread, which
verifies it and runs the callback. A body of known size is received in place.

## A single miss

Medians of 300 reads of a 64 KiB file from a warm proxy on loopback, with `--no-prefetch`, alternating between the two mounts.
The figures include the asynchronous read path. The machine had 32 cores and a load average of 55 and of 100 to 300, so nothing polled.

| | Microseconds, six series |
|---|---|
| First version; 19ae344 beside it | 863 to 989; 806 to 889 |
| No early wake-up of the loop after a poll that found nothing; 19ae344 | 884 to 1,051; 867 to 1,075 |

So a miss on a full machine is still about 4% slower, probably for its one extra thread switch. An idle machine was not available for this comparison.

## Dead connections

| Sign | Used for |
|---|---|
| Two TCP retransmission timeouts on a used connection | Every request. It takes about 0.7 s on a LAN, and a slow server cannot cause it |
| No byte for 1 s | Objects only. It also catches relays that acknowledge and then drop. The first request stays open, since the server may just be slow |

The other idle connections are closed only if the new one answers first. Closing them on suspicion would cost a proxy its
warm WAN connections at every pause of a replica. Six reads after a firewall dropped 32 connections took 1 s in all; with 19ae344,
two of them failed and they took 30 s.
