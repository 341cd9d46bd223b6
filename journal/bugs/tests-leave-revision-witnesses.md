# The cluster tests left their origins' symlinks in `/dev/shm`

**Found.** By a model that ran the tests. No release had it.

**Symptom.** Each run of the suite left thousands of `/dev/shm/zenith-revision-*`.

**Cause.** An origin's revision witness must outlast it, and the harness removed only those of replicas.

**Fix.** The harness records the directory and the key list of each origin that it starts, and removes the symlinks with those names after the test. It touches no other, since tests
run in parallel. Origins that a script or a benchmark starts still leave theirs.

**Test.** `test_only_the_witnesses_of_the_scope_s_origins_are_removed`.
