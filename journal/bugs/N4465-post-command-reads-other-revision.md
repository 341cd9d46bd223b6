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

## Cost

Submit nodes need the package. A `PostCmd` that reads no mount is refused too. The requirement applies only at submission, and a
model's review added a `PostCmd` with `condor_qedit`. The attribute is now immutable, for jobs of every universe. A submit node without the
package stays open: a worker's `START` could reject such jobs, but they would then stay idle without a message, and sites replace `START`.

## Tests

`test_parallel_job_with_a_post_command_is_refused_at_submission`.
