# An HTCondor job's script without a `#!` line ran in dash

**Found.** By a model that reviewed `htcondor-job-environment`. No release had it.

**Symptom.** On Debian, without a `USER_JOB_WRAPPER` of the site, such a job failed with `source: not found`.

**Cause.** The wrapper of 0.5.0 was bash, which interprets such a file itself. The new program called `execvp`, which passes it to `/bin/sh`.

**Fix.** It passes the file to `/bin/bash`.

**Test.** `test_job_script_without_an_interpreter_line_runs_in_bash`.
