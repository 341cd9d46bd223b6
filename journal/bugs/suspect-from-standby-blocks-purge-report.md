# A suspect object from a server without a manifest was never resolved

## Found

A model found it.

## Symptom

After one read from a standby, or from a mirror that was then retired, a proxy reported no purge, and kept the object.

## Cause

The proxy asked only an upstream of the same repository, which it knew only from the source's manifest. This came with the suspect objects.

## Fix

After 5 s it asks any upstream that has purged. It erases an object that this lacks, but still caches its next delivery, which may be of another repository.

## Tests

`test_pack_from_a_mirror_that_never_shows_a_manifest_is_erased`.
