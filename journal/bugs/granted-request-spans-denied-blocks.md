# A granted request spans denied blocks

## Found

A model, by reading the code.

## Symptom

If a worker was granted two blocks of a read, and another worker those between them, the proxy sent the latter twice.

## Cause

A request to the proxies is one range, from the first granted block to the last.

## Fix

The worker requests one run of adjacent granted blocks at a time.

## Tests

`PeerSchedulerTest.ARequestToTheProxiesSpansNoDeniedBlock`.

## Cost

A LAN round trip per further run. `zenith-storm-simulation` shows neither a gain nor a loss, in three seeds each. With `--workers 32 --proxies 1
--proxy-mbit 200 --job-mb 40`, the slowest job took 2.73, 2.68 and 2.55 s before, and 2.67, 2.61 and 2.55 s after, at 1.15 to 1.23 and 1.15 to 1.20
copies. With `--workers 200 --proxies 2 --proxy-mbit 1000 --job-mb 100`, it took 1.65, 1.81 and 1.21 s, and 1.69, 1.88 and 1.21 s.
