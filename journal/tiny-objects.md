# A thousand tiny packs at a cold site

**Problem.** 1,000 module files of 1 KiB that arrived in one publish each are 1,000 packs. Reading them all at a cold site, 100 ms from its replica, took
3.6 and 4.5 s in two runs. Lmod writes a cache for each user if that exceeds 2 s.

The worker hinted the packs in time. The job advanced by about 30 files per round trip, which is the proxy's window of 16 MiB divided by the
512 KiB that any fetch reserved. Only deliveries of large objects grow a window, so that of small objects never did. A hint also waited nine round trips
for a connection that had left slow start, which an object of one initial congestion window does not need.

| Option | Verdict |
|---|---|
| Merge tiny packs at a later publish | Not built. It rewrites content that caches hold, and helps no existing repository. |
| One request for many objects | Not built. A static server cannot answer it. |
| **An object of up to 12 KiB reserves 128 KiB, and does not wait for a warm connection** | Chosen: 1.7 and 2.0 s, and 6.4 s in a third run, at a load of 140 on 32 cores. A proxy may now hold 128 connections to a replica for such objects. |

On an idle machine a Python reader still took 2.6 to 3.1 s, and the mount used 6 CPU s. Each first read listed the packs of all 1,000 neighbours again, and searched
that list for each of them. It is now a set, and the read of a predicted tiny pack starts no search. That took the mount to 0.3 CPU s, and the reader to 1.5 to 1.8 s in
three runs at a load of about 90.
With `grep -r` at loads of 200 to 260, six runs took 1.5 to 6.3 s, so the limit of 2 s is not confirmed. Each file is still a serial fetch from the proxy.
