# Which checks run on which machine

## Problem

`.ci/run` must end within 90 minutes on 2 cores, which is 180 CPU minutes, and should take about 15
minutes on 32. The project has grown to about 520 translation units, and each sanitizer compiles them again.

## Measurements

The figures are CPU minutes on 32 cores at a load of 70 to 290, which inflates them.

| Stage | Build | Unit tests | Cluster tests |
|---|---|---|---|
| lint | 53 | | |
| fuzz | 8, with 10 s of each fuzzer | | |
| asan | 52 for the last 385 of 583 steps | 16 | 16 |
| tsan | 20 for 213 of 583 steps | 20 | 11 |
| release | 47, from a sample of 26 files | 2 | 13 |
| package | 1.5 with its tests, since ccache has the objects of release | | |

## Decisions

- Machines with fewer than 8 cores run lint, release and package. Before, 2 cores also ran asan, but lint
  and its build alone now take an estimated 130 of the 180 minutes.
- On 2 cores, the cluster tests took 26 minutes one at a time, half of it idle. Two now run at once.
- TSan skips the model checker, which has one thread and was its longest unit test (151 s).
- The fault history takes 2 minutes and used to start last in three stages. It now starts first.
- One test waited twice for Squid's copy of a manifest to expire. A lifetime of 3 s took it from 120 s to 7 s.
- One run left 13 GB of temporary files, and pytest keeps three runs. A test that passes now leaves none.
- Two faults showed only on Linux 5.10 or 6.1, so machines with 8 cores also run `kernel-short`: 20 tests on each, in
  six emulated machines at once. It took 97 s and 6 CPU minutes at a load of 100. `worker_test` alone takes 15 minutes
  there, and one seed of the transactions' differential test was stopped after 4.
- That stage needs both kernels. Its test of mapped writes fails with 514d599 on 6.1, and passes with it on 5.10.
- The rolling upgrades need the earlier programs. Committing them would add 60 MB, so CI builds them from the git history, by hash: 39 CPU
  minutes for both at a load of 55, which machines with fewer than 8 cores omit. Each upgrade takes 155 s, mostly idle. They and the fault
  history start first in different processes, so they overlap the other cluster tests; xdist would give all three to one process.
- A checkout without those commits skips the tests that run the earlier programs, and says so.
- A skipped test fails the run unless `.ci/run` lists it. The check reads the JUnit reports, so it covers CTest and pytest alike.
- In a new minimal Debian 12 root, at 993cbf0, `scripts/quickstart` and `scripts/test` did all their set-up. Three tests of `fusermount3` needed
  `/etc/mtab`, which a root that has never booted lacks; they passed with that link.

## What only the slower stages found

- Boost's assertions, which the release build lacks, refused the way in which URLs were escaped.
- Two test helpers named `WaitUntil` differed only in their return type, and so shared a symbol. Only the
  ASan build did not inline one of them, and eight tests read an undefined result.
- Fuzzing found that Boost 1.81 parses `http://host:80x` with the path `x`.
- The fuzzer of HTTP responses hit an assertion of Boost 1.81 that the last chunk has five bytes at its second read. The release build lacks
  it and parses correctly, so the fuzzer does too. Seven minutes each found nothing else: 0.8 million responses, 2.0 million peer
  messages and 0.3 million broker messages.
- Two tests downloaded HTCondor or Apptainer from inside their network namespace, and passed only if another test had done so first.
- TSan defers a signal handler while its thread is in a restarted `waitpid`, so the test of the signals
  that `zenith transaction` forwards hangs there, and is not marked for the sanitizers.
- A daemon once outlived its unmount by 3 minutes: the mount namespace of a concurrent benchmark had a copy
  of the mount. Tests create such namespaces too, so each pytest process now has its own.

## Flaky unit tests

A model found these by repeating each test as its own process, with many processes pinned to a few CPUs.

- `PrefetchPlannerTest` read a gauge after `Client::Stop`, and a periodic task that had waited for the same lock reset it first. It failed 2 of
  100 runs, and 0 of 200 with that task stopped beforehand.
- `FakeServer` closed its port and bound it again, also in its destructor, and aborted if another process had got the port. With a range of 400
  ports, 5 of 500 runs failed, and none once a socket held the port throughout.
- A `WalkGuardTest` waited until every thread of the machine had slept or used CPU time, which once took over its minute at a load of 200.
  As root it now runs in its own PID namespace. So does a `RevisionSwitchTest` with 1,000 switches, which under TSan takes 21 s there, and
  took 436 s and over 500 s of CTest's 600 outside.
- TSan reported a false race in glibc's `res_init` if five lookups overlapped, because it cannot see the lock around a `realloc`. A small program
  with 24 concurrent lookups got the report in every run, and in none of 10 with that function of glibc suppressed.

## Flaky cluster tests

- A lookup that should have waited for a paused origin once returned. SIGSTOP takes effect only when one of the process's threads is next
  scheduled to handle it, which is the likely cause, so the harness now waits for the stop.
- A test of package trees waited for a counter to equal 2, which it could pass between two polls.

## Timeouts on a slow host

One run took twice the usual time, and three tests failed by a timeout.

- Two model checks need about 400 s under ASan, and had 600. The replication tests now have an hour under sanitizers, and start first. Their search is unchanged.
  Four shards by first move would have run 45% more executions, and breadth-first search and cheaper ASan options each saved 7%.
- The third held a download for longer than `zenith check` waits, and `check` then reported a purged pack as damage. That was a bug of the product.
- `test_small_files_prove_their_use_without_requests` searched 7,040 files without a request, which could outlast the mount's 15 s for an idle job.
  It now reads each file as it finds it, and has cores of its own. Its assertion is unchanged.
- `.ci/run` first waits for an idle machine, logs each step's contention, and prints the failed assertions last. It keeps `$TMPDIR`, because a longer path
  would bring the tests' sockets nearer to their limit of 108 bytes.

The scripts of the open bugs run last, since some start hundreds of jobs or publish millions of files. They are not strict: several depend on the load.
