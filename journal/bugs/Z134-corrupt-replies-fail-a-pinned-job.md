# Z134: A short period of corrupt replies fails a pinned job

## Found

A model saw it once in a recorded history, while the link to a job's only proxy corrupted half of the reply chunks for 2.5 s.

## Symptom

A pinned job got `EIO` after 0.6 s, although it may wait ten minutes.

## Cause

A fetch ends with `kDataLoss` after two rounds of corrupt replies, which is three or four requests on a single route. The mount repeats a pinned job's
request only after a transient failure, and `LoadContext` counted `kDataLoss` as permanent. But a corrupt reply says nothing about the stored object:
the link may be at fault, and a replica repairs its own copy.

## Fix

Only the denial of an object by every source is permanent. The same classification now also makes a read look for a cached copy in other revisions.

## Failed attempts

None. Letting the fetch itself continue until its timeout was rejected on paper: replicas and `zenith check` rely on `kDataLoss`, and each further
round bypasses the site's caches.

At first, a read of the live tree still failed after two rounds. The mount now repeats it too, for up to 20 s. All reads share that time, or a program
would wait twice that long for each corrupt file.

## Cost

If every source has a corrupt copy for good, a pinned job gets its `EIO` after ten minutes, and a first read of the live tree after about 20 s.
The pause between repetitions is a quarter of the time waited, so a pinned job makes about 25, where it made one per second. It also resumes that late.

## Tests

`test_read_outlasts_corrupt_replies` in tests/history/test_corrupt_replies.py corrupts a fixed number of replies, of catalogs or blocks, with
and without a proxy. The pinned cases fail with 0.4.0, and the others with 0.5.0.
