# A job of a million files lost a third of its reads

**Found** by a model, which compared a trace with its job.

**Symptom.** The trace lacked whole packages, and with them their absent names, yet was not marked as truncated. Each later report differed, and was stored as a further trace, until
the bundle had no room for absent names.

**Cause.** The mount learns from inotify which preloaded files a job reads. It remembered the last 87,000 to 174,000 unread files and the last 32,768 directories, including those that the job had
left. The loader of dense subtrees and live traces run further ahead than that.

**Fix.** The mount first forgets the directories that a job has entered and left, and may remember 350,000 files. If it has to forget one that no job has entered, the trace is marked as truncated. At the origin, a
complete report replaces a truncated trace, and a truncated report votes for the complete one. [The measurements](../sampled-traces.md#lost-reads).

**Cost.** Up to 32 MiB for the watched files, as before at worst.

**Tests.** `WatchTableTest`, `test_a_trace_is_truncated_if_its_mount_has_dropped_watches` and `ReleaseHistoryTest.ACompleteReportReplacesATruncatedOneAndGetsItsLaterVotes`.
