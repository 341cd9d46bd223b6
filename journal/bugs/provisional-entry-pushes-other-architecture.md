# A job of the predecessor started the push of another architecture's build

## Found

A model, in a review of the [provisional entries](../early-jobs.md). No release had the bug.

## Symptom

While the origin mapped the traces of `/app/x86_64/v1` to `/app/aarch64/v1`, one job of the former made its site push all of the latter, ahead of other pushes.

## Cause

Both entries had one bundle, and a proxy takes a request for that bundle as a job of the new release.

## Fix

The origin does not list the predecessor's bundle for a release of another architecture.

## Cost

Early jobs of the first build for an architecture have no traces until the inheritance ends.

## Tests

`test_a_job_of_the_predecessor_starts_no_push_for_another_architecture` in tests/test_early_traces.py.
