# A large publish never ended while a needed replica's disk hung

## Found

A model found it.

## Symptom

A publish of 3 MB still ran after 75 s with `--confirm-timeout 3s`.

## Cause

The replica answered "pending" whether or not its copy progressed, and the origin waited without a deadline.

## Fix

Each batch has a deadline of 30 s plus 1 s per MiB, after which the replica counts as failed. It came with the fix of [the same wait in a purge](purge-waits-for-hung-replica.md).

## Tests

`StopsWaitingForAReplicaWhoseCopyNeverEnds`.
