# Reads that wait behind nginx's cache lock fail although a replica works

## Found

A model, while reviewing earlier fixes for nginx.

## Symptom

Reads gave `EIO` if a pack took longer than `--timeout`, if its first byte came late, or if one replica closed requests after seconds.

## Cause

nginx sends a waiting request nothing until the lock's holder has ended, so a slow download and an outage look the same. After a late 502, the lock
passed to another request for the faulty replica.

## Fix

A waiting worker sends a HEAD request for the object, which the example passes to the named replica past the lock, and caches for 1 s. An answer
postpones the timeout, for five minutes at most. The example also marks the error of a request that has held the lock for a second, and only that worker
bypasses the lock, at a replica that has answered its probe. A worker probes only a cache that announces it.

Withdrawing the requests for a replica that fails its probe was built first. It made a stalled replica worse: five of six workers fetched the pack,
where at most three may. Nobody saw the holder's 504 any more, and nginx apparently passed the lock on to the abandoned requests. Bypassing the lock
just before the timeout was rejected on paper, since every worker would do so on a congested WAN.

At first an answer also counted as progress for the hedges. A model that reviewed the fix let the WAN of nginx drop all large packets: with
`--timeout 5s`, no read had reached a working backup proxy after 15 s, where it took 2 s before.

## Tests

tests/test_nginx_lock.py, `RouteCacheLockTest` and `RouteCacheLockBackupTest`. Expected to fail: `test_read_behind_nginx_times_out_if_the_replica_answers_only_probes`.

## Cost

Sites must update their nginx configuration. If a replica answers HEAD but never sends the body, a read behind the lock can take five minutes to fail,
and as long again when the kernel repeats it. Before, it failed after 23 s. That is open. A probe for a range above the MTU would notice dropped large packets,
but multiplies the probes' bytes on a slow WAN, and a web server without ranges would send the whole pack. It was not built.
