# HTCondor transferred files of another revision than the job's

## Found

A model found it while testing the schedulers.

## Symptom

A job ran the access point's version of `/sw/app/run` on its worker's revision. `input`, `stream_input`, `transfer_input_files` and
`condor_submit -spool` did the same.

## Cause

`condor_shadow` and `condor_submit` read the access point's live tree.

## Fix

Every job now passes through `htcondor-input-check`. It compares each transferred path that is in a Zenith mount on the worker with the
job's revision, and ends the job with the remedy if one differs. Streamed input is opened in the job's revision. Rejected by reasoning: a
submit transform, because the access point need not have the package, and overwriting the copies, because HTCondor returns changed files as
output.

Two cases are ambiguous: a name that the job's revision lacks in a transferred `directory/`, and a differing copy that a `PreCmd` or the job's own directory may have written. The
check refuses them if the copy equals that of the worker's newest revision, which costs one `zenith run` for each. It misses an access point with any other revision. The
worker has no list of the transferred files: with HTCondor 23.9, `.job.ad` is written before the transfer, and has no count of them. Refusing every unknown name would
also refuse the files of hooks and of `MOUNT_UNDER_SCRATCH`.

## Tests

The tests with `run_transfer_jobs` in `tests/test_htcondor.py`. `test_htcondor_job_gets_no_file_that_its_revision_has_removed` is expected to fail.

## Cost

Two more shell scripts at each job's start, and one read of the transferred files through the mount. As with any job wrapper, a program that
cannot be executed gives exit code 126 or 127.
