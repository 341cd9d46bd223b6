# Comparing with CernVM-FS's file bundles

**Problem.** Earlier comparisons used CernVM-FS 2.12, which fetches only on demand. Version 2.14 added file bundles: opening a trigger file
makes the client prefetch a published list of whole files. A fair comparison gives it bundles wherever Zenith has a profile.

**The build.** CernVM-FS 2.15.0 in development (its commit 51d4dd55 of 2026-12-29), with `-O2` instead of `-Os`, Nettle 3.10 from conda-forge
and otherwise Debian 12's libraries. A compile-time check for LibreSSL was removed to link OpenSSL. Symlink caching is on.
FUSE passthrough is off, as by default, and was not tried.

## Configuring the bundles

The client queues paths in a pipe of 64 KiB and drops those that do not fit, so one bundle for a whole job is only partly fetched.
The benchmark therefore splits the opened files, in order of first use, into bundles of 28 KiB, each triggered by a file near the start of the previous one.
The client's limit of 16 connections is a constant. These are single runs of torch with a cold proxy, except the two medians of three.

| Configuration | Seconds |
|---|---|
| No bundle (median) | 134.5 |
| One bundle, 16 threads | 55.9 |
| Chained bundles, 8 threads (the default pool size) | 20.2 |
| **Chained bundles, 16 threads** (median) | 12.2 |
| Chained bundles, 32 threads | 14.3 |

## Results

```sh
bench/run start --job JOB --local --zenith build/zenith --cvmfs --lan-rtt-ms 0.3 \
    --state cold-proxy --state warm-proxy --repeats 3 [--profile own]
```

The WAN has a round trip of 100 ms. Times are seconds: the median and range of 3 runs, or of 12 for local disk. Bytes are those with a cold proxy.
Zenith is a development build from shortly before 0df5d01. No job failed.

The 32-core machine was busy, and the commands ran concurrently; without a profile, so did the repeats of scipy, torch and gcc.
The load average was 21 to 102 without a profile and 20 to 55 with one, so the warm-proxy times of the two modes are not comparable.

| Job | System | Cold proxy | Warm proxy | WAN MB | LAN MB |
|---|---|---|---|---|---|
| scipy | Local disk | 3.6 (3.0-6.3) | | | |
| | Zenith | 11.1 (11.0-11.1) | 8.0 (7.8-8.1) | 241 | 88 |
| | CernVM-FS | 269.3 (269.2-269.4) | 16.2 (15.5-17.8) | 94 | 96 |
| | Zenith, profile | 5.5 (5.3-5.7) | 4.0 (3.7-4.5) | 202 | 76 |
| | CernVM-FS, bundles | 19.8 (19.5-20.1) | 7.7 (7.2-8.2) | 119 | 121 |
| torch | Local disk | 2.6 (2.3-2.9) | | | |
| | Zenith | 8.5 (8.4-8.6) | 5.7 (5.4-5.9) | 328 | 72 |
| | CernVM-FS | 134.5 (134.2-134.7) | 10.4 (10.3-10.6) | 139 | 141 |
| | Zenith, profile | 5.5 (5.2-5.6) | 2.9 (2.8-3.1) | 202 | 59 |
| | CernVM-FS, bundles | 12.2 (12.1-12.6) | 5.2 (4.9-5.6) | 209 | 212 |
| root | Local disk | 4.4 (3.6-6.2) | | | |
| | Zenith | 18.0 (16.5-18.7) | 13.4 (12.1-14.4) | 530 | 299 |
| | CernVM-FS | 71.7 (71.2-75.3) | 15.0 (12.8-15.8) | 326 | 330 |
| | Zenith, profile | 9.6 (9.5-10.0) | 5.5 (5.2-5.7) | 412 | 272 |
| | CernVM-FS, bundles | 13.7 (12.5-14.0) | 8.2 (7.6-9.0) | 366 | 370 |
| gcc | Local disk | 6.8 (5.5-9.4) | | | |
| | Zenith | 10.1 (9.2-10.9) | 7.4 (6.9-7.7) | 68 | 28 |
| | CernVM-FS | 278.4 (278.1-279.5) | 17.2 (14.7-17.4) | 29 | 30 |
| | Zenith, profile | 8.0 (8.0-8.6) | 7.6 (7.2-7.7) | 66 | 22 |
| | CernVM-FS, bundles | 23.2 (22.5-23.8) | 9.5 (9.5-10.6) | 29 | 30 |

With a cold proxy, Zenith is 14 times as fast when neither system has a list of files, but only 2.4 times when both do (geometric means;
1.4 times for root). With a warm proxy the factors are 1.8 and 1.6. CernVM-FS with bundles beats Zenith without a profile on root,
and narrowly on scipy and torch with a warm proxy. Zenith moves fewer LAN bytes in every case, and more WAN bytes in all but torch with a profile.
