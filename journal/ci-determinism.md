# Making the checks repeatable

## Problem

`.ci/run` failed twice on commits on which it had passed, and `scripts/test` failed in its one run on a new machine. It executes about 4,850 tests,
so one random failure per 7,000 fails half of its runs. A model's review at 7793689 found few assertions on elapsed time. The risk came from the
product's own timers, 29 uses of unseeded randomness, 13 tests whose fixtures downloaded packages, and bursts of oversubscription.

## Decisions

| Cause | Change | Evidence |
|---|---|---|
| A new mount got the previous revision from a proxy | `Cluster.publish` also waits for the proxies | Before, a minimal test failed 5 of 120 runs under stalls |
| The kernel killed a mount with too many dirty pages | A product fix: Z131 in [bugs/](bugs) | |
| A read timeout of 1 s also covered the set-up | Eight tests use the default | Six of their cases now wait 20 s, which overlaps other tests |
| Unit tests depend on real timers | `src/test_main` stops their clock while the process is paused | 1,983 pauses found one further failure, in a test |
| The bound on waste held only on average | A product fix: [proven use](proven-use.md) | |
| Fault histories ran beside builds and each other | Tests marked `real_time` run last, each on 4 cores (8 under a sanitizer) and a tmpfs | |
| Unseeded randomness | Seeds come from the ID of the test, the unit test program or the fuzzer | Two runs of each fuzzer end with the same coverage and corpus |
| Downloads in fixtures | `scripts/download-test-programs` fetches fixed versions first | |
| One failure hid the others | Every step runs, and keeps its log and report | |

The `stalls` stage pauses one random server of each other test for 1.5 s, with gaps of 0.5 s on average. Its first run, of 1,742 tests after the
changes above, had two failures that the stalls caused. One test required healthy servers to answer within 1 s, and is now marked `real_time`. In the
other, a mount loaded no traces.

## What failed, and what was not adopted

- **Waiting for a proxy by requesting its manifest** would start a fetch, and so hide a proxy that does not follow its upstream. The harness reads the status.
- **Lowering the timeout just before the outage** needs a reload or a new mount. Both discard the state in memory that those tests examine.
- **`-seed` and `-runs` were not enough for the fuzzers.** With address randomization off, seven of the eight that were compared repeated. The fuzzer of
  HTTP responses did not, because libFuzzer releases freed memory once a second when it uses half of its limit. Without that, it repeats too.
- **Pinning HTCondor's Debian revision** failed at once: the archive has a binary rebuild. The pin names the upstream version.
- **Unity builds.** The review measured 10.3 instead of 29.2 CPU s for eight files of the origin, and estimated five minutes for the compilers and
  clang-tidy. They were not built. A batch fails to compile if two of its files have the same local name, and adding a file changes the batches, so
  an ordinary commit could break a build that only `.ci/run` makes. A change would also recompile eight files where ccache now supplies seven.

## Speed

The stages overlap: the release tests, the sanitizers and the static checks run side by side, with builds and clang-tidy at idle priority. The cluster
tests use 24 processes instead of 12, each with a queue of two tests, and the longest start first. The programs of earlier releases are cached by commit.
