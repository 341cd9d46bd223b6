# The purge of a file with attributes failed an unrelated overlay

**Found.** By a model that tested publishes under faults. No release has it.

**Symptom.** An overlay from a pipe into the purged file's directory exited with code 4.

**Cause.** The publisher looked for the redacted copy of a deleted catalog only in its base manifest, which precedes the purge.

**Fix.** It then asks for the current manifest, through a second session, so that the first keeps its uploads.

**Tests.** `test_overlay_beside_a_purged_file_outlasts_the_purge`.
