# A `--fusemount` has no second record, and goes back

## Found

A model, testing the connectors, with `fusemount_goes_backwards`.

## Symptom

After a cleanup of the temporary directories, a job on a lagging replica got an older revision than the one before.

## Cause

Apptainer passes only `PATH` to the program, so it found no state directory.

## Fix

The home directory comes from the user database. If the state directory is unusable, as for the script's user `nobody`, the record is in `/dev/shm`,
which lasts until a reboot. `/var/tmp` would lose it together with the default cache. The parent's environment is no option: the kernel denies
`/proc/PID/environ` of Apptainer's starter.

## Tests

`test_pilot_without_an_environment_does_not_go_back_after_losing_its_cache`.
