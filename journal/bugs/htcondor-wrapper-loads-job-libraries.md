# The HTCondor wrapper loads the job's libraries

## Found

A model, testing [the check of transferred files](htcondor-transferred-executable-mixes-revisions.md) before its release, with
`htcondor_wrapper_loads_job_libraries`.

## Symptom

A job whose `LD_LIBRARY_PATH` had a library that the host's bash cannot use did not start. An unknown `LC_ALL` gave warnings, and `PS1` was lost.

## Cause

Every job now passes through two bash scripts, which started with its environment.

## Fix

The wrapper's first line sets those variables aside with `env -S`, which links only the C library. They are restored before the site's wrapper.

## Tests

`test_job_s_libraries_and_locale_do_not_reach_the_wrapper`.

## Cost

Two more executions per job. One of those variables that is empty becomes unset. A job's own, incompatible C library still breaks `env`.
bash still resets its own variables, such as `IFS`. `test_htcondor_job_starts_with_its_exact_environment` is expected to fail for both.

Tried: a static program as the wrapper, which saves all variables under other names and restores them after the scripts. It fixed both
cases, and passed `tests/test_htcondor.py`. It adds a built file to the package, which the reproduction scripts do not install yet.
