# The HTCondor wrapper loads the job's libraries

## Found

A model, testing [the check of transferred files](htcondor-transferred-executable-mixes-revisions.md) before its release, with
`htcondor_wrapper_loads_job_libraries`.

## Symptom

A job whose `LD_LIBRARY_PATH` had a library that the host's bash cannot use did not start. An unknown `LC_ALL` gave warnings, and `PS1` was lost.

## Cause

Every job now passes through two bash scripts, which started with its environment.

## Fix

The starter runs the static program `htcondor-job-environment`, which saves every variable under another name before the scripts, and restores them before the site's
wrapper. An installation without that program runs the scripts directly, and still pins jobs.

## Failed attempts

The first fix set four variables aside with `env -S` in the wrapper's first line. A job's own `libc.so.6` still broke `env`, an empty variable became unset, and bash reset
its own variables, such as `IFS`.

The launcher is static too, and in every installation. It was rejected for this: the kernel resets the stack limit and the personality for a set-user-ID program.

## Tests

`test_job_starts_with_its_exact_environment`, `test_job_s_libraries_and_locale_do_not_reach_the_wrapper` and
`test_job_is_pinned_without_the_program_that_saves_its_environment`.

## Cost

One more installed program. It runs twice per job, in place of `env` and one bash. The order of the variables can change.
