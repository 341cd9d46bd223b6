# N602: Workers that share a home directory refuse to mount from intact caches

## Found

A model found it, in a review of the fix for Z37.

## Symptom

Once one worker had adopted a revision, the others could not mount in an outage.

## Cause

The record outside the cache was named without the machine, and was applied although the cache had its own.

## Fix

Its name includes the host name. For the host's root, the mount point's list of records (N4451) does not, so it survives a rename.

## Failed attempts

Skipping the check for a cache that had passed it once caused N1101.

An ordinary user's record may be in a shared home directory, so its name needs something that is both unique to a machine and stable. The host
name changes in a rename. `/etc/machine-id` is equal on nodes that boot one image, which would restore this bug, or new at each boot of a
stateless one. Without either, a renamed machine with an empty cache is in the same state as a new one.

## Second fix

A file in `/var/tmp/.zenith-mount-UID`, which is local, has the machine's last five names. A mount adds the lists of those names to its own.

## Cost

Another user's mount has no record if its machine is renamed and loses both the cache and `/var/tmp` before the next mount. Nothing then tells it from a
new machine. Machines must not share root's directory or `/var/tmp`.

## Why the rest has no fix

The hardware addresses of the network devices are readable, stable and mostly unique, so they could name the list. But a new container on the same machine, with the same home directory, has
the same addresses, a new host name, an empty cache and an empty `/var/tmp`. That is the renamed machine's exact state. A rule that refuses one refuses the other, and one
`tag --move-back` would then stop the pilots in all such containers. This was not built. `test_user_s_mount_on_a_renamed_host_without_local_state_does_not_go_back` is expected to fail.

## Tests

None covers the shared directory. The test of the failed attempt was replaced in N1101.
`test_renamed_host_does_not_go_back_after_losing_its_cache` in tests/test_mount_tag.py covers the rename, and
`test_user_s_mount_on_a_renamed_host_does_not_go_back_after_losing_its_cache` that of an ordinary user.
