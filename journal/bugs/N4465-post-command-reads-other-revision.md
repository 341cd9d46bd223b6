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
model's review added a `PostCmd` with `condor_qedit`. The attribute is now immutable, for jobs of every universe. A submit node without the
package stays open: a worker's `START` could reject such jobs, but they would then stay idle without a message, and sites replace `START`.

## Tests

`test_parallel_job_with_a_post_command_is_refused_at_submission`. The open case is
`test_post_command_of_a_parallel_job_reads_the_revision_of_node_0` in tests/known_bugs.
