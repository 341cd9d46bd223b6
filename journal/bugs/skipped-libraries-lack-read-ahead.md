# A skipped library was read one round trip at a time

**Found by** a model, in the log of an unseen job at a round trip of 10 ms: two libraries took 1.2 s, with 161 waits.

**Cause.** A subtree load omits large libraries until the job has read three of them whole. After that, the loader took every library of a directory that it had walked for
loaded, including those that it had omitted, and kept their reads from the heuristics. So nothing read ahead.

**Fix.** `WalkedDirectories` records for each directory whether its walk took large libraries.

**Test.** `test_libraries_that_a_subtree_load_has_skipped_are_read_ahead` in tests/test_watched_reads.py.
