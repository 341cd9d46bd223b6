# A site's later `STARTD.STARTER` turns pinning off

## Found

A model found it while testing the schedulers.

## Symptom

With that setting in a file that HTCondor reads after `99-zenith.conf`, no job is pinned.

## Cause

The package's only hook is that same setting, and the last definition wins. No code of Zenith runs then.

## Fix

None yet. The environment overrides every file, so `_CONDOR_STARTD.STARTER` in `STARTD_ENVIRONMENT` would win. It outlives the package's
removal in a running startd, and so needs a fallback. With `$(NAME:$(STARTER))` as its value, `condor_config_val` 23.9 did not return in 10
minutes. Not tried: a last entry in `LOCAL_CONFIG_FILE`, which cannot be added if that names a command.

## Tests

`test_htcondor_job_is_pinned_with_a_later_startd_starter` is expected to fail.
