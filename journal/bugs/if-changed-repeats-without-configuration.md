# `--if-changed` with `--exclude ./.singularity.d` committed each time

**Found.** By a model that tested ingestion.

**Symptom.** Each run downloaded and published the unchanged image.

**Cause.** The pattern omits the file that records the digest.

**Fix.** The combination is refused, with the patterns that omit only the configuration.

**Tests.** `test_if_changed_refuses_to_exclude_the_digest`.
