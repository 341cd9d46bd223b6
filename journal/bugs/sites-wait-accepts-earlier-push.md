# `zenith sites --wait --pushed` passes on the push of an earlier release

## Found

A model found it while testing the operator's tools.

## Symptom

After a release is published again at its path, the command passes before the push has begun.

## Cause

A report named a push by its path alone, and a proxy learns of a revision before its traces.

## Fix

A report ends with the bundle of each push, after its zstd frame, where 0.5.0 ignores it. The origin records the push as `fetching` unless its trace index has reached the
report's revision and names that bundle. A new version of the index for every revision would have let the proxy decide, but wakes every worker.

## Tests

`test_wait_accepts_no_push_of_an_earlier_release_at_the_path` in tests/test_site_reports.py.

## Cost

32 bytes per reported push. Both the proxy and the origin need the fix.
