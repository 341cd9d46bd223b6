# An evicted push stayed complete

**Found** by a model that tested the prefetching. 0.5.0 has it.

**Symptom.** Other jobs filled a proxy's cache after a push. It stayed `complete`, and the first job did not repeat it.

**Cause.** A finished push noticed only files that another process had removed.

**Fix.** It keeps 32 of its parts, and looks them up after each eviction. All parts would take up to a megabyte for each of thousands of releases; so the loss of a few parts can go unnoticed.
Only a job repeats an evicted push, because repeating all of them would evict what is in use.

**Test.** `test_an_evicted_push_is_not_complete_until_a_job_has_repeated_it` in tests/test_trace_distribution.py.
