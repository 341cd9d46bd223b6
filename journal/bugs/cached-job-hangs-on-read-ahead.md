# A cached job waits for its read-ahead in an outage

## Found

A model, with the script `cached_job_hangs_on_read_ahead`.

## Symptom

In an outage, a new mount ran a job whose pages were all cached. Each page of a repacked library took ten minutes.

## Cause

Online, the mount had refused the kernel's read-ahead and fetched only the traced pages. The new mount accepted it. That READ covered uncached
blocks, and kept the cached page locked until the pinned timeout. Any partly cached file could do the same.

## Fix

In an outage, or once a fetch for it has failed, a read-ahead that needs an uncached block is refused. The kernel then asks for single pages.
A mount that has not tested the kernel for large folios accepts an aligned range that it has refused before, since that may be one folio.

The cost: while no replica answers, what only the proxy has is read in requests of one page. Until the mount notices an outage, within a manifest
lifetime, such a read-ahead still waits for one `--timeout`.

## Tests

`test_cached_page_does_not_wait_for_the_read_ahead_around_it`, and tests/history/test_offline_reads.py.
