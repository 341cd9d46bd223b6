# Tests that were loosened for a loaded machine

**Problem.** Several tests of 0.5.0 were changed because they failed under load, or because the design had changed. A model that had written none of them
compared each with its earlier version. A test may assert only what holds under any scheduling, so a check that depends on real time moves to a unit test.

| Test | What it had lost | Now |
|---|---|---|
| `test_signal_during_the_mounting_starts_no_job` | It passed if the signal was ignored, because the mount's timeout ends the command too. So did its first version. | The signal must end one attempt before that timeout. `--timeout 1h` does not help: a start waits at most 10 s. |
| `is_cached` | It accepted any bytes, as before | It compares them with the object |
| Early ranges | The exact quarter of a pack, and the sum of its ranges | Two new `PartFetcherTest`s |
| Checkpoints and the preloader | That a single block's checkpoint has no page of another block | A new `CheckpointsTest`. If a range starts at a shared page, that page can be the whole checkpoint. Its read needs the block, so the bound on waste holds. |
| The three repeated jobs of the trace tests | That one report reaches every proxy | `FetcherTest` checks that. The repetition stays, because a proxy that pauses for 100 ms is rightly skipped. |
| The lower bounds on preloading | Everything, once the link counts as slow: a build whose link is always slow passed all 23 tests | A throttled replay must load something, and unit tests check when a link is slow. No larger bound holds: that build preloaded 0.15 to 118 MiB. |
| The blamed proxy | That no other source is demoted meanwhile | Restored, as a test of real time: it has its own cores and no injected stalls. A paused source is rightly demoted, and `RouteDemotionTest` asserts the exact set with a simulated clock. |
| The storm of `bench/run verify` | A single repeated pack: it limits only the total, to 1.25 times | Unchanged, see below |

An exact check of that storm was built: the proxy may receive only the bytes of its distinct requests. Both were equal in six of six runs at a load of 200.
It was not adopted, because the requests are logged from packets, and a long list of ranges can span two. `ProxyTest` checks that misses are collapsed.

## A new machine

On a minimal Debian 12, `scripts/quickstart` and then `scripts/test` failed the tests of Kubernetes: the first had configured the build without gRPC.
`scripts/test` now configures it again. All unit tests passed there, as did one cluster test of each file and of each external program. A second minimal
system installed the Debian package, and ran an origin, a replica, a proxy, a mount from fstab and a job that stayed pinned across a publish.

## A replay that outlasts its job

`test_a_variant_is_preloaded_while_its_job_pauses` failed once under ThreadSanitizer, when its set-up took eight times as long as usual: the replay had stopped at 48 of 60 MB.
A mount ends a job that makes no request for 15 s. Stopping the preload process for 20 s gave the same failure. While a test waits for a replay, it now looks up one absent name
every 5 s, and that run passes. No limit changed, and a wait of under 5 s is as before.
