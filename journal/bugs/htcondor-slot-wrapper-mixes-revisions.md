# A job wrapper for one slot type replaced Zenith's

## Found

A model found it while testing the schedulers.

## Symptom

With `SLOT_TYPE_1.USER_JOB_WRAPPER`, the nodes of a parallel job read different revisions.

## Cause

The startd passes `-local-name slot_type_N`, and that prefix precedes the two that `htcondor-starter` set.

## Fix

`htcondor-starter` uses the local name both to read the site's wrapper and to override it.

## Tests

`test_nodes_of_a_parallel_job_agree_if_the_settings_have_prefixes`
