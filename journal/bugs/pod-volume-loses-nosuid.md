# A published set-user-ID program ran as root in a pod

## Found

A model found it while testing the assumptions about container runtimes.

## Symptom

An ordinary user's process in a container got the owner of a set-user-ID file in a volume.

## Cause

runc makes a bind mount read-only with a remount that names only the requested flags, and so clears `nosuid`.

## Fix

The plugin's request tells the mount that it serves volumes. From then until it is unmounted, its files show no set-user-ID or set-group-ID
bit. The kernel caches no attributes with those bits, so the change needs no invalidation. Rejected by reasoning: locking the flag through a
user namespace, because the remount of runc 1.1.5 then fails; a `nosuid` mount per top directory, which `subPath` undoes; and hiding the
bits in every mount, which changes what `cp -a` copies. Attributes that a daemon of 0.5.0 has cached stay until the kernel drops them.

## Tests

`test_set_id_program_gains_nothing_after_a_runtime_has_cleared_nosuid`

## Cost

On other mounts, each `stat` or `open` of such a file asks the daemon. The flag uses padding of the shared state, and older programs ignore
it and the request's new key.
