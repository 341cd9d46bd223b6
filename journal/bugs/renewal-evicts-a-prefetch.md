# The renewal of used files made `zenith prefetch` fail

**Symptom.** `test_prefetch_stores_every_block_that_was_evicted_before` failed once with stall injection, and in none of 160 further runs: 20 MiB "did not fit" into a cache of 32.

**Cause.** A prefetch opens its files, so they count as [used](../disk-cache.md#uses-that-the-page-cache-answers). Once their first blocks are in the older half of the log, each copy
pushes the next block there too. A slow prefetch of 26 MiB thus caused 27 MiB of copies, and the command saw more evictions than the cache had held before. A short prefetch
usually ends before a round does. The failed run left no counters, so that it had this cause is inferred.

**Fix.** A round copies nothing once reads with `O_DIRECT` have reached a 64th of the capacity in it. A health check stays below that. During a large prefetch, used files therefore age like others.
Limiting a round to a quarter of the capacity was rejected on paper, because the copies of successive rounds add up.

**Test.** `test_the_reads_of_a_prefetch_cause_no_copies_that_would_evict_its_data` fails without the fix.
