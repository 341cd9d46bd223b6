# `sites --wait --pushed` accepted the predecessor's objects from a proxy of 0.5.0

## Found

A model, in a review of the [provisional entries](../early-jobs.md). No release had the bug.

## Symptom

During the inheritance, after a job of `/app/v1`, `--pushed /app/v2` exited with 0 although the proxy had pushed no byte of that release.

## Cause

Such a proxy pushes each entry that has a requested bundle, so it pushed the objects of `/app/v1` under the path `/app/v2`. Its reports name no bundle, and the origin checked only those that do.

## Fix

A push without a bundle counts as `fetching` until the origin has inherited the proxy's revision, and while the report has the release's `.zenith-push`.

## Cost

If that provisional push outlasts the inheritance, the proxy lists it until its next poll, so the wait can take up to 30 s longer. At a site that gets no
provisional push, a proxy of 0.5.0 can still report the predecessor's push after the inheritance.

## Tests

`test_wait_accepts_no_push_of_the_predecessor_by_a_released_proxy` in tests/test_early_traces.py.
