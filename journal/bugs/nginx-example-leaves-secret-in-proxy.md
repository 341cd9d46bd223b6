# A proxy took a replica with a hidden status for purged

## Found

A model found it.

## Symptom

Behind a web server that answered `/status` with 404, a proxy stored a collected pack from a replica that was still sweeping.

## Cause

It took the missing status for that of a plain web server, which never purges.

## Fix

A manifest response has `Zenith-Purge-Revision`, which the proxy reads if the status has no purge.

## Tests

`test_pack_from_a_mirror_that_still_sweeps_is_erased`.
