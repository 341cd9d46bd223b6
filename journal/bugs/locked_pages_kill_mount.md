# A job that locked its mappings killed a mount with a memory limit

**Found by** a model, in a test of limits.

**How it showed.** A job outside the mount's cgroup called `mlockall` and mapped 600 MB of traced files. Under 256 MiB, the kernel killed the mount's processes 41 to 165 times, and twice the mount ended.

**Cause.** Preloaded pages count against the mount's cgroup, and the job made them unevictable. The mount kept preloading, and so did each new daemon.

**Fix.** While over an eighth of the limit is locked, slices are only fetched. The job's own reads then bring the pages in, at its own cgroup's expense. The same job locked 34 MiB of the mount's pages, and no process was killed.

**What remains.** A job can still lock, all at once, the pages that were preloaded for earlier jobs. Under 256 MiB, a job locked 215 MiB of them, and the next job got the daemon killed once in each of three runs. `test_locks_on_pages_preloaded_earlier_do_not_count_against_the_mount` is an expected failure.

**Tests.** `test_a_job_that_locks_more_traced_pages_than_the_limit` and `MemoryLimitTest.LockedMemoryIsThatOfTheLimitingCgroup`.
