# How often an unhealthy mount retries

## Problem

After an I/O error, a mount is unhealthy until it has fetched the failed object. It retries by itself, since a drained node runs no job. It waited 2 s
between retries, and `zenith probe` waits 3 s for a recovery. That left 1 s for the fetch, so a probe could fail on a loaded node whose source was back.

## Options

A health check starts a retry: the mount's own each second, and a probe's ten a second. The downloads were counted for one pack that the only source
corrupts. Each retry fetches it four times.

| Interval | Time that a probe leaves for the fetch | Downloads in 20 s without a probe |
|---|---|---|
| 2 s | 1 s | 28, calculated |
| 250 ms | 2.7 s | 80. For a pack of 2 MiB that is 8 MiB/s from each affected worker, for five minutes. |
| **250 ms while checks are under 250 ms apart, else 2 s** | 2.6 s | As for 2 s |

A flag in the status request would name the probe exactly, but would pass through three interfaces. Any other caller that polls so often also waits
for a recovery. `ReadHealthTest` checks both intervals.
