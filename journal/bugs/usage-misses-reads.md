# `zenith usage` misses the last reads of a mount, and warm reads of small files

**Found.** By a model that reviewed the known issues, as K28.

**Symptom.** `--unused` lists a release that a job has read, if the mount ended while its proxy was down, or if the job read only cached files beyond the 8,000 largest.

**Cause.** Unsent uses were only in memory. The mount watched the same files in every round.

**Fix.** At its end, a mount saves its unsent uses in the cache, and removes that file once a proxy has accepted them. The cache's next mount sends what is left. In each round,
1,000 of the watches go to a random sample of the other files, so a repeated use is found.

The first version saved the uses after the wait for the last report. With a paused proxy, the supervisor killed the daemon first, in five of six runs.

**Open.** A single warm read can still be missed: the kernel answers it without a request, and each watch keeps an inode in memory. Counting every cached file without a watch
as used would make the date of the last use meaningless for large releases. A mount that no proxy has answered saves nothing, since it does not know whether its site reports.

**Cost.** One small file is written at the end of a mount whose last report [is not accepted within 0.5 s](last-report-waits-for-cache-disk.md). The largest files get 7,000 watches instead of 8,000.

**Tests.** `test_usage_has_the_reads_of_a_mount_that_ends_in_an_outage` and `test_usage_has_reads_that_the_page_cache_answers`.
