# A reload empties a shared cache

## Found

A model, with the script `reload_empties_shared_cache`.

## Symptom

Two mounts with limits of 1 GiB and 32 MiB were reloaded at once. 28 of 200 MiB remained.

## Cause

A daemon announces its limit by a lock. Between two daemons nobody held it, so the other mount applied its own limit.

## Fix

A limit applies for 60 s after a mount has last seen it. A replacement daemon that finds the cache above every limit keeps its size for as long.
So a reload with a lower `--cache-size` takes a minute to free space. A lock in the supervisor was not tried: it would have to open a file on a
disk that may hang.

## Tests

`test_reload_beside_a_mount_without_a_daemon_evicts_nothing`, `LimitOfARestartingProcessAppliesForTheGracePeriod`.
