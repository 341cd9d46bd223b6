# A purge waited for good for a replica whose disk hung

## Found

A model found it.

## Symptom

With one of three replicas down and the disk of another frozen, a purge that rewrote 3 MB was never committed.

## Cause

The origin waits until a quorum has copied the new packs or has failed, and a hung replica reports its copy as running.

## Fix

A replica counts as failed once its batch has taken 30 s plus a second per MiB. That also bounds the wait of a large publish.

## Tests

`UploadCopierTest.StopsWaitingForAReplicaWhoseCopyNeverEnds`.
