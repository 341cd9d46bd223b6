# A clock and an entropy source for the unit tests

## Problem

Pausing the unit test processes for 1.5 s failed `FetcherTest.NeitherHedgesNorTimesOutWhileAProxyReportsProgress`, whose thread must report progress
within 1.2 s. Many other tests run a real fetcher, poller or mount with timeouts of 1 or 2 s, and passed only because the pause rarely hit them. Test data
and the product's own seeds came from the kernel, so a failure could not be repeated.

## Options

| Option | Result |
|---|---|
| A clock in `FetcherOptions` | On paper: the fetcher's times come from the HTTP client, the event loop, the link scheduler and the source selector, and flow into the block store and the revision tracker. All need the same clock, and the servers in the same process would still time out. |
| A replaceable `GetMonotonicTime` | On paper: condition variables, futures and timers pass their deadlines to the kernel, so they would expire early or during a pause |
| **Replacing the clock and those waits at link time** | No change to the product. 834 tests ran with 1,079 pauses of 1.5 s, and no pause failed one. |

## Design

A heartbeat thread lets the clock run 10 ms further every 2 ms, so a pause of any length takes at most 10 ms of test time. `ManualClock` stops the clock
for a test that must interleave with the product's timers, which also covers a delay of the test's thread alone. Reading the clock takes no lock,
because a lock would hide races from ThreadSanitizer. The heartbeat stops around `fork`, because that sanitizer lets a child start threads only if its
parent had no other.

`getrandom` and `std::random_device` are seeded from the test's name.

## Limits

The clock does not notice that one thread is starved while the others run. Timeouts of `poll` and of sockets, the wall clock and forked children use real
time. The replaced symbols are those of glibc and libstdc++; `TestClockTest` checks the clock and the waits.
