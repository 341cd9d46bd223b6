# A purged replica relayed a collected pack from a lagging one

## Found

A model found it.

## Symptom

A proxy whose only replica had purged fetched the secret's pack through it, and kept it.

## Cause

A server relays an object that it lacks. During its startup check it asked any source, and otherwise also one that had not swept yet.

## Fix

The request has `Zenith-Purge-Revision`, and a source that has not completed that purge refuses it. The reply must repeat the header, so nothing is relayed from a web server or from 0.5.0.

## Tests

`test_replica_relays_nothing_from_a_source_that_has_not_swept`.
