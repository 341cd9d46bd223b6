# N605: An unprivileged machine without any Zenith mount starts no job

## Found

A model found it in a review of the fix for Z47. The reports and scripts of N604 to N609 were lost, so these entries, and their order, are
inferred from the fixes and tests.

## Symptom

`zenith run --all` failed where no namespace can be created, and so did every task of a `slurmd` without `CAP_SYS_ADMIN`.

## Cause

To keep later mounts away, a job got a namespace even if there was nothing to pin.

## Fix

The refusal is right, and now names its cause and remedies. A `slurmd` without the capability drains its node, with or without a mount.
HTCondor's starter runs a trial job instead of `zenith pins`, so that the cause reaches syslog. `/etc/zenith/no-job-pinning` is the opt-out.

## Failed attempts

In 0.4.0, such a job ran without a namespace if it had no mount to pin. It then read the live tree of a later mount. Refusing the mount while
such a job runs would let any user block root's mounts.

## Cost

A machine that has the package, no mount and no namespaces needs the opt-out file.

## Tests

`test_job_without_a_namespace_is_refused_on_a_machine_without_mounts` and
`test_node_without_cap_sys_admin_runs_jobs_only_if_pinning_is_turned_off`.
