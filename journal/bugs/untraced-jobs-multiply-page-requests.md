# Each job without traces sent its own requests for the index

## Found

A model, in a review of the [repeated requests](../early-jobs.md). No release had the bug.

## Symptom

100 short jobs within 10 s, in a directory without traces, made one mount send 666 requests for a page. A mount of 0.5.0 sent 6.

## Cause

Each job repeated its request on its own schedule, and only simultaneous requests were shared.

## Fix

A mount repeats the request for one page and revision at most every 250 ms. The same jobs then cause 89 requests.

## Cost

A lone job's second request comes after 0.5 s instead of 0.125.

## Tests

`test_jobs_without_traces_share_their_requests_for_a_page` in tests/test_early_traces.py.
