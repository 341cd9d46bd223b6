# A site's later `STARTD.STARTER` turns pinning off

## Found

A model found it while testing the schedulers.

## Symptom

With that setting in a file that HTCondor reads after `99-zenith.conf`, no job is pinned.

## Cause

The package's only hook is that same setting, and the last definition wins. No code of Zenith runs then.

## Fix

The startd, and no other program, appends the package's `htcondor-starter.conf` to `LOCAL_CONFIG_FILE`, and so reads it last. `htcondor-starter` runs the site's
`STARTD.STARTER`, which only the other programs see, inside the pinning.

It stays open if `LOCAL_CONFIG_FILE` is a command, which cannot be part of a list, or if a later file sets it.

## Failed attempts

The environment overrides every file, so `_CONDOR_STARTD.STARTER` in `STARTD_ENVIRONMENT` would win. It outlives the package's removal in a running startd, and so needs a
fallback. With `$(NAME:$(STARTER))` as its value, `condor_config_val` 23.9 did not return in 10 minutes.

## Cost

One more `condor_config_val` for each job.

## Tests

`test_job_is_pinned_and_keeps_a_later_startd_starter` and `test_package_keeps_the_site_s_local_configuration`.
`test_htcondor_job_is_pinned_if_the_local_configuration_is_a_command` is expected to fail.
