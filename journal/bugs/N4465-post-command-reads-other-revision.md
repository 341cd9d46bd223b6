# N4465: The `PostCmd` of an HTCondor parallel job reads another revision

## Found

A model, testing parallel jobs on a lagging worker.

## Symptom

Both nodes ran on revision 2, but one node's `PostCmd` read revision 1.

## Cause

The starter runs it without the job's wrapper, and so on the worker's own revision.

## Fix

A submit requirement in the package's HTCondor configuration refuses such a job, and names the remedy.

## Failed attempts

The wrapper refused such a node, as for a `PreCmd`. A model's review (N4764) showed that the starter still ran the `PostCmd`, and that the
job exited with 0 without that node's work. That was reverted.

Three ways to enforce it on the worker were built and tried with HTCondor 23.9:

| Attempt | Result |
|---|---|
| A `START` expression that rejects the job | It stayed idle, and the dedicated scheduler did not start the next parallel job within 120 s. |
| The wrapper writes `_CONDOR_WRAPPER_ERROR_FILE` | The starter still ran the `PostCmd`, and the job exited with 0. |
| A `PREPARE_JOB` hook that fails with a hold message | Nothing ran, but the parallel shadow dropped the message and evicted the job, which was neither held nor restarted within 120 s. |

## Cost

Submit nodes need the package. A `PostCmd` that reads no mount is refused too. The requirement applies only at submission, and a
model's review added a `PostCmd` with `condor_qedit`. The attribute is now immutable, for jobs of every universe.

For a submit node without the package, the workers now use the first attempt after all, since an idle job is better than a wrong one. The startd
[reads that `START` last](htcondor-startd-starter-bypasses-pinning.md), so it survives a site's own. Such a job has no message but that of `condor_q -analyze`, and blocks its
submit node's later parallel jobs. `/etc/zenith/no-job-pinning` does not lift the rule, and `SLOT_TYPE_N_START` replaces it.

## Tests

`test_parallel_job_with_a_post_command_is_refused_at_submission` and `test_worker_starts_no_parallel_job_with_a_post_command`.
