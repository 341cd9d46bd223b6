# A pod's volume makes the host's reads wait like pinned ones

## Found

A model, with `volume_makes_host_reads_wait`.

## Symptom

In an outage, a host program's read of the live tree waited ten minutes instead of 20 s if the node had a volume.

## Cause

The trees share the inode of an unchanged file, so the reader's mount table decides whether it is pinned. Any mount of a revision counted, and the
host's table has every volume.

## Fix

A reader whose table also shows the live tree counts as pinned only if it is a job, by its marker or its pin. That also covers a service with a
private mount namespace.

## Tests

`test_mounted_revision_does_not_pin_readers_of_the_live_tree`.

## Cost

A host program that reads an unchanged file through a mount of a revision gets the live tree's timeout, since the request does not name the mount.
`zenith pins --own` still lists such mounts.
